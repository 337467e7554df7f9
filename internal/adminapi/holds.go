package adminapi

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	holdRoute    = "POST /api/v1/holds/add"
	releaseRoute = "POST /api/v1/holds/release"
)

// HoldRequest holds runs at their callee.
type HoldRequest base.HoldRequest

// LogValue omits the calls, so that a bulk cancel does not flood the log.
func (r HoldRequest) LogValue() slog.Value {
	return slog.GroupValue(slog.String("name", base.ShortenText(r.Name, base.MaxNameBytes)), slog.Int("call_count", len(r.Calls)),
		slog.Duration("duration", r.Duration), slog.Bool("interrupts", r.Interrupts))
}

// ReleaseRequest ends the holds that have one of Names, or all holds if that is empty.
type ReleaseRequest struct {
	Names []string `json:"names,omitzero"`
}

// ReleaseResult has the number of released runs, apart from those that wait on disk.
type ReleaseResult struct {
	RunCount int `json:"run_count"`
}

func describeHolds(runCount int) string {
	if runCount == 0 {
		return ""
	}
	return fmt.Sprintf(`held runs: %d; if the "callkernel cancel" that holds them has ended, repeat it, or run "callkernel cancel --release-holds"`,
		runCount)
}

// HoldRuns implements Controller.
func (c *Client) HoldRuns(ctx context.Context, request HoldRequest) (base.HoldReport, error) {
	return sendRequest[base.HoldReport](ctx, c, holdRoute, request)
}

// ReleaseHolds implements Controller.
func (c *Client) ReleaseHolds(ctx context.Context, request ReleaseRequest) (ReleaseResult, error) {
	return sendRequest[ReleaseResult](ctx, c, releaseRoute, request)
}
