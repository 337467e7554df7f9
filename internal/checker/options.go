package checker

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Options describes the run that produced a history. The zero value is the strictest: a drained
// run on one machine that lost no disk.
type Options struct {
	// IsLocal reports whether the history includes the events of instance. Outcomes of calls with
	// any other instance are compared when summaries are merged. Default: every instance is local.
	IsLocal func(instance string) bool
	// InProgress says that the run has not drained, so hooks and timers may still be pending.
	InProgress bool
	// PartialRunStates says that some runs have no KindRunEnded event. Like Losses, it cannot be combined with
	// IsLocal.
	PartialRunStates bool
	// SteppedClocks lists the instances whose wall clock was stepped.
	SteppedClocks []string
	Losses        []Loss
	// VisitCall, if set, receives each committed or refused call, in no particular order.
	VisitCall func(Call)
}

// Loss says that an instance's database was replaced by an old copy or an empty one.
type Loss struct {
	Instance string `json:"instance"`
	// From is when the copy was started, or 0 for an empty database.
	From base.WallTime `json:"from"`
	// FencedAt is when the instance last ran on the wrong database, or 0 if that is To. A call that is made
	// later can be in doubt, but no other rule is relaxed for it.
	FencedAt base.WallTime `json:"fenced_at"`
	// To is when the instance and its peers had been recovered.
	To base.WallTime `json:"to"`
	// Undetected says that the instance became active on the old copy because it reached no peer
	// that had seen the lost commits. This is the documented limit of G8, so violations of calls
	// that the loss affects count as Counts.WithinLimit.
	Undetected bool `json:"undetected"`
	// Confirmed says that every peer had to confirm the old copy. The limit then covers no call with
	// two surviving effects.
	Confirmed bool `json:"confirmed"`
	// PeersWithoutEvidence lost their own disk before they confirmed the copy, in a way that it cannot
	// notice. A call between the two can then run again and repeat its children.
	PeersWithoutEvidence []string `json:"peers_without_evidence,omitzero"`
}

// Call is what a history says about one call, for latency reports.
type Call struct {
	ID base.CallID
	// Callee is empty if the call was not seen bound.
	Caller, Callee string
	// State is 0 for a refused call, and not final for an unfinished one.
	State   base.State
	IsChild bool
	// IsDelayedByPlan says that the call has FlagDelayed, so its latency is not all overhead.
	IsDelayedByPlan bool
	// FinishedAt is when the client saw the final state, or else when the OnResult hook ran.
	ScheduledAt, FinishedAt base.WallTime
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
	// InDoubt calls were seen in doubt at some time.
	InDoubt int64 `json:"calls_in_doubt"`
	// LostCalls and LostEffects were lost with the caller's and the callee's disk.
	LostCalls   int64 `json:"calls_lost_with_disk"`
	LostEffects int64 `json:"effects_lost_with_disk"`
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
