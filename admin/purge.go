package admin

import (
	"cmp"
	"context"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

func (c controller) Purge(ctx context.Context, request adminapi.PurgeRequest) (result adminapi.PurgeResult, err error) {
	result.Cursor = *cmp.Or(request.Cursor, new(base.RecordID))
	request.Cursor = &result.Cursor
	result.PurgeReport, err = c.kernel.Purge(ctx, callkernel.PurgeRequest(request))
	return result, err
}
