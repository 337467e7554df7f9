package protocol

import (
	"fmt"
	"math"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A run that only sleeps is evicted: it leaves memory, and a restart does not load it. It is restored when
// it is due, or when a message asks for it. Its channel and its method count it meanwhile.
//
// A run is evicted only after its caller has acknowledged its status, so it has nothing to send.

// loadEvictedCounts is part of New.
func (m *Machine) loadEvictedCounts(counts []record.EvictedRunCount) {
	for _, entry := range counts {
		ch, target := m.getChannel(entry.Channel), m.getMethod(entry.Method)
		ch.evictedRunCount = undo.NewValue(ch.evictedRunCount.Get() + entry.Count)
		target.evictedRunCount = undo.NewValue(target.evictedRunCount.Get() + entry.Count)
	}
	if len(counts) > 0 {
		m.scheduler.nextEvictedDueAt = undo.NewValue(m.readNextEvictedDueTime())
	}
}

func (m *Machine) readNextEvictedDueTime() base.WallTime {
	for _, first := range m.storage.ListEvictedRuns(math.MaxInt64, 1) {
		return base.WallTime(first.Key)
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

func (ch *channel) countRuns() int { return len(ch.runs) + ch.evictedRunCount.Get() }

func (m *Machine) canEvict(r *run) bool {
	execution := r.Execution
	isOnlySleeping := execution.WakeAt != 0 && execution == record.Execution{WakeAt: execution.WakeAt, Delay: execution.Delay}
	// The second comparison fails after a backward step of the wall clock, which the timer in memory ignores.
	return isOnlySleeping && r.State == base.StateRunning && !r.IsEvicted && len(r.attempts) == 0 && !r.needsDelivery() && m.canExecute() &&
		m.getDelayUntil(r.GetDueTime()) >= m.limits.MinEvictedSleep && m.getDelayUntil(execution.WakeAt) <= execution.Delay
}

func (m *Machine) updateEvictionTimer(r *run) {
	if !m.canEvict(r) {
		m.stopTimer(&r.evictionTimer)
	} else if !r.evictionTimer.isArmed() {
		m.armTimer(&r.evictionTimer, 0, (*runEviction)(r))
	}
}

// runEviction is the handler of run.evictionTimer.
type runEviction run

func (e *runEviction) handleTimer(m *Machine, _ *timer) {
	r := (*run)(e)
	if m.touch(r); !m.canEvict(r) {
		return
	}
	m.events[eventRunEvicted]++
	m.editRun(r)
	r.IsEvicted = true
	m.storage.AddEvictedRun(&r.RunRecord)
	m.addEvictedCount(r, 1)
	m.scheduler.nextEvictedDueAt.Set(&m.transaction.undo, base.PickEarliest(m.scheduler.nextEvictedDueAt.Get(), r.GetDueTime()))
	m.scheduleTask(&r.task) // Stops the timer, which could otherwise change the due time in this transaction.
}

func (m *Machine) addEvictedCount(r *run, difference int) {
	log, ch, target := &m.transaction.undo, r.channel, r.task.method
	ch.evictedRunCount.Set(log, ch.evictedRunCount.Get()+difference)
	target.evictedRunCount.Set(log, target.evictedRunCount.Get()+difference)
}

// findRun returns the run that has sequence on ch, or nil. It restores an evicted one, so it needs a transaction.
func (m *Machine) findRun(ch *channel, sequence wire.Sequence) *run {
	r := ch.runs[sequence]
	if r != nil && !r.IsEvicted || ch.evictedRunCount.Get() == 0 {
		return r
	}
	if id := m.storage.FindEvictedRun(ch.ID, sequence); id != 0 {
		return m.restoreRun(id)
	}
	return nil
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
	m.storage.RemoveEvictedRun(&r.RunRecord)
	m.addEvictedCount(r, -1)
	m.editRun(r)
	r.IsEvicted = false
	return r
}

// restoreRuns restores the first limit runs that are due by lastDueTime.
func (m *Machine) restoreRuns(lastDueTime base.WallTime, limit int) {
	next := &m.scheduler.nextEvictedDueAt
	if next.Get() == 0 || next.Get() > lastDueTime {
		return
	}
	for _, entry := range m.storage.ListEvictedRuns(lastDueTime, limit) {
		m.restoreRun(entry.Call)
	}
	next.Set(&m.transaction.undo, m.readNextEvictedDueTime())
}

func (m *Machine) restoreDueRuns() { m.restoreRuns(m.now.Wall, max(m.limits.BatchSize/2, 1)) }

func (m *Machine) restoreAllRuns() { m.restoreRuns(math.MaxInt64, math.MaxInt) }

// checkEvictedRuns is part of EditChecker.CheckStored.
func (m *Machine) checkEvictedRuns(stored []record.EvictedRunCount) error {
	channelCounts, methodCounts, total := make([]int, len(m.channels)), map[base.MethodName]int{}, 0
	for _, entry := range stored {
		channelCounts[entry.Channel-1] += entry.Count
		methodCounts[entry.Method] += entry.Count
		total += entry.Count
	}
	if slices.ContainsFunc(m.channels, func(ch *channel) bool { return ch.evictedRunCount.Get() != channelCounts[ch.ID-1] }) {
		return fmt.Errorf("a channel's count of evicted runs differs from the stored counts %v", stored)
	}
	for name, target := range m.methods {
		if target.evictedRunCount.Get() != methodCounts[name] {
			return fmt.Errorf("a method's count of evicted runs differs from the stored counts %v", stored)
		}
	}
	if total == 0 {
		return nil
	}
	if due, next := m.readNextEvictedDueTime(), m.scheduler.nextEvictedDueAt.Get(); next == 0 || next > due {
		return fmt.Errorf("nextEvictedDueAt is %d, but an evicted run is due at %d", next, due)
	}
	return nil
}
