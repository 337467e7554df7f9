package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// The bounds on the drain of a backlog.
const (
	maxAdmittedCalls       = 2048
	maxSenderProgressDelay = 5 * time.Second
	maxFreshP99            = 50 * time.Millisecond
	maxDeliveriesPerMille  = 1100
)

// backlogMonitor measures the drain of a backlog from the messages on the network.
type backlogMonitor struct {
	simulation *simulation
	// returnedAt is the end of the outage, and drainedAt the last result of a queued call.
	returnedAt, drainedAt time.Duration
	// queuedCalls holds the calls from before returnedAt that have no result yet.
	queuedCalls map[base.CallID]bool
	// stalledSenders holds the senders that have no result of a queued call yet.
	stalledSenders map[string]bool
	progressDelay  time.Duration
	// connectedSenders have had a Hello since the latest crash.
	connectedSenders map[string]bool
	crashCount       int

	// admittedCalls holds, per callee, the backlog-lane calls that it has received and not yet started.
	admittedCalls  map[string]map[base.CallID]bool
	peakAdmitted   int
	deliveryCount  int
	deliveredCalls map[base.CallID]bool
	freshOverheads []time.Duration
}

func newBacklogMonitor(s *simulation) *backlogMonitor {
	m := &backlogMonitor{
		simulation: s, returnedAt: s.Elapsed(),
		queuedCalls: map[base.CallID]bool{}, stalledSenders: map[string]bool{}, connectedSenders: map[string]bool{},
		admittedCalls: map[string]map[base.CallID]bool{}, deliveredCalls: map[base.CallID]bool{},
	}
	for _, callee := range s.listNodes(backlogService) {
		m.admittedCalls[callee.Name] = map[base.CallID]bool{}
	}
	for index := range s.history {
		if event := &s.history[index]; event.Kind == checker.KindCommitted {
			m.queuedCalls[event.CallID], m.stalledSenders[event.Instance] = true, true
		}
	}
	s.observeMessages(m.observeMessage)
	return m
}

func (m *backlogMonitor) observeMessage(sender, receiver string, message wire.Message) {
	switch message := message.(type) {
	case *wire.Hello:
		if m.admittedCalls[sender] != nil && message.Ready {
			m.connectedSenders[receiver] = true
		}
	case *wire.Call:
		m.deliveryCount++
		m.deliveredCalls[message.CallID] = true
		if message.Lane == wire.LaneBacklog {
			m.admittedCalls[receiver][message.CallID] = true
			m.peakAdmitted = max(m.peakAdmitted, len(m.admittedCalls[receiver]))
		}
	case *wire.Status:
		if message.State != base.StatePending {
			delete(m.admittedCalls[sender], message.CallID)
		}
		if message.State.IsFinal() && m.queuedCalls[message.CallID] {
			m.drainedAt = m.simulation.Elapsed()
			if m.stalledSenders[receiver] {
				m.progressDelay = m.drainedAt - m.returnedAt
			}
			delete(m.queuedCalls, message.CallID)
			delete(m.stalledSenders, receiver)
		}
	}
}

func (m *backlogMonitor) isDrained() bool { return len(m.queuedCalls) == 0 }

// noteCrash reports that every callee has lost its connections.
func (m *backlogMonitor) noteCrash() {
	m.simulation.Counters["backlog_calls_at_second_crash"] = uint64(len(m.queuedCalls))
	m.crashCount++
	clear(m.connectedSenders)
}

// startFreshCall measures the overhead of a call whose sender is connected from its start to its end.
func (m *backlogMonitor) startFreshCall(sender string) (finishCall func(handlerDuration time.Duration)) {
	startedAt, crashCount, isConnected := m.simulation.Elapsed(), m.crashCount, m.connectedSenders[sender]
	return func(handlerDuration time.Duration) {
		if isConnected && crashCount == m.crashCount {
			m.freshOverheads = append(m.freshOverheads, m.simulation.Elapsed()-startedAt-handlerDuration)
		}
	}
}

// checkBounds records each figure as a counter, and returns an error for those above their limit.
func (m *backlogMonitor) checkBounds(drainLimit time.Duration) error {
	if !m.isDrained() || len(m.freshOverheads) == 0 {
		return fmt.Errorf("after %s, %d queued calls are open and %d fresh calls have finished", drainLimit, len(m.queuedCalls), len(m.freshOverheads))
	}
	slices.Sort(m.freshOverheads)
	return m.simulation.checkFigures(
		figure{"backlog_drain_ms", (m.drainedAt - m.returnedAt).Milliseconds(), 0, drainLimit.Milliseconds()},
		figure{"backlog_sender_progress_ms", m.progressDelay.Milliseconds(), 0, maxSenderProgressDelay.Milliseconds()},
		figure{"backlog_fresh_p99_us", m.freshOverheads[len(m.freshOverheads)*99/100].Microseconds(), 0, maxFreshP99.Microseconds()},
		figure{"backlog_peak_admitted_calls", int64(m.peakAdmitted), 0, maxAdmittedCalls},
		figure{"backlog_deliveries_per_1000_calls", int64(1000 * m.deliveryCount / len(m.deliveredCalls)), 0, maxDeliveriesPerMille},
	)
}
