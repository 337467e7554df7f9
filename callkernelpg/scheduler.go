package callkernelpg

import (
	"context"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// scheduler is the package's source of time and tasks, so that the simulator can run it.
type scheduler struct {
	base.Scheduler
	withTimeout func(context.Context, time.Duration) (context.Context, context.CancelFunc)
}

func newScheduler(ctx context.Context) scheduler {
	simulated := base.GetEnvironmentOverrides(ctx).Scheduler
	if simulated == nil { // Drivers and hooks read the deadline of a context, which base.WithTimeout does not set.
		return scheduler{system.NewScheduler(), context.WithTimeout}
	}
	return scheduler{simulated, func(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
		return base.WithTimeout(ctx, simulated, timeout)
	}}
}

func (s scheduler) getTime() time.Time { return s.Now().Wall.Time() }

// waitForSignal returns false after timeout, or once ctx has ended.
func (s scheduler) waitForSignal(ctx context.Context, signal base.Signal, timeout time.Duration) (isNotified bool) {
	ctx, cancel := s.withTimeout(ctx, timeout)
	defer cancel()
	return signal.Wait(ctx) == nil
}

// sleep returns early once ctx has ended.
func (s scheduler) sleep(ctx context.Context, duration time.Duration) {
	s.waitForSignal(ctx, s.NewSignal(), duration)
}

// waitUntilClosed returns false after timeout, unless that is 0.
func (s scheduler) waitUntilClosed(done <-chan struct{}, timeout time.Duration) bool {
	expired := s.NewSignal()
	if timeout != 0 {
		defer s.AfterFunc(timeout, expired.Notify).Stop()
	}
	return expired.Wait(channelContext{context.Background(), done}) != nil
}

// channelContext ends when done is closed.
type channelContext struct {
	context.Context
	done <-chan struct{}
}

func (c channelContext) Done() <-chan struct{} { return c.done }

func (c channelContext) Err() error {
	select {
	case <-c.done:
		return context.Canceled
	default:
		return nil
	}
}

// warningLimit spaces the log records about the failures of one task.
type warningLimit struct{ nextAt time.Duration }

func (l *warningLimit) admitWarning(s scheduler) bool {
	now := s.Now().Monotonic
	if now < l.nextAt {
		return false
	}
	l.nextAt = now + warningInterval
	return true
}
