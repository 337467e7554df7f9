package servicewide

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// Pause stores the pause on each instance that lacks it.
func (o Operation) Pause(ctx context.Context, request adminapi.PauseRequest) []adminapi.Reply[base.Pause] {
	return runOnInstances(ctx, o, false, func(ctx context.Context, target adminapi.Target) (base.Pause, error) {
		return target.Controller.Pause(ctx, request)
	})
}

// Resume ends the pause on each instance that has it.
func (o Operation) Resume(ctx context.Context, request adminapi.ResumeRequest) []adminapi.Reply[adminapi.ResumeResult] {
	return runOnInstances(ctx, o, false, func(ctx context.Context, target adminapi.Target) (adminapi.ResumeResult, error) {
		return target.Controller.Resume(ctx, request)
	})
}

// TerminateRun repeats the request to callee through failovers.
func (o Operation) TerminateRun(ctx context.Context, callee adminapi.Target, request adminapi.TerminateRequest) (adminapi.TerminateResult, error) {
	return repeatThroughFailovers(ctx, o.RetryTimeout, func() (adminapi.TerminateResult, error) { return callee.Controller.TerminateRun(ctx, request) })
}
