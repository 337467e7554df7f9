package protocol

import (
	"cmp"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// This file is the caller's part of eviction.go.

// countCalls returns the number of calls that are in memory or evicted.
func (m *Machine) countCalls() int {
	count := len(m.calls)
	for _, ch := range m.channels {
		count += ch.evicted.Get().Calls
	}
	return count
}

func (m *Machine) canEvictCall(c *call) bool {
	return len(m.calls) > m.limits.MaxParkedAttempts && c.State == base.StateRunning && c.Phase == record.PhaseBound && !c.IsEvicted &&
		c.Error == nil && c.AckedSignalCount == c.SignalCount && !c.IsCancelRequested() && m.canExecute() &&
		m.getDelayUntil(cmp.Or(m.getDeadline(c), record.Never)) >= m.limits.MinEvictedSleep
}

// updateCallEvictionTimer gives a call Limits.MinEvictedSleep to finish, since the caller cannot know how long it takes.
func (m *Machine) updateCallEvictionTimer(c *call) {
	if !m.canEvictCall(c) {
		m.stopTimer(&c.evictionTimer)
	} else if !c.evictionTimer.isArmed() {
		m.armTimer(&c.evictionTimer, m.limits.MinEvictedSleep, (*callEviction)(c))
	}
}

// callEviction is the handler of call.evictionTimer.
type callEviction call

func (e *callEviction) handleTimer(m *Machine, _ *timer) {
	c := (*call)(e)
	if m.markForReconcile(c); !m.canEvictCall(c) {
		return
	}
	m.events[eventCallEvicted]++
	m.evictCall(c)
}

func (m *Machine) evictCall(c *call) {
	m.markCallDirty(c)
	m.convertDeadline(c)
	c.IsEvicted = true
	m.addEviction(c.GetEviction(), c.task.method)
}

// restoreCall makes the evicted call c resident.
func (m *Machine) restoreCall(c *call) {
	m.markCallDirty(c)
	c.IsEvicted = false
	m.removeEviction(c.GetEviction(), c.task.method)
	m.indexBinding(c) // A later status in this transaction would otherwise find the call nowhere.
}

// findEvictedCall loads the evicted call that has sequence on ch, or returns nil. An edit restores it.
func (m *Machine) findEvictedCall(ch *channel, sequence wire.Sequence) *call {
	if ch.evicted.Get().Calls == 0 {
		return nil
	}
	if id := m.storage.FindEviction(record.EvictionKey{Channel: ch.ID, IsCall: true, Sequence: sequence}); id != 0 {
		return m.loadCall(id)
	}
	return nil
}
