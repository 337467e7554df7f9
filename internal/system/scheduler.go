package system

import (
	"context"
	"runtime"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

type systemScheduler struct{ origin time.Time }

// NewScheduler returns the scheduler that uses goroutines and the system clocks.
func NewScheduler() base.Scheduler { return systemScheduler{origin: time.Now().Add(-time.Second)} }

func (s systemScheduler) Now() base.Instant {
	now := time.Now()
	return base.Instant{Wall: base.WallTime(now.UnixNano()), Monotonic: now.Sub(s.origin)}
}

func (systemScheduler) Go(task func()) { go task() }

func (systemScheduler) ExitTask() { runtime.Goexit() }

func (systemScheduler) NewSignal() base.Signal { return make(channelSignal, 1) }

func (systemScheduler) Sleep(duration time.Duration) { time.Sleep(duration) }

func (systemScheduler) AfterFunc(delay time.Duration, callback func()) base.Alarm {
	return time.AfterFunc(delay, callback)
}

type channelSignal chan struct{}

func (s channelSignal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s channelSignal) Wait(ctx context.Context) error {
	select {
	case <-s:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
