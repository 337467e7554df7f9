package adminapi

import (
	"context"
	"iter"
	"log/slog"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const redriveRoute = "POST /api/v1/redrive"

// RedriveRequest re-drives at most MaxPageSize failed calls of one caller.
type RedriveRequest struct {
	CallIDs []base.CallID `json:"call_ids"`
	// Force is callkernel.RedriveOptions.Force.
	Force bool `json:"force,omitzero"`
}

// LogValue is that of a CancelRequest, with Force.
func (r RedriveRequest) LogValue() slog.Value {
	return slog.GroupValue(append(CancelRequest{CallIDs: r.CallIDs}.LogValue().Group(), slog.Bool("force", r.Force))...)
}

// RedriveOutcome says what a RedriveRequest did with one call.
type RedriveOutcome string

// The outcomes of a re-drive.
const (
	Redriven        RedriveOutcome = "redriven"
	AlreadyRedriven RedriveOutcome = "already_redriven"
	RedriveRefused  RedriveOutcome = "refused"
	// RedriveDryRun is a call that a dry run selected.
	RedriveDryRun RedriveOutcome = "dry_run"
)

// RedriveResult is the outcome for one call of a RedriveRequest. Reason explains RedriveRefused.
type RedriveResult struct {
	Instance  string         `json:"instance"`
	CallID    base.CallID    `json:"call_id"`
	Method    string         `json:"method"`
	NewCallID base.CallID    `json:"new_call_id,omitzero"`
	Outcome   RedriveOutcome `json:"outcome"`
	Reason    string         `json:"reason,omitzero"`
}

// RedriveCalls implements Controller.
func (c *Client) RedriveCalls(ctx context.Context, request RedriveRequest) ([]RedriveResult, error) {
	return sendRequest[[]RedriveResult](ctx, c, redriveRoute, request)
}

// RedriveCalls splits request into pages. With an error, it returns the results of the earlier ones.
func (t Target) RedriveCalls(ctx context.Context, request RedriveRequest) (results []RedriveResult, _ error) {
	for ids := range slices.Chunk(request.CallIDs, MaxPageSize) {
		pageResults, err := t.Controller.RedriveCalls(ctx, RedriveRequest{CallIDs: ids, Force: request.Force})
		if results = append(results, pageResults...); err != nil {
			return results, err
		}
	}
	return results, nil
}

// ScanRedrives yields the re-drive of call, which t has made, then the re-drive of that, and so on. It ends after an error.
func (t Target) ScanRedrives(ctx context.Context, call Record) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for err := error(nil); err == nil && !call.RedrivenAs.IsZero(); {
			if call, err = t.Inspector.FindRecord(ctx, Lookup{CallID: call.RedrivenAs}); !yield(call, err) {
				return
			}
		}
	}
}
