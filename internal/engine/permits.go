package engine

import (
	"cmp"
	"context"
	"time"

	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/protocol/ratelimit"
)

// The writer issues a permit of a rate limit before a commit, which can take long. So the task of the function checks it last.

// startHandlerPermit returns an error if the function of the attempt must not start.
func (r *Run) startHandlerPermit() error {
	if !r.attempt.HasRateLimit() || r.startPermit((*ratelimit.Permit).StartHandler) {
		return nil
	}
	return cmp.Or(r.apply(context.Background(), func() error {
		r.engine.machine.RestartAttempt(r.attempt)
		return nil
	}), context.Canceled)
}

// startPermit reports whether start succeeds for the attempt's latest permit.
func (r *Run) startPermit(start func(*ratelimit.Permit, time.Duration) bool) bool {
	now := r.engine.scheduler.Now().Monotonic
	if permit := r.attempt.TakePermit(); permit != nil {
		r.permit.Swap(permit).End(now)
	}
	return start(r.permit.Load(), now)
}

// awaitPermit parks the attempt until startPermit succeeds. The end of ctx does not end the wait, since the attempt needs a permit to continue.
func (r *Run) awaitPermit(ctx context.Context, start func(*ratelimit.Permit, time.Duration) bool) error {
	for !r.startPermit(start) {
		if err := r.retryWrite(context.WithoutCancel(ctx), func() error {
			return r.applyAndParkOnce(context.WithoutCancel(ctx), func() error {
				r.engine.machine.AwaitPermit(r.attempt)
				return nil
			}, nil)
		}); err != nil {
			return err
		}
	}
	return nil
}

// renewPermit follows a wait for a call, which does not park the attempt. Within a step, the function keeps the permit of that.
func (r *Run) renewPermit() error {
	if !r.attempt.HasRateLimit() || r.root.kind != protocol.LongHandler || !attemptMark.isOnStack() || !r.inStep.CompareAndSwap(false, true) {
		return nil
	}
	defer r.inStep.Store(false)
	return r.awaitPermit(r.ctx, (*ratelimit.Permit).ContinueHandler)
}

// endPermit records that the attempt has stopped using its permit. Any task may call it.
func (r *Run) endPermit() {
	if permit := r.permit.Load(); permit != nil {
		permit.End(r.engine.scheduler.Now().Monotonic)
	}
}
