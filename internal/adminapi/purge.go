package adminapi

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	purgeRoute     = "POST /api/v1/purge"
	pagePurgeRoute = "POST /api/v1/calls/purge"
)

// MaxPurgeCalls is a number of CallIDs or Calls that fits a request.
const MaxPurgeCalls = 4096

// PurgeRequest is always limited by its Cursor, which is 0 if it is nil.
type PurgeRequest base.PurgeRequest

// LogValue omits the values of the labels, which can be the data to erase.
func (r PurgeRequest) LogValue() slog.Value {
	return slog.GroupValue(slog.Any("label_names", slices.Sorted(maps.Keys(r.Labels))),
		slog.Int("call_count", len(r.CallIDs)+len(r.SubmittedCallIDs)+len(r.Calls)), slog.Bool("dry_run", r.DryRun))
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

// PurgeTotals is the result of a purge through all services, or of its dry run.
type PurgeTotals struct {
	CallCount       int `json:"call_count"`
	RunCount        int `json:"run_count"`
	RedrivableCount int `json:"redrivable_count"`
	OpenCount       int `json:"open_count"`
	// Problem says why the purge is incomplete or has found nothing, apart from Failures.
	Problem  string    `json:"problem,omitzero"`
	Failures []Failure `json:"failures"`
}

func (s Server) servePagePurge(request *http.Request, operator string) (any, error) {
	var body PurgeRequest
	if err := s.decodeBody(request, &body); err != nil {
		return nil, err
	}
	if s.PurgeCalls == nil {
		return nil, base.Errorf(base.CodeInvalidArgument, "a purge follows calls through all services, and this page reaches only one node; "+
			`run "callkernel ui" or "callkernel purge" with --directory`)
	}
	if err := (*base.PurgeRequest)(&body).Validate(); err != nil {
		return nil, err
	}
	// A browser that leaves must not stop the purge between a call and its run.
	totals, err := s.PurgeCalls(context.WithoutCancel(request.Context()), s.GetDeployment().Instances, body)
	s.Logger.Info("operator request", "operator", operator, "path", request.URL.Path, "request", body, "error", err)
	return totals, err
}
