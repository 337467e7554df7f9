package record

import "github.com/gulmarfreight/callkernel/internal/base"

// CountProblems adds the call to the counts of failing and suspended work in stats.
func (c *CallRecord) CountProblems(stats *base.MethodStats) {
	switch {
	case c.HasPendingHook():
		c.Hook.countFailingHook(stats)
	case c.GetOptions().IsCompensation && c.Error != nil && c.State < base.StateInDoubt:
		stats.FailingCompensations++
	}
}

// minRetryingFailures keeps a single transient error from being reported.
const minRetryingFailures = 3

// IsRetrying reports whether the handler of an open run keeps failing without progress.
func (r *RunRecord) IsRetrying() bool {
	return !r.State.IsFinal() && !r.IsSuspended() && r.Execution.Failures >= minRetryingFailures
}

// IsSuspended reports whether an open run does not fit the deployed code, or keeps failing or crashing its process without a retry limit.
func (r *RunRecord) IsSuspended() bool {
	lastError := r.Execution.LastError
	return !r.State.IsFinal() && (r.Execution.Suspended || lastError != nil && lastError.Code == base.CodeProcessCrashed)
}

// CountProblems adds the run to the counts of failing and suspended work in stats.
func (r *RunRecord) CountProblems(stats *base.MethodStats) {
	if r.State.IsFinal() {
		r.Execution.countFailingHook(stats)
		return
	}
	if r.IsSuspended() {
		stats.SuspendedRuns++
	}
	if r.IsRetrying() {
		stats.RetryingRuns++
	}
}

func (e *Execution) countFailingHook(stats *base.MethodStats) {
	if e.LastError != nil {
		stats.FailingHooks++
	}
	if e.Suspended {
		stats.SuspendedHooks++
	}
}
