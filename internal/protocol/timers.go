package protocol

import (
	"container/heap"
	"math"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// timer is a volatile timer on the monotonic clock, embedded in the object that it belongs to.
type timer struct {
	at      time.Duration // 0 while not armed
	index   int
	handler timerHandler
}

// timerHandler runs inside a transaction. A rollback arms its timer again.
type timerHandler interface {
	handleTimer(m *Machine, fired *timer)
}

type timerFunc func(*Machine)

func (f timerFunc) handleTimer(m *Machine, _ *timer) { f(m) }

func (t *timer) isArmed() bool { return t.at != 0 }

func (m *Machine) armTimer(t *timer, delay time.Duration, handler timerHandler) {
	wasArmed := t.isArmed()
	t.at, t.handler = m.now.Monotonic+min(max(delay, 0), math.MaxInt64/2), handler
	if wasArmed {
		m.timers[t.index].at = t.at
		heap.Fix(&m.timers, t.index)
	} else {
		heap.Push(&m.timers, t)
	}
}

func (m *Machine) stopTimer(t *timer) {
	if t.isArmed() {
		heap.Remove(&m.timers, t.index)
		t.at = 0
	}
}

func (m *Machine) fireTimers(until time.Duration) {
	for range m.limits.BatchSize {
		if len(m.timers) == 0 || m.timers[0].at > until || !m.hasHookBudget() {
			return
		}
		fired := m.timers[0].timer
		m.stopTimer(fired)
		m.onRollback(func() { m.armTimer(fired, 0, fired.handler) })
		fired.handler.handleTimer(m, fired)
	}
}

func (m *Machine) getDelayUntil(due base.WallTime) time.Duration {
	return time.Duration(max(due-m.now.Wall, 0))
}

func (m *Machine) addJitter(delay time.Duration) time.Duration {
	return base.AddJitter(m.random, delay)
}

// timerEntry repeats the time of its timer, so that a comparison reads no other memory.
type timerEntry struct {
	at    time.Duration
	timer *timer
}

type timerHeap []timerEntry

func (h *timerHeap) getEarliest() time.Duration {
	if len(*h) == 0 {
		return 0
	}
	return (*h)[0].at
}

func (h *timerHeap) Len() int { return len(*h) }

func (h *timerHeap) Less(i, j int) bool { return (*h)[i].at < (*h)[j].at }

func (h *timerHeap) Swap(i, j int) {
	timers := *h
	timers[i], timers[j] = timers[j], timers[i]
	timers[i].timer.index, timers[j].timer.index = i, j
}

func (h *timerHeap) Push(item any) {
	t, _ := item.(*timer)
	t.index = len(*h)
	*h = append(*h, timerEntry{t.at, t})
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last].timer
	(*h)[last] = timerEntry{}
	*h = (*h)[:last]
	return t
}
