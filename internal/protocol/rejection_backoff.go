package protocol

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// backoffRange covers the entries of record.TimerIndex at which the next offer of a rejected call can be scheduled.
type backoffRange struct {
	first  record.Entry
	lastAt base.WallTime
}

// noteRejectionBackoff precedes the entry of a call that is offered again at dueAt.
func (m *Machine) noteRejectionBackoff(dueAt base.WallTime) {
	pending := m.rejectionBackoffs.Get()
	if pending.lastAt == 0 || int64(dueAt) <= pending.first.Key {
		pending.first = record.Entry{Key: int64(dueAt)}
	}
	pending.lastAt = max(pending.lastAt, dueAt)
	m.rejectionBackoffs.Set(&m.transaction.undo, pending)
	if dueAt > m.meta.BackoffEnd { // The next process can have an earlier clock.
		m.editMeta().BackoffEnd = dueAt
	}
}

// endBackoffsAfterClockStep offers the next batch of the rejected calls that a backward step of the wall clock would delay by its size.
func (m *Machine) endBackoffsAfterClockStep() {
	latestAt := m.now.Wall.Add(maxRebindDelay)
	stepped := m.steppedBackoffs.Get()
	if stepped.lastAt == 0 {
		if stepped = m.rejectionBackoffs.Get(); stepped.lastAt <= latestAt {
			return
		}
		m.rejectionBackoffs.Set(&m.transaction.undo, backoffRange{})
	}
	entries := m.storage.ListEntries(record.TimerIndex, stepped.first, int64(stepped.lastAt), m.limits.BatchSize)
	for _, entry := range entries {
		stepped.first = record.Entry{Key: entry.Key, Call: entry.Call + 1}
		c := m.loadCall(entry.Call)
		if c != nil && c.Phase == record.PhaseDelayed && !c.State.IsFinal() && c.FirstRejectedAt != 0 && c.NotBefore > latestAt {
			m.editCall(c)
			c.NotBefore = m.now.Wall
			m.dispatchCall(c)
		}
	}
	if len(entries) < m.limits.BatchSize {
		stepped = backoffRange{}
		if m.meta.BackoffEnd > latestAt {
			m.editMeta().BackoffEnd = latestAt
		}
	} else {
		m.armTimer(&m.backoffTimer, 0, timerFunc(func(*Machine) {}))
	}
	m.steppedBackoffs.Set(&m.transaction.undo, stepped)
}
