package protocol

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/waitgraph"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// maxTracedCalls bounds the children of one run, or the calls of one backlog queue, per trace.
const maxTracedCalls = 64

var errDrainRestarted = errors.New("the draining instance has further calls to wait for")

func (m *Machine) canAdvanceDrain() bool { return m.meta.Draining && m.canExecute() && !m.stopping }

func (m *Machine) hasCallsToTrace() bool { return m.countCalls() > 0 || !m.backlog.IsEmpty() }

// scheduleDrainTrace keeps the rate of Dependency messages below one batch per waitgraph.MinTraceInterval.
func (m *Machine) scheduleDrainTrace() {
	if m.canAdvanceDrain() && (m.hasCallsToTrace() || len(m.runs) > 0) && !m.tracer.drainTimer.isArmed() {
		batchCount := 1 + max(len(m.calls), len(m.runs))/m.limits.BatchSize
		m.armTimer(&m.tracer.drainTimer, time.Duration(batchCount)*waitgraph.MinTraceInterval, timerFunc((*Machine).traceDrain))
	}
}

// traceDrain starts a trace at each open call of this instance, and at each run that may wait for a call of another one.
func (m *Machine) traceDrain() {
	runs := slices.DeleteFunc(listByKey(m.runs), func(r *run) bool { return !r.mayAwaitRemoteCall() })
	if !m.canAdvanceDrain() || !m.hasCallsToTrace() && len(runs) == 0 {
		return
	}
	m.returnToFirstDrainPhase()
	for _, r := range runs {
		m.traceRun(r, wire.Trace{})
	}
	for _, c := range listByKey(m.calls) {
		m.sendDependency(c, wire.Trace{})
	}
	m.traceEvictedCalls()
	for _, q := range m.backlog.ListQueues() {
		if m.findDrainingWindow(q.Route) != nil {
			m.traceEntriesForDrain(record.BacklogIndex, record.Entry{Key: q.Key}, maxTracedCalls)
		}
	}
}

// mayAwaitRemoteCall includes a re-drive, which waits for the compensations that its failed run has submitted.
func (r *run) mayAwaitRemoteCall() bool {
	return r.needsStepReuse() && !r.State.IsFinal() || slices.ContainsFunc(r.listCallWaits(), func(wait *CallWait) bool { return wait.Owner != "" })
}

// traceEvictedCalls starts a trace at the next batch of evicted calls, without loading them.
func (m *Machine) traceEvictedCalls() {
	if m.scheduler.nextEvictedDueAt.Get() == 0 {
		return
	}
	evictions := m.storage.ListEvictedCalls(m.tracer.nextEvictedCall, m.limits.BatchSize)
	m.tracer.nextEvictedCall = 0
	if len(evictions) == m.limits.BatchSize {
		m.tracer.nextEvictedCall = evictions[len(evictions)-1].ID + 1
	}
	for _, eviction := range evictions {
		if s := m.requireSession(m.getChannel(eviction.Channel)); s != nil {
			m.sendAfterCommit(s, &wire.Dependency{Sequence: eviction.Sequence})
		}
	}
}

func (m *Machine) returnToFirstDrainPhase() {
	for _, s := range m.listSessions() {
		if s.hasSentDrain {
			m.closeSession(s, errDrainRestarted) // Only a new session can return to the first phase.
		}
	}
}

// listLostCallRuns returns the open runs of calls that an earlier incarnation of the peer made. The
// peer's drain waits for them, although it may have no record from which to start a trace.
func (m *Machine) listLostCallRuns(s *session) (runs []*run) {
	for _, ch := range s.peer.channels {
		if ch.Retired {
			runs = append(runs, listByKey(ch.runs)...)
		}
	}
	return slices.DeleteFunc(runs, func(r *run) bool { return r.State.IsFinal() })
}

// traceForDrainingPeer starts a trace at the work that may yet call the peer of s. It reports whether there is any.
func (m *Machine) traceForDrainingPeer(s *session) (isNeeded bool) {
	runs := m.listLostCallRuns(s)
	for _, r := range runs {
		m.traceRun(r, wire.Trace{})
	}
	m.traceDependentCalls(s)
	if isNeeded = len(runs) > 0 || m.hasDependentCalls(s.peer); isNeeded {
		m.sendAfterCommit(s, &wire.DrainWait{})
	}
	return isNeeded
}

// receiveDrainWait relies on the answers to further notices to extend the wait. A DrainWait after the
// peer's DrainAck is stale, and an instance that runs nothing would only get another on each new session.
func (m *Machine) receiveDrainWait(s *session) {
	if m.needsDrainAck(s.peer) && m.canAdvanceDrain() {
		m.drainWaitExpiresAt, s.peer.hasSentDrainWait = m.now.Monotonic+2*maxDrainNoticeInterval, true
		m.returnToFirstDrainPhase()
	}
}

func (m *Machine) traceRunForDrain(r *run) {
	if children := listAwaitedChildren(&r.RunRecord); len(children) > 0 {
		m.traceChildrenForDrain(r, children)
	}
	if !r.awaitedCompensation.IsZero() {
		if c := m.loadOpenCall(r.awaitedCompensation); c != nil {
			m.traceCallOrBlockerForDrain(c)
		}
	}
	for _, wait := range r.listCallWaits() {
		if wait.Owner != "" {
			m.sendRemoteDependency(wait.Owner, wait.Call, wire.Trace{})
		} else if c := m.loadOpenCall(wait.Call); c != nil {
			m.traceCallOrBlockerForDrain(c)
		}
	}
}

func (m *Machine) traceCallOrBlockerForDrain(c *call) {
	m.traceCallForDrain(cmp.Or(m.loadBlocker(c), c))
}

// traceChildrenForDrain also takes the children after the last awaited one, for which r probably waits next.
func (m *Machine) traceChildrenForDrain(r *run, awaited []base.RecordID) {
	last := slices.Max(awaited)
	for _, id := range awaited {
		switch child := m.loadCall(id); {
		case child == nil: // The storage has failed.
		case child.Phase == record.PhaseOrdered:
			m.scheduleOrderingTrace(r.ID, id)
			for _, c := range []*call{m.loadBlocker(child), m.loadFirstOrderedSibling(child)} {
				if c != nil {
					m.traceCallForDrain(c)
				}
			}
		case id != last:
			m.traceCallForDrain(child)
		}
	}
	m.traceEntriesForDrain(record.ChildIndex, record.Entry{Key: int64(r.ID), Call: last}, maxTracedCalls)
}

func (m *Machine) traceEntriesForDrain(index record.Index, first record.Entry, limit int) {
	for _, entry := range m.storage.ListEntries(index, first, first.Key, limit) {
		if c := m.loadCall(entry.Call); c != nil {
			m.traceCallForDrain(c)
		}
	}
}

// traceCallForDrain follows a call that a drain waits for, or binds it if only a draining instance
// can run it.
func (m *Machine) traceCallForDrain(c *call) {
	if c.Phase != record.PhaseBacklog {
		m.sendDependency(c, wire.Trace{})
		return
	}
	if w := m.findDrainingWindow(m.getRoute(c)); m.canBindDependency(c, w) {
		m.events[eventDrainDependencyBound]++
		m.bindCall(c, w, wire.LaneFresh)
		m.removeFromBacklog(c)
	}
}

// canBindDependency lets an empty window take a request of any size, since no turn is requested for a dependency. w may be nil.
func (m *Machine) canBindDependency(c *call, w *window) bool {
	return w != nil && !m.isPastDeadline(c) && (w.GetUsed(wire.LaneFresh).Calls == 0 || m.hasCredit(w, wire.LaneFresh, c))
}

// findDrainingWindow returns the window of an instance on r that is in the first phase of its drain.
// It returns nil if there is none, or if another instance takes the calls.
func (m *Machine) findDrainingWindow(r route) *window {
	if !m.isReady() || len(m.appendWindows(nil, r, m.limits.SubsetSize)) > 0 {
		return nil
	}
	names := []string{r.instance}
	if !r.isFixed {
		names = m.rankings.Get(r.method.name.Service)
	}
	for _, name := range names {
		if p := m.peers[name]; p != nil && p.session != nil && p.session.acceptsDependencies() {
			return m.getWindow(p.session, r.method)
		}
	}
	return nil
}
