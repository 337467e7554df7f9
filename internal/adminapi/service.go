// Package adminapi is the operator's interface to instances: its types, its HTTP server and client,
// the status page, and the queries that span a fleet. An instance serves it for a fleet of one, and
// the callkernel command for a whole directory.
package adminapi

import (
	"context"
	"log/slog"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// CodeUnreachable is the code of a request that got no answer from the admin API.
const CodeUnreachable base.Code = "unreachable"

// MaxPageSize bounds the records of one Page and the ids of one CancelRequest.
const MaxPageSize = 500

// Inspector reads one instance, running or stopped.
type Inspector interface {
	GetSummary(ctx context.Context) (Summary, error)
	GetStats(ctx context.Context) (base.Stats, error)
	ListRecords(ctx context.Context, filter Filter) (Page, error)
	// FindRecord fails with CodeUnknownCall or CodeExpired if there is no record.
	FindRecord(ctx context.Context, lookup Lookup) (Record, error)
}

// Controller changes one running instance.
type Controller interface {
	DataController

	CancelCalls(ctx context.Context, request CancelRequest) ([]CancelResult, error)
	HoldRuns(ctx context.Context, request HoldRequest) (base.HoldReport, error)
	ReleaseHolds(ctx context.Context, request ReleaseRequest) (ReleaseResult, error)
	Pause(ctx context.Context, request PauseRequest) (base.Pause, error)
	Resume(ctx context.Context, request ResumeRequest) (ResumeResult, error)
	TerminateRun(ctx context.Context, request TerminateRequest) (TerminateResult, error)
	Purge(ctx context.Context, request PurgeRequest) (PurgeResult, error)
	RedriveCalls(ctx context.Context, request RedriveRequest) ([]RedriveResult, error)
	Drain(ctx context.Context, request DrainRequest) (DrainResult, error)
	RetryHooks(ctx context.Context, _ struct{}) (RetryResult, error)
	RetirePeer(ctx context.Context, request RetireRequest) (RetireResult, error)
	ResolveCall(ctx context.Context, request ResolveRequest) (Record, error)
}

// CancelRequest cancels calls of one caller in one transaction.
type CancelRequest struct {
	CallIDs []base.CallID `json:"call_ids"`
	// Wait bounds the wait for the outcomes after the commit.
	Wait time.Duration `json:"wait_ns,omitzero"`
}

// LogValue names only the first calls, so that a bulk cancel does not flood the log.
func (r CancelRequest) LogValue() slog.Value {
	const maxLoggedIDs = 3
	return slog.GroupValue(slog.Int("call_count", len(r.CallIDs)), slog.Any("first_call_ids", r.CallIDs[:min(len(r.CallIDs), maxLoggedIDs)]))
}

// CancelOutcome is what is known of a cancel.
type CancelOutcome string

// The outcomes of a cancel.
const (
	CancelStopped         CancelOutcome = "stopped"
	CancelAlreadyFinished CancelOutcome = "already_finished"
	// CancelRequested is a committed request on which the callee has not decided yet.
	CancelRequested CancelOutcome = "requested"
	// CancelDryRun is a call that a dry run selected.
	CancelDryRun CancelOutcome = "dry_run"
)

// CancelResult is the outcome for one call of a CancelRequest.
type CancelResult struct {
	Instance string      `json:"instance"`
	CallID   base.CallID `json:"call_id"`
	Method   string      `json:"method"`
	// Redrive is the latest re-drive of the call, if it has one. State and Outcome then refer to that.
	Redrive base.CallID   `json:"redrive,omitzero"`
	State   base.State    `json:"state"`
	Outcome CancelOutcome `json:"outcome"`
	// Unconfirmed says that the application may already have the outcome of the call, although State is pending.
	Unconfirmed bool `json:"unconfirmed,omitzero"`
}

// DrainRequest starts a drain, or ends it with Undo.
type DrainRequest struct {
	Undo bool `json:"undo,omitzero"`
	// AbandonFailed lets the drain complete although the instance has failed calls that can be re-driven.
	AbandonFailed bool `json:"abandon_failed,omitzero"`
	// AbandonKeys lets the instance drain although it has idempotency keys that have not expired.
	AbandonKeys bool `json:"abandon_keys,omitzero"`
	// AbandonService drains an instance that its service cannot do without. It implies AbandonFailed and AbandonKeys.
	AbandonService bool `json:"abandon_service,omitzero"`
}

// DrainResult is the progress of a drain.
type DrainResult struct {
	Draining bool `json:"draining"`
	Drained  bool `json:"drained"`
	// Remaining says what keeps a draining instance from being drained.
	Remaining string `json:"remaining,omitzero"`
	// HasFailedCalls says that only failed calls remain, which no wait ends.
	HasFailedCalls bool `json:"has_failed_calls,omitzero"`
	// HasKeys says that the request was refused because of idempotency keys that have not expired.
	HasKeys bool `json:"has_keys,omitzero"`
	// Lock is the result of Kernel.RemoveInstance after a complete drain.
	Lock string `json:"lock,omitzero"`
}

// RetryResult has the number of failing hooks that were scheduled again.
type RetryResult struct {
	HookCount int `json:"hook_count"`
}

// RetireRequest declares the database of Peer lost.
type RetireRequest struct {
	Peer string `json:"peer"`
	// Incarnations are those by which other instances know Peer.
	Incarnations []string `json:"incarnations,omitempty"`
}

// RetireResult lists the calls that became in doubt.
type RetireResult struct {
	InDoubt []base.CallID `json:"in_doubt"`
}

// ResolveRequest gives a call that is in doubt its final state.
type ResolveRequest struct {
	CallID   base.CallID `json:"call_id"`
	State    base.State  `json:"state"`
	Response []byte      `json:"response,omitzero"`
	Reason   string      `json:"reason,omitzero"`
	Force    bool        `json:"force,omitzero"`
}

// LogValue keeps the response payload out of the log.
func (r ResolveRequest) LogValue() slog.Value {
	reason := base.ShortenText(r.Reason, base.MaxTextBytes)
	return slog.GroupValue(slog.Any("call_id", r.CallID), slog.Any("state", r.State), slog.String("reason", reason), slog.Bool("force", r.Force))
}
