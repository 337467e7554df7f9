package protocol

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/waitgraph"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// dependencyTracer is the machine's waitgraph.Tracer, with its timer and that of the traces of a drain.
type dependencyTracer struct {
	*waitgraph.Tracer
	timer, drainTimer timer
	// nextEvictedCall is the id at which the next trace of a drain continues.
	nextEvictedCall base.RecordID
	// awaitedRuns holds run.isAwaitedByDrain for evicted runs.
	awaitedRuns map[base.RecordID]bool
}

func (t *dependencyTracer) addAwaitedRun(id base.RecordID) {
	if t.awaitedRuns == nil {
		t.awaitedRuns = map[base.RecordID]bool{}
	}
	t.awaitedRuns[id] = true
}

// updateTracerTimer must follow each change of the tracer.
func (m *Machine) updateTracerTimer() {
	if wakeAt := m.tracer.GetWakeTime(); wakeAt != 0 {
		m.armTimer(&m.tracer.timer, wakeAt-m.now.Monotonic, timerFunc((*Machine).advanceTracer))
	}
}

func (m *Machine) advanceTracer() {
	m.tracer.Advance(&m.transaction.undo, m.now.Monotonic, m.limits.BatchSize, m.startOrderingTrace)
	m.updateTracerTimer()
}

// sendDependency passes trace on to the run of c, if c is bound to a connected peer.
func (m *Machine) sendDependency(c *call, trace wire.Trace) {
	if c.State == base.StateInDoubt {
		m.sendLateDependency(c, trace)
	} else if c.Phase == record.PhaseBound {
		if s := m.requireSession(m.getChannel(c.Channel)); s != nil {
			m.sendAfterCommit(s, &wire.Dependency{Sequence: c.Sequence, Trace: trace})
		}
	}
}

// sendLateDependency tells every instance that may still run c, since the lost commits can have bound
// it to any. One that does keeps a connection open.
func (m *Machine) sendLateDependency(c *call, trace wire.Trace) {
	if !c.Inherited || c.Method.IsTimer() {
		return
	}
	for _, name := range m.rankings.Get(c.Method.Service) {
		if p := m.peers[name]; p != nil && p.session != nil {
			m.sendAfterCommit(p.session, &wire.LateDependency{CallID: c.ID, Trace: trace})
		}
	}
}

// findRetiredRun returns the run of a call that an earlier incarnation of the peer made, or nil.
func (m *Machine) findRetiredRun(s *session, id base.CallID) *run {
	// The retirement is stored once s is established, and a retired channel gets no further run.
	if s.retiredRuns == nil && s.isEstablished() {
		s.retiredRuns = map[base.CallID]base.RecordID{}
		for _, ch := range s.peer.channels {
			for _, r := range ch.runs {
				if ch.Retired {
					s.retiredRuns[r.CallID] = max(s.retiredRuns[r.CallID], r.ID) // Any earlier run of the call was rejected.
				}
			}
		}
	}
	return m.runs[s.retiredRuns[id]]
}

// traceRun continues trace at r, which is nil if the run has ended.
func (m *Machine) traceRun(r *run, trace wire.Trace) {
	if r == nil {
		return
	}
	r.isAwaitedByDrain = r.isAwaitedByDrain || trace.Waiter.IsZero()
	if r.IsEvicted && r.isAwaitedByDrain {
		m.tracer.addAwaitedRun(r.ID)
	}
	isWaiting := len(listAwaitedChildren(&r.RunRecord)) > 0 || len(r.listCallWaits()) > 0 || r.needsStepReuse()
	if !isWaiting || !m.tracer.VisitRun(r.ID, trace, m.now.Monotonic) {
		return
	}
	m.updateTracerTimer()
	if trace.Waiter.IsZero() {
		m.traceRunForDrain(r)
	} else {
		m.traceRunForOrdering(r, trace)
	}
	if r.needsStepReuse() && !r.State.IsFinal() {
		m.traceFailedRun(r, trace)
	}
}

// traceFailedRun continues trace at what has to end before the re-drive r can inherit the steps of its failed run.
func (m *Machine) traceFailedRun(r *run, trace wire.Trace) {
	failed, found := m.storage.LoadFailedRun(r.FormatFailedRunKey(r.channel.Peer))
	if !found {
		return
	}
	if failed.IsAbortPending {
		m.traceRun(m.runs[failed.ID], trace)
		return
	}
	steps := m.storage.ListSteps(failed.ID)
	for index := range steps {
		if step := &steps[index]; step.Kind == record.SubmittedStep {
			m.traceSubmittedCompensation(step, trace)
		} else if id := step.GetChild(); !id.IsZero() {
			m.traceCancelledChild(id, trace)
		}
	}
}

// maxDialedSiblings is the largest service in which traceSubmittedCompensation opens connections.
const maxDialedSiblings = 32

// traceSubmittedCompensation tells the connected instances of the service, since step does not name the owner of its call. A drain in a
// small service also connects to the others.
func (m *Machine) traceSubmittedCompensation(step *record.Step, trace wire.Trace) {
	id, _ := base.ParseCallID(step.Name) // NoteSubmittedCompensation has formatted it.
	names := m.directory.ListServiceNames(m.self.Service)
	for _, name := range names {
		if p := m.peers[name]; p != nil && p.session != nil || trace.Waiter.IsZero() && len(names) <= maxDialedSiblings {
			m.sendRemoteDependency(name, id, trace)
		}
	}
}

func (m *Machine) traceCancelledChild(id base.CallID, trace wire.Trace) {
	switch child := m.loadOpenCall(id); {
	case child == nil || !child.IsCancelRequested():
	case trace.Waiter.IsZero():
		m.traceCallForDrain(child)
	default:
		m.followEdge(child, waitgraph.Edge{IsChild: true}, trace)
	}
}
