package adminapi

import (
	"context"
	"log/slog"
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const purgeRoute = "POST /api/v1/purge"

// MaxPurgeCalls is a number of CallIDs or Calls that fits a request.
const MaxPurgeCalls = 4096

// PurgeRequest is always limited by its Cursor, which is 0 if it is nil.
type PurgeRequest base.PurgeRequest

// LogValue omits the values of the labels, which can be the data to erase.
func (r PurgeRequest) LogValue() slog.Value {
	return slog.GroupValue(slog.Any("label_names", slices.Sorted(maps.Keys(r.Labels))), slog.Int("call_count", len(r.CallIDs)+len(r.Calls)),
		slog.Bool("dry_run", r.DryRun))
}

// PurgeResult has the Cursor of the next request, or 0 at the end.
type PurgeResult struct {
	base.PurgeReport
	Cursor base.RecordID `json:"cursor"`
}

// Purge implements Controller.
func (c *Client) Purge(ctx context.Context, request PurgeRequest) (PurgeResult, error) {
	return sendRequest[PurgeResult](ctx, c, purgeRoute, request)
}
