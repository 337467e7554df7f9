package admin

import (
	"context"
	"errors"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

func (c controller) Pause(ctx context.Context, request adminapi.PauseRequest) (callkernel.Pause, error) {
	return c.kernel.Pause(ctx, callkernel.PauseRequest(request))
}

func (c controller) Resume(ctx context.Context, request adminapi.ResumeRequest) (adminapi.ResumeResult, error) {
	wasPaused, err := c.kernel.Resume(ctx, request.Method)
	if err != nil {
		return adminapi.ResumeResult{}, err
	}
	stats, err := c.kernel.GetStats(ctx)
	return adminapi.ResumeResult{WasPaused: wasPaused, RemainingPauses: stats.Pauses}, err
}

func (c controller) TerminateRun(ctx context.Context, request adminapi.TerminateRequest) (adminapi.TerminateResult, error) {
	err := c.kernel.TerminateRun(ctx, callkernel.TerminateRequest(request))
	if err == nil {
		return adminapi.TerminateResult{Outcome: adminapi.Terminated, State: base.StateFailed}, nil
	}
	if errors.Is(err, callkernel.ErrCallFinished) || errors.Is(err, callkernel.ErrUnknownCall) {
		run, findErr := c.inspector.FindRecord(ctx, adminapi.Lookup{CallID: request.CallID, Run: true, RunID: request.RunID})
		if findErr == nil && run.State.IsFinal() && !run.Inconclusive {
			return adminapi.NewTerminateResult(&run), nil
		}
	}
	return adminapi.TerminateResult{}, err
}
