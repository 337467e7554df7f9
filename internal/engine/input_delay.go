package engine

import (
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// inputDelayLifetime is how long the delay of the latest step counts for a writer that has been idle since.
const inputDelayLifetime = time.Second

// inputDelayMonitor publishes how long the inputs wait for the end of their step. Its times are monotonic.
type inputDelayMonitor struct {
	// oldestArrival is that of the step in progress, or 0.
	oldestArrival          atomic.Int64
	latestDelay, latestEnd atomic.Int64
}

// beginInputDelay precedes the takeInputs of a step.
func (e *Engine) beginInputDelay() {
	oldest := e.inbox.getArrivals().first
	if e.queue.length > 0 {
		oldest = base.PickEarliest(oldest, e.queue.now-e.queue.getFrameDelay(e.queue.now))
	}
	e.inputDelay.oldestArrival.Store(int64(oldest))
}

func (m *inputDelayMonitor) endStep(now time.Duration) {
	if oldest := m.oldestArrival.Load(); oldest != 0 {
		m.latestDelay.Store(int64(now) - oldest)
		m.latestEnd.Store(int64(now))
		m.oldestArrival.Store(0)
	}
}

// GetInputDelay returns how long a transaction or a frame now waits until it is committed, or 0 if none has arrived lately. It does not block.
func (e *Engine) GetInputDelay() (delay time.Duration) {
	m, now := &e.inputDelay, e.scheduler.Now().Monotonic
	if oldest := base.PickEarliest(e.inbox.getArrivals().first, time.Duration(m.oldestArrival.Load())); oldest != 0 {
		delay = now - oldest
	}
	if now-time.Duration(m.latestEnd.Load()) < inputDelayLifetime {
		delay = max(delay, time.Duration(m.latestDelay.Load()))
	}
	return delay
}
