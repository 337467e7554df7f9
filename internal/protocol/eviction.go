package protocol

import (
	"fmt"
	"math"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A record that only waits, and has nothing to send, is evicted: it leaves memory, and a restart does not load
// it. Its channel and its method count it meanwhile. There are two kinds (journal/sleeping-runs.md):
//
//   - A run without a goroutine that sleeps, or waits for signals or children, and whose status the caller has
//     acknowledged. It is restored when it is due, when a message asks for it, or when such a child finishes.
//   - A call that is running at its callee, while more than Limits.MaxParkedAttempts calls are in memory. It is
//     restored at its deadline or by its next edit.

// loadEvictedCounts is part of New.
func (m *Machine) loadEvictedCounts(groups []record.EvictedGroup) {
	for _, group := range groups {
		ch, target := m.getChannel(group.Channel), m.getMethod(group.Method)
		ch.evicted, target.evicted = undo.NewValue(ch.evicted.Get().Add(group.EvictedCounts)), undo.NewValue(target.evicted.Get().Add(group.EvictedCounts))
	}
	if len(groups) > 0 {
		m.scheduler.nextEvictedDueAt = undo.NewValue(m.readNextEvictedDueTime())
	}
}

func (m *Machine) readNextEvictedDueTime() base.WallTime {
	for _, first := range m.storage.ListEvictions(record.Never, 1) {
		return first.DueAt
	}
	return 0
}

// getEvictedWakeTime returns when restoreDueRecords next has work, or 0 for never.
func (m *Machine) getEvictedWakeTime() base.WallTime {
	if due := m.scheduler.nextEvictedDueAt.Get(); due != record.Never {
		return due
	}
	return 0
}

// countRuns returns the number of runs that are open or unacknowledged, in memory or on disk.
func (m *Machine) countRuns() (count int) {
	for _, ch := range m.channels {
		count += ch.countRuns()
	}
	return count
}

func (ch *channel) countRuns() int { return len(ch.runs) + ch.evicted.Get().Runs }

func (ch *channel) countCalls() int { return len(ch.calls) + ch.evicted.Get().Calls }

func (m *Machine) addEviction(eviction record.Eviction, target *method) {
	m.storage.AddEviction(eviction, target.name)
	m.addEvictedCount(eviction, target, 1)
	m.scheduler.nextEvictedDueAt.Set(&m.transaction.undo, base.PickEarliest(m.scheduler.nextEvictedDueAt.Get(), eviction.DueAt))
}

func (m *Machine) removeEviction(eviction record.Eviction, target *method) {
	m.storage.RemoveEviction(eviction, target.name)
	m.addEvictedCount(eviction, target, -1)
}

func (m *Machine) addEvictedCount(eviction record.Eviction, target *method, count int) {
	ch, difference := m.getChannel(eviction.Channel), eviction.GetCounts(count)
	ch.evicted.Set(&m.transaction.undo, ch.evicted.Get().Add(difference))
	target.evicted.Set(&m.transaction.undo, target.evicted.Get().Add(difference))
}

func (m *Machine) canEvictRun(r *run) bool {
	execution := &r.Execution
	isOnlyWaiting := (execution.WakeAt != 0 || r.Wait != nil) && *execution == execution.GetDelayFields()
	// Before Format9, the last comparison fails after a backward step of the wall clock, which the timer in memory ignores.
	return isOnlyWaiting && r.State == base.StateRunning && !r.IsEvicted && len(r.attempts) == 0 && !r.needsDelivery() && m.canExecute() &&
		!r.isTraced() && m.getRunEvictionDelay(r) >= m.limits.MinEvictedSleep && m.getDelayUntil(m.getWakeAt(execution)) <= execution.Delay
}

// isTraced reports whether the search for wait cycles needs r in memory.
func (r *run) isTraced() bool {
	return len(listAwaitedChildren(&r.RunRecord)) > 0 && (r.awaitsOrderedChild || r.channel.Retired)
}

// updateRunEvictionTimer gives a wait of unknown length Limits.MinEvictedSleep to end. A wait for a signal gets that
// time before it loses its goroutine.
func (m *Machine) updateRunEvictionTimer(r *run) {
	switch {
	case !r.canEndSignalWait() && !m.canEvictRun(r):
		m.stopTimer(&r.evictionTimer)
	case r.evictionTimer.isArmed():
	case r.parked || r.Wait != nil && !r.awaitsSignal():
		m.armTimer(&r.evictionTimer, m.limits.MinEvictedSleep, (*runEviction)(r))
	default:
		m.armTimer(&r.evictionTimer, 0, (*runEviction)(r))
	}
}

func (r *run) canEndSignalWait() bool {
	return r.parked && r.awaitsSignal() && r.current.WaitContext == AttemptContext
}

// runEviction is the handler of run.evictionTimer.
type runEviction run

func (e *runEviction) handleTimer(m *Machine, _ *timer) {
	r := (*run)(e)
	if r.canEndSignalWait() {
		m.events[eventWaitingAttemptEnded]++
		m.detachAttempt(r)
	}
	if m.markForReconcile(r); !m.canEvictRun(r) {
		return
	}
	m.events[eventRunEvicted]++
	m.editRun(r)
	m.convertExpiry(r)
	if r.IsEvicted = true; r.awaitsSignal() {
		m.saveWaitBuild()
	}
	if r.isAwaitedByDrain {
		m.tracer.addAwaitedRun(r.ID)
	}
	m.addEviction(r.GetEviction(), r.task.method)
	m.scheduleTask(&r.task) // Stops the timer, which could otherwise change the due time in this transaction.
}

// findRun returns the run that has sequence on ch, or nil. It restores an evicted one, so it needs a transaction.
func (m *Machine) findRun(ch *channel, sequence wire.Sequence) *run {
	r := ch.runs[sequence]
	if r != nil && !r.IsEvicted || ch.evicted.Get().Runs == 0 {
		return r
	}
	if id := m.storage.FindEviction(record.EvictionKey{Channel: ch.ID, Sequence: sequence}); id != 0 {
		return m.restoreRun(id)
	}
	return nil
}

// findTracedRun is findRun for a trace, which passes only through a run that waits for a child.
func (m *Machine) findTracedRun(ch *channel, sequence wire.Sequence) *run {
	if r := ch.runs[sequence]; r != nil && !r.IsEvicted || ch.evicted.Get().Runs == 0 {
		return r
	}
	return m.readTracedRun(m.storage.FindEviction(record.EvictionKey{Channel: ch.ID, Sequence: sequence}))
}

// readTracedRun returns the run id, or nil. For an evicted run that waits for a child it returns a copy, which only traceRun may use.
func (m *Machine) readTracedRun(id base.RecordID) *run {
	if r := m.runs[id]; r != nil && !r.IsEvicted {
		return r
	}
	if stored := m.readRun(id); len(listAwaitedChildren(&stored)) > 0 {
		r := &run{channel: m.getChannel(stored.Channel)}
		r.RunRecord = stored
		return r
	}
	return nil
}

// readRun returns the record of the run id, which is zero unless that is in memory or evicted.
func (m *Machine) readRun(id base.RecordID) (stored record.RunRecord) {
	if r := m.runs[id]; r != nil {
		return r.RunRecord
	}
	if id != 0 && m.scheduler.nextEvictedDueAt.Get() != 0 && m.storage.FindFirstEviction(id) == id {
		stored, _ = m.storage.LoadRun(id) // It is zero after a storage failure.
	}
	return stored
}

// restoreRun makes the evicted run id resident. It returns nil after a storage failure.
func (m *Machine) restoreRun(id base.RecordID) *run {
	r := m.runs[id] // It is still in memory if this transaction has evicted it.
	if r == nil {
		stored, ok := m.storage.LoadRun(id)
		if !ok {
			return nil
		}
		r = m.addRun(&stored)
		r.announced, r.ackedCounter = true, r.Counter
	}
	m.removeEviction(r.GetEviction(), r.task.method)
	m.editRun(r)
	r.IsEvicted, r.isAwaitedByDrain = false, m.tracer.awaitedRuns[id]
	delete(m.tracer.awaitedRuns, id)
	return r
}

// restoreRecords restores those of the first limit records that are due by lastDueTime for which isSelected is true.
func (m *Machine) restoreRecords(lastDueTime base.WallTime, limit int, isSelected func(record.EvictionKey) bool) {
	next := &m.scheduler.nextEvictedDueAt
	if next.Get() == 0 || next.Get() > lastDueTime {
		return
	}
	for _, eviction := range m.storage.ListEvictions(lastDueTime, limit) {
		switch {
		case !isSelected(eviction.EvictionKey):
		case !eviction.IsCall:
			m.restoreRun(eviction.ID)
		default:
			if c := m.loadCall(eviction.ID); c != nil {
				m.restoreCall(c)
			}
		}
	}
	next.Set(&m.transaction.undo, m.readNextEvictedDueTime())
}

func selectAnyRecord(record.EvictionKey) bool { return true }

func (m *Machine) restoreDueRecords() {
	m.restoreRecords(m.now.Wall, max(m.limits.BatchSize/2, 1), selectAnyRecord)
}

func (m *Machine) restoreAllRecords(isSelected func(record.EvictionKey) bool) {
	m.restoreRecords(record.Never, math.MaxInt, isSelected)
}

// checkEvictedCounts is part of EditChecker.CheckStored.
func (m *Machine) checkEvictedCounts(stored []record.EvictedGroup) error {
	byChannel, byMethod := map[record.ChannelID]record.EvictedCounts{}, map[base.MethodName]record.EvictedCounts{}
	for _, group := range stored {
		byChannel[group.Channel] = byChannel[group.Channel].Add(group.EvictedCounts)
		byMethod[group.Method] = byMethod[group.Method].Add(group.EvictedCounts)
	}
	for _, ch := range m.channels {
		if ch.evicted.Get() != byChannel[ch.ID] {
			return fmt.Errorf("channel %d counts the evicted records %+v, and storage %+v", ch.ID, ch.evicted.Get(), byChannel[ch.ID])
		}
	}
	for name, target := range m.methods {
		if target.evicted.Get() != byMethod[name] {
			return fmt.Errorf("a method's count of evicted records differs from the stored counts %v", stored)
		}
	}
	if len(stored) == 0 {
		return nil
	}
	if due, next := m.readNextEvictedDueTime(), m.scheduler.nextEvictedDueAt.Get(); next == 0 || next > due {
		return fmt.Errorf("nextEvictedDueAt is %d, but an evicted record is due at %d", next, due)
	}
	return nil
}
