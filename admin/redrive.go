package admin

import (
	"context"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

func (c controller) RedriveCalls(ctx context.Context, request adminapi.RedriveRequest) ([]adminapi.RedriveResult, error) {
	if len(request.CallIDs) > adminapi.MaxPageSize {
		return nil, base.Errorf(base.CodeInvalidArgument, "call_ids has %d ids; the limit is %d", len(request.CallIDs), adminapi.MaxPageSize)
	}
	redriven, err := c.kernel.RedriveCalls(ctx, request.CallIDs, callkernel.RedriveOptions{Force: request.Force})
	results := make([]adminapi.RedriveResult, len(redriven))
	for index, call := range redriven {
		result := adminapi.RedriveResult{
			Instance: c.kernel.Config().Instance, CallID: call.CallID, Method: call.Method, NewCallID: call.NewCallID, Outcome: adminapi.AlreadyRedriven,
		}
		if call.Err != nil {
			result.Outcome, result.Reason = adminapi.RedriveRefused, call.Err.Error()
		} else if call.IsNew {
			result.Outcome = adminapi.Redriven
		}
		results[index] = result
	}
	return results, err
}
