package record

import (
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A Do may have taken effect from its start, until its function returns a permanent error or the abort hook undoes it. A long handler
// without steps counts as one Do, and a missing record counts as an effect (journal/started-steps.md).

// The keys of UnnamedWorkStep.
var (
	// OutsideCallKey says that the handler has made a call outside steps. Its step has no Sequence.
	OutsideCallKey = StepKey{Kind: UnnamedWorkStep, Name: "call"}
	// HandlerWorkKey says that a handler without steps has started, and has not returned a permanent error. Its step has no Sequence.
	HandlerWorkKey = StepKey{Kind: UnnamedWorkStep, Name: "handler"}
	// UnrecordedStepKey represents the Do in which a run without RecordsStarts may have been interrupted.
	UnrecordedStepKey = StepKey{Kind: UnnamedWorkStep, Name: "step"}
)

// GetStartedKey returns the key of the StartedStep of the Do name.
func GetStartedKey(name string) StepKey { return StepKey{Kind: StartedStep, Name: name} }

// HasOutsideWork reports whether s represents work that only the abort hook can undo.
func (s *Step) HasOutsideWork() bool {
	return s.Kind == ValueStep || s.Kind == StartedStep || s.Kind == UnnamedWorkStep
}

// MayHaveEffect reports whether an effect of s stands, or may stand. A run may have had an effect if and only if one of its steps
// may. isAborted says that the abort hook has undone the run, and childMayHaveEffect must be true for a child that is not stored.
func (s *Step) MayHaveEffect(isAborted bool, childMayHaveEffect func(base.CallID) bool) bool {
	if id := s.GetChild(); !id.IsZero() {
		return childMayHaveEffect(id)
	}
	return s.HasOutsideWork() && !isAborted
}

// MayHideStep reports whether the run of the call id, which has ended with runErr, may have been in a Do of which it has no record.
// recordsStarts is RunRecord.RecordsStarts. A handler that returns the cancel or the termination of another call is in no Do.
func MayHideStep(recordsStarts bool, id base.CallID, runErr *base.Error) bool {
	if recordsStarts || runErr == nil {
		return false
	}
	switch runErr.Code {
	case base.CodeCancelled, base.CodeDeadlineExceeded:
		return runErr.Message == "" // Only a caller adds one.
	case base.CodeTerminated:
		return strings.HasPrefix(runErr.Message, "call "+id.String()+" ")
	default:
		return IsAttemptLimitError(runErr)
	}
}

// IsAttemptLimitError reports whether err is one with which RetryPolicy.MaxAttempts can end a run during a Do.
func IsAttemptLimitError(err *base.Error) bool {
	return err != nil && (err.Code == base.CodeAttemptTimeout || err.Code == base.CodeProcessCrashed)
}

// MayHaveEffect reports whether the run has failed or was cancelled, and one of its steps could have had an effect at that time.
func (r *RunRecord) MayHaveEffect() bool {
	mayHaveStarted := r.Attempt > 0 || r.Redrive != nil
	return r.State.IsFinal() && r.State != base.StateDone && mayHaveStarted && (!r.HasNoEffect || MayHideStep(r.RecordsStarts, r.CallID, r.Error))
}
