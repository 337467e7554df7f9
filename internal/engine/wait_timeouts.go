package engine

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// recheckWait returns waitErr, the error of a wait with ctx, unless ctx has ended and the wait is over all the same.
// An attempt can stay parked long after the event that it waited for: during a pause, or without a concurrency slot or a permit. The
// error of ctx would then select a fallback beside a result that had arrived in time. poll runs on the writer, and must not park the attempt.
func (r *Run) recheckWait(ctx context.Context, waitErr error, poll func() (isOver bool, _ error)) error {
	if waitErr == nil || ctx.Err() == nil || r.ctx.Err() != nil {
		return waitErr
	}
	isOver := false
	if err := r.apply(context.WithoutCancel(ctx), func() (err error) {
		isOver, err = poll()
		return err
	}); err != nil || isOver {
		return err
	}
	return waitErr
}

// unstartedStep describes the current operation of an attempt, until a function of the application starts in it.
type unstartedStep struct {
	hasStarted, hasWaitedForPermit bool
	// followsDo says that the attempt has run the function of an earlier Do.
	followsDo bool
}

// wasDelayedByKernel reports whether the kernel has let the context of the step end before its start. A new attempt then gets a new
// context, and no failure counts. The first Do of an attempt could miss its permit in each of them, so its failures stay visible.
// It runs on the writer.
func (s unstartedStep) wasDelayedByKernel(attempt *protocol.Attempt) bool {
	return !s.hasStarted && (attempt.WasPaused() || s.hasWaitedForPermit && s.followsDo)
}
