package protocol

import (
	"math"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/scheduler"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// getActiveDeadline returns the deadline of c if it can still issue a cancel, or 0.
func getActiveDeadline(c *call) base.WallTime {
	if c.State.IsFinal() || c.IsCancelRequested() {
		return 0
	}
	return c.GetOptions().Deadline
}

func (m *Machine) isPastDeadline(c *call) bool {
	deadline := getActiveDeadline(c)
	return deadline != 0 && deadline <= m.now.Wall
}

func (m *Machine) applyDeadline(c *call) {
	if getActiveDeadline(c) != 0 {
		m.events[eventDeadlineReached]++
		m.requestCancel(c, base.CodeDeadlineExceeded, 1, record.NoCancelToken)
	}
}

func (m *Machine) updateDeadlineTimer(c *call) {
	if deadline := getActiveDeadline(c); deadline == 0 || c.Phase != record.PhaseBound || c.IsEvicted || !m.canExecute() {
		m.stopTimer(&c.deadlineTimer)
	} else if !c.deadlineTimer.isArmed() {
		m.armTimer(&c.deadlineTimer, m.getDelayUntil(deadline), c)
	}
}

// updateTimerEntry keeps one entry in TimerIndex for the start time or deadline of an unbound
// call, whichever is earlier, or for a deferred hook. c must be under edit.
func (m *Machine) updateTimerEntry(c *call) {
	var due base.WallTime
	if c.Phase != record.PhaseBound {
		due = getActiveDeadline(c)
	}
	if c.Phase == record.PhaseDelayed || c.HasDeferredHook() {
		due = base.PickEarliest(due, c.NotBefore)
	}
	if int64(due) == c.TimerKey {
		return
	}
	if c.TimerKey != 0 {
		m.storage.RemoveEntry(record.TimerIndex, record.Entry{Key: c.TimerKey, Call: c.ID.Counter})
	}
	c.TimerKey = int64(due)
	if due != 0 {
		m.storage.AddEntry(record.TimerIndex, record.Entry{Key: c.TimerKey, Call: c.ID.Counter})
		m.nextDueAt.Set(&m.transaction.undo, base.PickEarliest(m.nextDueAt.Get(), due))
	}
}

// wakeDueCalls handles the due entries of TimerIndex. It takes only as many as the hooks keep up
// with, so that timers that fall due together stay on disk until their turn.
func (m *Machine) wakeDueCalls() {
	if m.nextDueAt.Get() == 0 || m.nextDueAt.Get() > m.now.Wall {
		return
	}
	limit := max(m.limits.BatchSize/2, 1) - m.scheduler.CountQueued(scheduler.Timer)
	if limit <= 0 {
		return
	}
	for _, entry := range m.storage.ListEntries(record.TimerIndex, record.Entry{}, int64(m.now.Wall), limit) {
		switch c := m.loadCall(entry.Call); {
		case c == nil || c.TimerKey != entry.Key: // Handling an earlier entry has moved the call.
		case c.HasDeferredHook():
			m.examineDeferredHook(c)
		case m.isPastDeadline(c):
			m.applyDeadline(c)
		default:
			m.dispatchCall(c)
		}
	}
	m.nextDueAt.Set(&m.transaction.undo, m.readNextDueTime())
}

func (m *Machine) readNextDueTime() base.WallTime {
	if entries := m.storage.ListEntries(record.TimerIndex, record.Entry{}, math.MaxInt64, 1); len(entries) > 0 {
		return base.WallTime(entries[0].Key)
	}
	return 0
}
