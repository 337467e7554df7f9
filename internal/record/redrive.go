package record

import "github.com/gulmarfreight/callkernel/internal/base"

// RunRedrive is immutable, and belongs to a run that continues the steps of a failed one.
type RunRedrive struct {
	// Origin is CallOptions.Origin of the call.
	Origin base.CallID
	// ExternalKey is the result of Run.IdempotencyKey. It is zero until the run has inherited the steps.
	ExternalKey base.CallID
	// Redrives is CallOptions.Redrives of the call until then, or zero if it is unknown. It needs Format7.
	Redrives base.CallID
}

// FailedRun is what a callee keeps of a failed run of a long handler, besides its steps.
type FailedRun struct {
	ID base.RecordID
	// ExternalKey was the result of Run.IdempotencyKey.
	ExternalKey base.CallID
	CallID      base.CallID
	Error       *base.Error
	// IsAbortPending says that the abort hook has yet to commit, and IsAborted that it has.
	IsAbortPending, IsAborted bool
	// CancelDisabled says that the run had passed its point of no return. It needs Format7.
	CancelDisabled bool
	// RecordsStarts is that of the run.
	RecordsStarts bool
	// Incarnation is that of the database in which the run began and failed, or 0 if it is unknown. It needs Format7.
	Incarnation base.Incarnation
}

// FailedRunStorage is the part of Storage that holds failed runs. key names the caller and the origin of the run's call.
type FailedRunStorage interface {
	// SaveFailedRun adds or replaces run. Once its abort hook is not pending, it expires together with its steps.
	SaveFailedRun(key string, run FailedRun, now base.WallTime)
	LoadFailedRun(key string) (FailedRun, bool)
	// CopySignals gives the run target the signals of the run source, in order and numbered from 1.
	CopySignals(source, target base.RecordID)
	// SupersedeFailedRun frees the key of a run whose steps a re-drive has inherited. They stay until the run expires, as the record
	// of its children.
	SupersedeFailedRun(id base.RecordID)
}

// FormatFailedRunKey returns the key in FailedRunStorage that the run shares with its re-drives. caller names the peer of its channel.
func (r *RunRecord) FormatFailedRunKey(caller string) string {
	origin := r.CallID
	if r.Redrive != nil {
		origin = r.Redrive.Origin
	}
	return caller + "/" + origin.String()
}

// GetChild returns the call of a ChildStep, or else FailedChild.
func (s *Step) GetChild() base.CallID {
	if s.Kind != ChildStep {
		return s.FailedChild
	}
	id, _ := base.ParseCallID(string(s.Value)) // CallChild has formatted it.
	return id
}

// GetExternalKey returns the key under which the run works in outside systems.
func (r *RunRecord) GetExternalKey() base.CallID {
	if r.Redrive != nil && !r.Redrive.ExternalKey.IsZero() {
		return r.Redrive.ExternalKey
	}
	return r.CallID
}

// IsNeededForRedrive reports whether the closed call is kept for Limits.FailureRetention: it has failed, it is a child of a
// failed run, or it is a compensation that has not taken effect. So is a re-drive to which the resubmission of a key leads, and a
// compensation that a re-drive at another instance looks up.
func (c *CallRecord) IsNeededForRedrive() bool {
	if c.Options != nil && c.Options.IdempotencyKey != "" && (!c.Options.Redrives.IsZero() || c.Options.IsAwaitedByRedrive) {
		return true
	}
	return c.IsFailure() && !c.Method.IsTimer() || c.ParentState == base.StateFailed || c.GetCompensationEntry().Call != 0
}

// MayHaveEffect reports whether an effect of the call, or of a step of its run, stands or may yet commit.
func (c *CallRecord) MayHaveEffect() bool {
	if !c.State.IsFinal() || c.State == base.StateDone {
		return !c.IsCompensated
	}
	mayHaveStarted := c.Attempt > 0 || !c.GetOptions().Origin.IsZero() || c.Error != nil && c.Error.Code == base.CodeResolved
	mayHideStep := !c.RecordsStarts && c.State == base.StateCancelled || MayHideStep(c.RecordsStarts, c.ID, c.Error)
	return mayHaveStarted && (!c.HasNoEffect || mayHideStep)
}

// IsRefusedRedrive reports whether the call is a re-drive that was refused, or terminated before its handler started.
func (c *CallRecord) IsRefusedRedrive() bool {
	return c.Error != nil && !c.GetOptions().Redrives.IsZero() &&
		(c.Error.Code == base.CodeRedriveRefused || c.Error.Code == base.CodeTerminated && c.Attempt == 0)
}

// IsFailure reports whether the call has failed, or its deadline has cancelled work that is still owed: a compensation, or a re-drive
// before its handler started, which leaves the failure that it was to repeat as it was.
func (c *CallRecord) IsFailure() bool {
	hasExpired := c.State == base.StateCancelled && c.Error != nil && c.Error.Code == base.CodeDeadlineExceeded
	return c.State == base.StateFailed || hasExpired && (c.Attempt == 0 && !c.GetOptions().Redrives.IsZero() || !c.GetOptions().Compensates.IsZero())
}

// IsRedrivable reports whether a re-drive by filter selects the call: it has failed, has no re-drive yet, and is not a step of a parent.
// Only its id selects a compensation that its result hook may have replaced.
func (c *CallRecord) IsRedrivable() bool { return c.AwaitsRedrive() && !c.MayBeReplaced() }

// MayBeReplaced reports whether the call AwaitsRedrive, can be a refund, and has a result hook. That may have made up for the failure
// with another call or with a row, and the kernel cannot tell that from a report. A hook is recorded from Format7 on.
func (c *CallRecord) MayBeReplaced() bool {
	return c.Options != nil && (c.Options.IsCompensation || c.Options.FollowsCancel) && (c.RequiresResultHook || c.ResultPending) && c.AwaitsRedrive()
}

// AwaitsRedrive reports whether the call has failed, has no re-drive yet, and is neither a step of a parent nor an expired compensation.
func (c *CallRecord) AwaitsRedrive() bool {
	isExpiredCompensation := c.State == base.StateCancelled && !c.GetOptions().Compensates.IsZero()
	return c.IsFailure() && c.RedrivenAs.IsZero() && !c.Method.IsTimer() && c.IsIndependent() && !isExpiredCompensation && !c.IsPurged
}

// IsIndependent reports whether no re-drive of a parent can repeat the call.
func (c *CallRecord) IsIndependent() bool {
	return c.GetOptions().Parent == 0 || c.Options.Detached && c.ParentState == base.StateDone
}

// GetCompensationKey returns the key in CompensationIndex of the calls that the hooks of the call id have made.
func GetCompensationKey(id base.CallID) int64 {
	return GetCalleeKey(id.String(), base.MethodName{})
}

// GetCompensationEntry returns the entry of the call in CompensationIndex, or zero. It outlasts the result hook, which can continue
// the compensation. Before Format7, the index has no timers and no done calls.
func (c *CallRecord) GetCompensationEntry() Entry {
	isSettled := (c.State == base.StateDone || c.Method.IsTimer() && c.State.IsFinal() || !c.RedrivenAs.IsZero()) && !c.ResultPending
	if c.Options == nil || c.Options.Compensates.IsZero() || isSettled {
		return Entry{}
	}
	return Entry{Key: GetCompensationKey(c.Options.Compensates), Call: c.ID.Counter}
}

// GetErrorKey returns the key of the ErrorStep of operation.
func GetErrorKey(operation StepKey) StepKey {
	return StepKey{Kind: ErrorStep, Name: string(operation.Kind) + ":" + operation.Name}
}
