package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Call is what a history says about one call, for latency reports.
type Call struct {
	ID base.CallID
	// Callee is empty if the call was not seen bound.
	Caller, Callee string
	// State is 0 for a refused call, and not final for an unfinished one.
	State base.State
	// IsDelayedByPlan says that the call has FlagDelayed, so its latency is not all overhead.
	IsDelayedByPlan bool
	// FinishedAt is when the client saw the final state, or else when the OnResult hook ran.
	ScheduledAt, FinishedAt base.WallTime
	// CommittedAt is when the client learned of the commit, or else when its transaction ran.
	CommittedAt base.WallTime
	// HookRanAt is when the OnResult hook ran, or 0.
	HookRanAt base.WallTime
	// AttemptsStartedAt is known for a long handler whose callee's observations are in the history.
	AttemptsStartedAt []base.WallTime
	// HandlerDuration is known only for a done call.
	HandlerDuration time.Duration
	// CancelledAt is when the first cancel request was made, or 0.
	CancelledAt base.WallTime
}

// Counts holds the totals of a history. Calls include child calls.
type Counts struct {
	Offered    int64 `json:"calls_offered"`
	Committed  int64 `json:"calls_committed"`
	Done       int64 `json:"calls_done"`
	Failed     int64 `json:"calls_failed"`
	Cancelled  int64 `json:"calls_cancelled"`
	Refused    int64 `json:"calls_refused"`
	RolledBack int64 `json:"calls_rolled_back"`
	// Unfinished calls are committed and have no final state. They include calls still in doubt.
	Unfinished int64 `json:"calls_unfinished"`
	// PendingHooks had yet to commit when the run stopped, according to Options.Pending.
	PendingHooks int64 `json:"hooks_pending"`
	// LinksNotCompared counts the pairs of hosts whose differences can be due to unfinished calls.
	LinksNotCompared int64 `json:"host_pairs_not_compared"`
	// InDoubt calls were seen in doubt at some time.
	InDoubt int64 `json:"calls_in_doubt"`
	// LostCalls and LostEffects were lost with the caller's and the callee's disk.
	LostCalls   int64 `json:"calls_lost_with_disk"`
	LostEffects int64 `json:"effects_lost_with_disk"`
	// LostCommits were confirmed to a client or a peer, and are neither in the rows nor explained by a Loss.
	LostCommits int64 `json:"commits_lost_without_cause"`
	// WithinLimit counts the calls that break a rule after a Loss that is Undetected.
	WithinLimit int64 `json:"calls_within_limit"`
	// DuplicatesWithinLimit counts those of them that have two surviving effects.
	DuplicatesWithinLimit int64 `json:"duplicates_within_limit"`
	// RepeatedChildrenWithinLimit counts those that are child calls made again under another id.
	RepeatedChildrenWithinLimit int64 `json:"repeated_children_within_limit"`

	Cancels                int64 `json:"cancels_committed"`
	CancelsStopped         int64 `json:"cancels_stopped"`
	CancelsAlreadyFinished int64 `json:"cancels_already_finished"`
	Timers                 int64 `json:"timers_set"`
}

func (e *evaluator) countCall(commit, final *Event) {
	e.summary.Offered++
	e.summary.Committed++
	e.countCheck(G1, true)
	call := Call{
		ID: e.subject.id, Caller: commit.Instance, Callee: final.Peer, State: final.State,
		IsDelayedByPlan: commit.HasFlag(FlagDelayed), ScheduledAt: cmp.Or(commit.ScheduledAt, commit.Time),
		FinishedAt: final.Time, HandlerDuration: time.Duration(final.HandlerNanoseconds),
	}
	if saved := e.findEvent(KindCommitted, KindCallRow); saved != nil {
		call.CommittedAt = saved.Time
	}
	if hook := e.findEvent(KindResultRow); hook != nil {
		call.HookRanAt = hook.Time
	}
	for _, attempt := range e.byKind[KindAttemptStarted] {
		call.AttemptsStartedAt = append(call.AttemptsStartedAt, attempt.Time)
	}
	if request := e.findEvent(KindCancelRow); request != nil {
		call.CancelledAt = request.Time
	}
	if slices.ContainsFunc(e.byKind[KindStatus], func(status *Event) bool { return status.State == base.StateInDoubt }) {
		e.summary.InDoubt++
	}
	switch {
	case e.isCallLost(commit):
		e.summary.LostCalls++
		return
	case final.State == base.StateDone:
		e.summary.Done++
	case final.State == base.StateFailed:
		e.summary.Failed++
	case final.State == base.StateCancelled:
		e.summary.Cancelled++
	default:
		call.State = base.StatePending
		e.countUnfinished()
	}
	if e.options.VisitCall != nil {
		e.options.VisitCall(call)
	}
}

// countDiscard counts a rolled-back or refused call.
func (e *evaluator) countDiscard(discard *Event) {
	if discard.Kind == KindRolledBack {
		e.summary.RolledBack++
		return
	}
	e.summary.Offered++
	e.summary.Refused++
	e.countCheck(G5, true)
	if discard.Code == "" {
		e.reportViolation(G5, "the call was refused without a code")
	}
	if e.options.VisitCall != nil {
		e.options.VisitCall(Call{Caller: discard.Instance, ScheduledAt: discard.ScheduledAt, FinishedAt: discard.Time})
	}
}
