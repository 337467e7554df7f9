package admin

import (
	"context"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
)

func (c controller) HoldRuns(ctx context.Context, request adminapi.HoldRequest) (callkernel.HoldReport, error) {
	return c.kernel.HoldRuns(ctx, callkernel.HoldRequest(request))
}

func (c controller) ReleaseHolds(ctx context.Context, request adminapi.ReleaseRequest) (adminapi.ReleaseResult, error) {
	runCount, err := c.kernel.ReleaseHolds(ctx, request.Names...)
	return adminapi.ReleaseResult{RunCount: runCount}, err
}
