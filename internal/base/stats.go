package base

import (
	"math/bits"
	"time"
)

// Stats describes a running instance. Totals count from the start of the process.
type Stats struct {
	Instance    string    `json:"instance"`
	Service     string    `json:"service"`
	Path        string    `json:"path"`
	Incarnation string    `json:"incarnation"`
	Position    string    `json:"position"`
	Mode        Mode      `json:"mode"`
	Started     bool      `json:"started"`
	Draining    bool      `json:"draining"`
	OpenedAt    time.Time `json:"opened_at"`
	// OwnedShards lists the shards whose calls the instance runs, as in "0-511,700".
	OwnedShards string `json:"owned_shards,omitempty"`
	// ShardHandoff says why those differ from the shards that the directory assigns, or is empty.
	ShardHandoff string `json:"shard_handoff,omitempty"`
	// FormerOwners lists the instances that still have idempotency keys of those shards.
	FormerOwners []string `json:"former_owners,omitempty"`
	// CollectedBytes is the size of the finished records that GC has deleted.
	CollectedBytes int64 `json:"collected_bytes"`
	// NextTimerAt is when the next timer or delayed call is due, or zero if there is none.
	NextTimerAt time.Time `json:"next_timer_at,omitzero"`
	// PendingTimers counts the timers, and the unsent calls that have a start time or a deadline ahead.
	PendingTimers int `json:"pending_timers"`
	// PendingHooks counts the finished calls and fired timers whose hook has yet to commit.
	PendingHooks int `json:"pending_hooks"`
	// HeldRuns counts the runs that a hold keeps from starting or resuming, apart from those that wait on disk.
	HeldRuns int `json:"held_runs,omitzero"`
	// Pauses lists the stored pauses, oldest first.
	Pauses []Pause `json:"pauses,omitempty"`
	// RateLimits has those of the registered handlers.
	RateLimits []RateLimitStats `json:"rate_limits,omitempty"`
	// Events holds the total of each protocol event, such as "duplicate_refused". It has the same
	// keys on every instance.
	Events  map[string]uint64 `json:"events"`
	Storage StorageStats      `json:"storage"`
	Methods []MethodStats     `json:"methods"`
	Peers   []PeerStats       `json:"peers"`
	// Schedules lists the schedules that the instance declares, by name.
	Schedules []ScheduleStats `json:"schedules,omitempty"`
	Node      NodeStats       `json:"node"`
}

// StorageStats describes an instance's database.
type StorageStats struct {
	DatabaseBytes      int64  `json:"database_bytes"`
	FreeBytes          int64  `json:"free_bytes"`
	WALBytes           int64  `json:"wal_bytes"`
	Syncs              uint64 `json:"syncs"`
	Checkpoints        uint64 `json:"checkpoints"`
	BlockedCheckpoints uint64 `json:"blocked_checkpoints"`
}

// MethodStats describes one method or timer, as caller (calls) and as callee (runs).
type MethodStats struct {
	Method string `json:"method"`

	CallsStarted  uint64      `json:"calls_started"`
	CallsFinished FinalCounts `json:"calls_finished"`
	// BacklogCalls wait on disk for a reachable instance or for credit.
	BacklogCalls int `json:"backlog_calls"`
	// BoundCalls are assigned to an instance and have no result yet.
	BoundCalls   int `json:"bound_calls"`
	InDoubtCalls int `json:"in_doubt_calls"`
	// CallDuration runs from a call's creation to its final state.
	CallDuration Histogram `json:"call_duration"`

	RunsFinished FinalCounts `json:"runs_finished"`
	OpenRuns     int         `json:"open_runs"`
	// IsPaused says that a pause keeps this instance from starting the handler.
	IsPaused bool `json:"paused,omitzero"`
	// RateLimit is the name of the handler's element of Stats.RateLimits, or empty.
	RateLimit string `json:"rate_limit,omitempty"`
	// ActiveAttempts hold a concurrency slot.
	ActiveAttempts int `json:"active_attempts"`
	// FailingHooks have failed at least once and have not committed.
	FailingHooks int `json:"failing_hooks"`
	// RetryingRuns have failed three or more times in a row. OpenRuns includes them.
	RetryingRuns int `json:"retrying_runs"`
	// SuspendedRuns keep failing without a retry limit, or do not fit the deployed code. OpenRuns includes them.
	// At a caller, it also counts the child calls that callees have rejected for longer than RejectionTimeout.
	SuspendedRuns int `json:"suspended_runs"`
	// SuspendedHooks have a payload that does not fit the deployed code. FailingHooks includes them.
	SuspendedHooks int `json:"suspended_hooks"`
	// FailingCompensations are the open calls of compensations whose latest attempt has failed. Only their caller counts them.
	FailingCompensations int `json:"failing_compensations"`
}

// FinalCounts holds a total per final state.
type FinalCounts struct {
	Done      uint64 `json:"done"`
	Failed    uint64 `json:"failed"`
	Cancelled uint64 `json:"cancelled"`
}

// PeerStats describes the link to another instance.
type PeerStats struct {
	Instance    string `json:"instance"`
	Incarnation string `json:"incarnation,omitempty"`
	Connected   bool   `json:"connected"`
	Witness     bool   `json:"witness"`
	Draining    bool   `json:"draining"`
	Retired     bool   `json:"retired"`
	// IsSuccessor says that Incarnation is not retired, and has replaced one that is.
	IsSuccessor bool `json:"is_successor,omitempty"`
	// LastError says why the last connection or dial failed. It is empty while connected.
	LastError  string        `json:"last_error,omitempty"`
	RoundTrip  time.Duration `json:"round_trip_ns"`
	BoundCalls int           `json:"bound_calls"`
	// BacklogCalls can go to no other instance.
	BacklogCalls int `json:"backlog_calls"`
	// OpenRuns includes finished runs whose result the peer has not acknowledged.
	OpenRuns int `json:"open_runs"`
	// CreditCalls and CreditCallsUsed are sums over the methods called on this connection.
	CreditCalls     int `json:"credit_calls"`
	CreditCallsUsed int `json:"credit_calls_used"`
}

// IsUnreachable reports whether calls or runs wait for a peer that has no connection. An idle peer
// needs none.
func (p PeerStats) IsUnreachable() bool {
	return !p.Connected && p.LastError != "" && p.BoundCalls+p.BacklogCalls+p.OpenRuns > 0
}

const firstBucketBound = 250 * time.Microsecond

// Histogram counts durations in buckets whose bounds double. The last bucket has no bound.
type Histogram struct {
	Counts [25]uint64 `json:"counts"`
	// SumSeconds is the sum of all durations.
	SumSeconds float64 `json:"sum_seconds"`
}

// UpperBound returns the exclusive upper bound of Counts[index].
func (*Histogram) UpperBound(index int) time.Duration { return firstBucketBound << index }

// RecordDuration adds duration to histogram.
func RecordDuration(histogram *Histogram, duration time.Duration) {
	duration = max(duration, 0)
	histogram.Counts[min(bits.Len64(uint64(duration/firstBucketBound)), len(histogram.Counts)-1)]++
	histogram.SumSeconds += duration.Seconds()
}

// RunActivity is what the handler of an open run does now.
type RunActivity struct {
	// Step is the name of the Do step that is running since StepStartedAt, or is empty.
	Step          string
	StepStartedAt time.Time
	// Signals are the names of the signals for which the handler waits.
	Signals []string
	// Calls are those for which the handler waits, other than as its children.
	Calls []CallID
	// IsHeld says that a hold keeps the handler from starting or resuming, and IsPaused that a pause does.
	IsHeld, IsPaused bool
	// RateLimit is set while the run is queued for a permit.
	RateLimit *RateLimitStats
}
