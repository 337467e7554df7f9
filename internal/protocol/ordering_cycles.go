package protocol

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/waitgraph"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

func (m *Machine) scheduleOrderingTrace(runID, callID base.RecordID) {
	m.tracer.ScheduleOrigin(waitgraph.Origin{Run: runID, Call: callID}, m.now.Monotonic)
	m.updateTracerTimer()
}

// startOrderingTrace returns the call from which it has sent a trace for origin, or zero if that needs none any more.
func (m *Machine) startOrderingTrace(origin waitgraph.Origin) base.CallID {
	remoteID := m.requestRemoteTraces(origin)
	waiter := m.loadWaiter(origin)
	if waiter == nil || waiter.ID.Counter == origin.Call && m.isFirstInOrder(waiter) {
		return remoteID
	}
	m.traceBlocker(waiter)
	return waiter.ID
}

func (m *Machine) traceBlocker(waiter *call) {
	if blocker := m.loadBlocker(waiter); blocker != nil {
		m.sendDependency(blocker, wire.Trace{Waiter: waiter.ID, Blocker: blocker.ID.Counter})
	}
}

// loadWaiter returns the call that has to finish next for the wait origin to end, or nil if that has ended.
func (m *Machine) loadWaiter(origin waitgraph.Origin) *call {
	r := m.runs[origin.Run]
	if r == nil {
		return nil
	}
	if slices.Contains(listAwaitedChildren(&r.RunRecord), origin.Call) {
		return m.loadAwaitedCall(origin.Call)
	}
	if origin.Call == r.awaitedCompensation.Counter {
		return m.loadOpenCall(r.awaitedCompensation)
	}
	for _, wait := range r.listCallWaits() {
		if wait.Call.Counter == origin.Call && wait.Owner == "" {
			return m.loadOpenCall(wait.Call)
		}
	}
	return nil
}

func (m *Machine) traceRunForOrdering(r *run, trace wire.Trace) {
	if !r.awaitedCompensation.IsZero() {
		m.followEdge(m.loadOpenCall(r.awaitedCompensation), waitgraph.Edge{IsChild: true}, trace)
	}
	for _, child := range listAwaitedChildren(&r.RunRecord) {
		m.followEdge(m.loadAwaitedCall(child), waitgraph.Edge{IsChild: true}, trace)
	}
	for _, wait := range r.listCallWaits() {
		c := m.loadOpenCall(wait.Call)
		switch edge := (waitgraph.Edge{IsAbandonable: wait.isAbandonable(c), Age: m.now.Monotonic - wait.startedAt}); {
		case edge.IsAbandonable && r.parked: // A handler that sleeps, or waits for a child, is not blocked by the wait of another goroutine.
		case wait.Owner == "":
			m.followEdge(c, edge, trace)
		case !edge.IsAbandonable || edge.Age >= m.limits.RejectionTimeout || !wait.IsOptional && wait.Call == trace.Waiter:
			m.sendRemoteDependency(wait.Owner, wait.Call, trace)
		}
	}
}

// followEdge completes edge from c, which may be nil, and does what follows for trace.
func (m *Machine) followEdge(c *call, edge waitgraph.Edge, trace wire.Trace) {
	if c == nil {
		return
	}
	blocker := m.loadBlocker(c)
	if edge.Call = c.ID; blocker != nil {
		edge.Blocker = blocker.ID.Counter
	}
	switch action, forwarded := m.tracer.Follow(trace, edge); action {
	case waitgraph.ForwardToCall:
		m.sendDependency(c, forwarded)
	case waitgraph.ForwardToBlocker:
		m.sendDependency(blocker, forwarded)
	case waitgraph.Overtake, waitgraph.FailCall:
		m.breakOrderingCycle(c, blocker, action == waitgraph.FailCall)
	case waitgraph.Stop:
	}
}

func (m *Machine) breakOrderingCycle(c, blocker *call, mustFail bool) {
	m.events[eventOrderingCycleBroken]++
	if mustFail && !c.Options.IsCompensation { // A compensation overtakes instead.
		m.finishCall(c, base.StateFailed, nil, convertError(base.Errorf(base.CodeDeadlock,
			"call %s holds ordering key %q, and waits for this call through another ordering key or Method.Wait; "+
				"use the keys in one order, and RunChild in handlers",
			blocker.ID, c.Options.OrderingKey)))
		return
	}
	m.storage.AddEntry(record.OrderingIndex, getOvertakingEntry(c))
	m.dispatchCall(c)
}

// loadBlocker returns the call that holds the ordering key for which c waits, or nil.
func (m *Machine) loadBlocker(c *call) *call {
	if c.Phase != record.PhaseOrdered {
		return nil
	}
	entry, _ := getOrderingEntry(c)
	if first := m.loadFirstCall(record.OrderingIndex, entry.Key); first == nil || first.Phase != record.PhaseOrdered {
		return first
	}
	return m.loadFirstCall(record.OrderingIndex, getOvertakingEntry(c).Key)
}

// loadAwaitedCall returns the child that has to finish next for the child id to finish, or nil after a storage failure.
func (m *Machine) loadAwaitedCall(id base.RecordID) *call {
	child := m.loadCall(id)
	if child == nil || child.Phase != record.PhaseOrdered {
		return child
	}
	return m.loadFirstOrderedSibling(child)
}

// loadFirstOrderedSibling returns the first call in the ordering queue of child that has the same
// parent. Only that one may overtake an ancestor, so the children of a run keep their order.
func (m *Machine) loadFirstOrderedSibling(child *call) *call {
	ordering, _ := getOrderingEntry(child)
	sibling := record.Entry{Key: int64(child.Options.Parent)}
	for { // Both indexes are ordered by call, so each lookup skips the calls that only the other one has.
		siblings := m.storage.ListEntries(record.ChildIndex, sibling, sibling.Key, 1)
		if len(siblings) == 0 {
			return nil
		}
		ordering.Call = siblings[0].Call
		next := m.storage.ListEntries(record.OrderingIndex, ordering, ordering.Key, 1)
		if len(next) == 0 {
			return nil
		}
		if sibling.Call = next[0].Call; next[0] == ordering {
			return m.loadCall(sibling.Call)
		}
	}
}
