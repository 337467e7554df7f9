package protocol

import (
	"cmp"
	"math"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A child can wait behind an ordering key whose holder waits for that child. The child's instance
// finds that out when its Dependency message returns (see dependencies.go):
//
//   - If the holder is an ancestor, the child is part of the holder's work, and is sent.
//   - Otherwise two calls each hold a key that the other needs. No order satisfies both, so the child
//     with the highest id in the cycle fails.
//
// A CallWait makes no ancestor, so a cycle through one also ends with a failure.

const maxTraceInterval = 30 * time.Second

// orderedWait starts traces for as long as a run waits for a child that is not first in its order.
type orderedWait struct {
	parent, child base.RecordID
	origin        traceOrigin
}

// traceOrigin is the backoff of the traces of one wait.
type traceOrigin struct {
	timer timer
	// waiter is the origin of the latest traceCount traces.
	waiter     base.CallID
	traceCount int
}

// watchOrderedChild must follow the start of a wait for child.
func (m *Machine) watchOrderedChild(child *record.CallRecord) {
	id := child.ID.Counter
	if child.Options.OrderingKey == "" || m.tracer.orderedWaits[id] != nil {
		return
	}
	wait := &orderedWait{parent: child.Options.Parent, child: id}
	m.tracer.orderedWaits[id] = wait
	m.armTimer(&wait.origin.timer, 0, wait)
}

// skipTraceBackoff makes the next trace for the child that r awaits due now.
func (m *Machine) skipTraceBackoff(r *run) {
	if wait := m.tracer.orderedWaits[r.awaitedChild]; wait != nil {
		m.armTimer(&wait.origin.timer, 0, wait)
	}
}

func (w *orderedWait) handleTimer(m *Machine, _ *timer) {
	var waiter *call
	if parent := m.runs[w.parent]; parent != nil && parent.awaitedChild == w.child {
		waiter = m.loadAwaitedCall(parent)
	}
	if waiter == nil || waiter.ID.Counter == w.child && m.isFirstInOrder(waiter) {
		delete(m.tracer.orderedWaits, w.child)
		return
	}
	m.startOrderingTrace(&w.origin, waiter, w)
}

// startOrderingTrace sends a trace from waiter, and arms the timer of origin with handler for the next.
func (m *Machine) startOrderingTrace(origin *traceOrigin, waiter *call, handler timerHandler) {
	if origin.waiter != waiter.ID {
		origin.waiter, origin.traceCount = waiter.ID, 0
	}
	if blocker := m.loadBlocker(waiter); blocker != nil {
		m.sendDependency(blocker, wire.Trace{Waiter: waiter.ID, Blocker: blocker.ID.Counter})
	}
	m.armTimer(&origin.timer, base.ComputeBackoff(minTraceInterval, maxTraceInterval, origin.traceCount), handler)
	origin.traceCount++
}

func (m *Machine) traceRunForOrdering(r *run, trace wire.Trace) {
	if r.awaitedChild != 0 {
		m.traceCallForOrdering(m.loadAwaitedCall(r), trace)
	}
	trace.IsIndirect = true
	for _, wait := range r.listCallWaits() {
		if !wait.IsOptional {
			m.traceCallForOrdering(wait.loadOpenCall(m), trace)
		}
	}
}

// traceCallForOrdering follows trace from c, which may be nil.
func (m *Machine) traceCallForOrdering(c *call, trace wire.Trace) {
	if c == nil {
		return
	}
	switch blocker := m.loadBlocker(c); {
	case blocker == nil:
		m.sendDependency(c, trace)
	case c.ID == trace.Waiter && blocker.ID.Counter == trace.Blocker:
		m.breakOrderingCycle(c, blocker, trace.IsIndirect)
	case cmp.Or(cmp.Compare(c.ID.Counter, trace.Waiter.Counter), cmp.Compare(c.ID.Epoch, trace.Waiter.Epoch)) < 0:
		trace.IsIndirect = true
		m.sendDependency(blocker, trace)
	}
}

func (m *Machine) breakOrderingCycle(c, blocker *call, isIndirect bool) {
	m.events[eventOrderingCycleBroken]++
	if isIndirect {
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

// loadAwaitedCall returns the child that has to finish next for r to resume, or nil after a storage failure.
func (m *Machine) loadAwaitedCall(r *run) *call {
	child := m.loadCall(r.awaitedChild)
	if child == nil || child.Phase != record.PhaseOrdered {
		return child
	}
	return m.loadFirstOrderedSibling(child)
}

// loadFirstOrderedSibling returns the first call in the ordering queue of child that has the same
// parent. Only that one may overtake an ancestor, so the children of a run keep their order.
func (m *Machine) loadFirstOrderedSibling(child *call) *call {
	ordering, _ := getOrderingEntry(child)
	parentKey := int64(child.Options.Parent)
	for _, sibling := range m.storage.ListEntries(record.ChildIndex, record.Entry{Key: parentKey}, parentKey, math.MaxInt) {
		ordering.Call = sibling.Call
		if next := m.storage.ListEntries(record.OrderingIndex, ordering, ordering.Key, 1); len(next) > 0 && next[0] == ordering {
			return m.loadCall(sibling.Call)
		}
	}
	return nil
}
