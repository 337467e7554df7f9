package bench

import (
	"encoding/gob"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const phaseTraceFile = "phases.gob"

// callEvent is a point in the life of a call. The constants are in the order of occurrence.
type callEvent int

const (
	eventScheduled callEvent = iota
	eventFunctionRan
	eventCallArrived
	eventHandlerRan
	eventResultArrived
	eventWaitReturned
	callEventCount
)

// traceEntry is one callEvent. Its time, like every other of a trace, is on the wall clock, which all processes of a host share.
type traceEntry struct {
	CallID base.CallID
	Event  callEvent
	Time   base.WallTime
}

// commitSpan lasts from the end of a batch's work until a majority has synced it.
type commitSpan struct{ Start, End base.WallTime }

// phaseTrace is what one node has recorded. It assumes that the node runs a single instance.
type phaseTrace struct {
	Entries []traceEntry
	Commits []commitSpan
}

// phaseTracer records a phaseTrace. A nil tracer records nothing.
type phaseTracer struct {
	path string

	// mutex guards the fields below.
	mutex       sync.Mutex
	trace       phaseTrace
	commitStart base.WallTime
}

func getWallTime() base.WallTime { return base.WallTime(time.Now().UnixNano()) }

func (t *phaseTracer) installHooks(environment *base.Environment) {
	environment.ReachCommitPoint = t.recordCommitPoint
	environment.WrapInstanceNetwork = func(_ string, network base.Network) base.Network { return tracedNetwork{network, t} }
}

func (t *phaseTracer) recordEvent(id base.CallID, event callEvent) {
	if t != nil {
		t.recordEventAt(id, event, getWallTime())
	}
}

func (t *phaseTracer) recordEventAt(id base.CallID, event callEvent, instant base.WallTime) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.trace.Entries = append(t.trace.Entries, traceEntry{CallID: id, Event: event, Time: instant})
}

func (t *phaseTracer) recordCommitPoint(point base.CommitPoint) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch point {
	case base.BeforeCommit:
		t.commitStart = getWallTime()
	case base.AfterCommit:
		t.trace.Commits = append(t.trace.Commits, commitSpan{Start: t.commitStart, End: getWallTime()})
	case base.AfterSend:
	}
}

// save writes the trace once the node has stopped.
func (t *phaseTracer) save() error {
	if t == nil {
		return nil
	}
	file, err := os.Create(t.path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(&t.trace), file.Close())
}

func loadPhaseTrace(path string) (*phaseTrace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	trace := new(phaseTrace)
	return trace, gob.NewDecoder(file).Decode(trace)
}

type tracedNetwork struct {
	base.Network

	tracer *phaseTracer
}

func (n tracedNetwork) Listen(address string, handler base.NetworkHandler) error {
	return n.Network.Listen(address, tracedHandler{handler, n.tracer})
}

type tracedHandler struct {
	base.NetworkHandler

	tracer *phaseTracer
}

func (h tracedHandler) HandleFrame(conn base.Conn, data []byte) {
	frame, _ := new(wire.Decoder).Decode(data) // The kernel reports a frame that is invalid.
	for _, message := range frame.Messages {
		if call, ok := message.(*wire.Call); ok {
			h.tracer.recordEvent(call.CallID, eventCallArrived)
		} else if status, ok := message.(*wire.Status); ok && status.State == base.StateDone {
			h.tracer.recordEvent(status.CallID, eventResultArrived)
		}
	}
	h.NetworkHandler.HandleFrame(conn, data)
}
