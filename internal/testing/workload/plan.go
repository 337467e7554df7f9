// Package workload is the test application of the simulator, the testbed and the benchmarks. It
// drives a kernel through the public API only, writes a row for everything that it commits, and
// records what it observes for package checker.
//
// It is deterministic, and blocks only in kernel methods and in its [Runtime].
package workload

import "time"

// Method selects one of the methods that every service has.
type Method uint8

// The methods.
const (
	// MethodShort has a HandleTx handler.
	MethodShort Method = iota
	// MethodLong has a Handle handler and an OnAbort hook.
	MethodLong
	// MethodTimed is MethodLong with Config.AttemptTimeout.
	MethodTimed
	// MethodForbidden allows no caller, so its calls fail.
	MethodForbidden
	methodCount
)

// Failure is a way in which an attempt fails.
type Failure uint8

// The failures. All but FailureExit and FailureTimeout happen after the handler wrote its effect,
// which the kernel has to discard.
const (
	FailureNone Failure = iota
	FailurePermanent
	FailureTransient
	FailurePanic
	// FailureAbort makes SQLite roll back the whole group commit.
	FailureAbort
	// FailureExit ends the process.
	FailureExit
	// FailureTimeout makes an attempt of MethodTimed exceed its timeout and then try to commit.
	FailureTimeout
)

// Behavior tells the handler and the hooks of a call what to do. It is part of the request.
type Behavior struct {
	// ResponseBytes is the approximate size of the encoded response.
	ResponseBytes int     `json:"response_bytes,omitzero"`
	Failure       Failure `json:"failure,omitzero"`
	// FailedAttempts is the number of initial attempts that fail. 0 means all of them.
	FailedAttempts int `json:"failed_attempts,omitzero"`
	// HookFailures is the number of errors that each hook returns, per process, before it succeeds.
	HookFailures int `json:"hook_failures,omitzero"`

	// The remaining fields apply to long handlers, in this order.

	Steps          int  `json:"steps,omitzero"`
	DisablesCancel bool `json:"disables_cancel,omitzero"`
	// Children run in parallel. The handler waits for those that are not detached.
	Children []Call `json:"children,omitzero"`
	// Sleep is the duration of a durable Run.Sleep.
	Sleep time.Duration `json:"sleep,omitzero"`
	// Duration is the time that each attempt works, divided evenly by ProgressReports reports.
	Duration        time.Duration `json:"duration,omitzero"`
	ProgressReports int           `json:"progress_reports,omitzero"`
	// IgnoresContext makes the handler finish its work and try to commit after a cancel.
	IgnoresContext bool `json:"ignores_context,omitzero"`
}

// Call describes a call or a child call.
type Call struct {
	Service     string `json:"service"`
	Method      Method `json:"method,omitzero"`
	RoutingKey  string `json:"routing_key,omitzero"`
	OrderingKey string `json:"ordering_key,omitzero"`
	// RequestBytes is the approximate size of the encoded request.
	RequestBytes int           `json:"request_bytes,omitzero"`
	Delay        time.Duration `json:"delay,omitzero"`
	// Timeout sets a deadline.
	Timeout       time.Duration `json:"timeout,omitzero"`
	SendsMetadata bool          `json:"sends_metadata,omitzero"`
	// Detached applies to a child.
	Detached bool     `json:"detached,omitzero"`
	Behavior Behavior `json:"behavior,omitzero"`
}

// Observation says how the client follows a call.
type Observation uint8

// The observations.
const (
	// ObserveResult waits for the result.
	ObserveResult Observation = iota
	// ObserveRevisions watches every status revision and then reads the result.
	ObserveRevisions
	// ObserveNothing returns after the commit. Only the OnResult hook records the final state.
	ObserveNothing
)

// CancelTiming says when the client cancels a call.
type CancelTiming uint8

// The cancel timings.
const (
	CancelNever CancelTiming = iota
	CancelInTransaction
	CancelAfterDelay
	CancelAfterFinish
)

// Cancel describes the cancel requests of a plan.
type Cancel struct {
	Timing CancelTiming
	// Delay runs from the call's commit, for CancelAfterDelay.
	Delay time.Duration
	// Repeats is the number of further requests, each in its own transaction.
	Repeats int
}

// Timer describes a durable timer that is set in a plan's transaction.
type Timer struct {
	// Delay is 0 for no timer.
	Delay time.Duration
	// CancelDelay, unless 0, is when the client tries to cancel the timer.
	CancelDelay time.Duration
}

// Plan is everything that a client does for one arrival.
type Plan struct {
	Call
	// Token is not 0 and unique among all plans of all instances and processes of a run.
	Token uint64
	// ScheduledAt is the planned start. Default: now.
	ScheduledAt time.Time
	// Stream identifies the sequence of arrivals that the plan belongs to, for [App.ReadCommittedArrivals].
	Stream uint64
	// Copies is the number of further, equal calls. All are made in one transaction, and cancelled
	// in one.
	Copies int
	// Rollbacks is the number of times that the transaction is rolled back before it commits.
	Rollbacks int
	// Resubmissions is the number of times that the committed call is submitted again with the same
	// idempotency key.
	Resubmissions int
	Observation   Observation
	Cancel        Cancel
	Timer         Timer
	// FollowsUp makes a short call with WithSameInstanceAs once the call is done.
	FollowsUp bool
}
