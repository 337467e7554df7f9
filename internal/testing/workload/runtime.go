package workload

import (
	"context"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Runtime is the application's only source of time and concurrency.
type Runtime interface {
	Go(task func())
	// Sleep returns ctx.Err() if ctx ends before duration has passed.
	Sleep(ctx context.Context, duration time.Duration) error
	// Now reads a clock that faults do not step.
	Now() time.Time
	// Exit ends the process without a shutdown.
	Exit()
}

// NewRuntime returns a Runtime on scheduler, whose Exit calls exit.
func NewRuntime(scheduler base.Scheduler, exit func()) Runtime {
	return schedulerRuntime{scheduler, exit}
}

type schedulerRuntime struct {
	scheduler base.Scheduler
	exit      func()
}

func (r schedulerRuntime) Go(task func()) { r.scheduler.Go(task) }

func (r schedulerRuntime) Now() time.Time { return r.scheduler.Now().Wall.Time() }

func (r schedulerRuntime) Exit() { r.exit() }

func (r schedulerRuntime) Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	elapsed := r.scheduler.NewSignal()
	defer r.scheduler.AfterFunc(duration, elapsed.Notify).Stop()
	return elapsed.Wait(ctx)
}
