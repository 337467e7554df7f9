package base

import (
	"context"
	"math"
	"time"
)

// WallTime is a wall clock reading in Unix nanoseconds. Zero means unset.
type WallTime int64

// NewWallTime converts t, saturating outside the years 1970 to 2262.
func NewWallTime(t time.Time) WallTime {
	if t.IsZero() {
		return 0
	}
	return WallTime(max(1, t.Sub(time.Unix(0, 0))))
}

// Add returns w plus duration, saturating on overflow.
func (w WallTime) Add(duration time.Duration) WallTime {
	if sum := w + WallTime(duration); duration <= 0 || sum > w {
		return sum
	}
	return math.MaxInt64
}

// Time converts w to a UTC time.Time.
func (w WallTime) Time() time.Time {
	if w == 0 {
		return time.Time{}
	}
	return time.Unix(0, int64(w)).UTC()
}

// PickEarliest returns the lower of two times, of which 0 means never.
func PickEarliest[T ~int64](a, b T) T {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// Instant is a reading of both clocks. Wall can step in either direction and is used for what is
// stored. Monotonic is positive, never decreases, and has no meaning outside the process.
type Instant struct {
	Wall      WallTime
	Monotonic time.Duration
}

// Scheduler is the kernel's only source of time and concurrency. The kernel blocks nowhere but in
// [Signal.Wait] and Sleep, and holds no mutex while it waits or does I/O, so a simulator can
// run all of its tasks as coroutines on one thread.
type Scheduler interface {
	Now() Instant
	// Go starts task concurrently. It does not run task before it returns.
	Go(task func())
	// ExitTask ends the calling task like runtime.Goexit.
	ExitTask()
	NewSignal() Signal
	// Sleep suspends the calling task for duration on the monotonic clock.
	Sleep(duration time.Duration)
	// AfterFunc calls callback, which must not block, after delay on the monotonic clock.
	AfterFunc(delay time.Duration, callback func()) Alarm
}

// Signal is a binary semaphore with at most one waiter.
type Signal interface {
	// Notify makes the current or next Wait return. It never blocks.
	Notify()
	// Wait consumes a notification, or returns ctx.Err() when ctx ends first.
	Wait(ctx context.Context) error
}

// Alarm is a pending callback with the semantics of a time.Timer from time.AfterFunc.
type Alarm interface {
	Reset(delay time.Duration) bool
	Stop() bool
}

// WithTimeout is context.WithTimeout on the clock of scheduler. The timeout appears in context.Cause only.
func WithTimeout(parent context.Context, scheduler Scheduler, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	alarm := scheduler.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() {
		alarm.Stop()
		cancel(nil)
	}
}

// WaitWithTimeout waits for signal for at most timeout. It returns an error only if ctx has ended.
func WaitWithTimeout(ctx context.Context, scheduler Scheduler, signal Signal, timeout time.Duration) error {
	defer scheduler.AfterFunc(timeout, signal.Notify).Stop()
	return signal.Wait(ctx)
}
