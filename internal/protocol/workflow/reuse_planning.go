package workflow

import (
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// Calls is what the planning of a re-drive asks about the children and compensations of the failed run.
type Calls interface {
	ReadCall(id base.CallID) (record.CallRecord, error)
	// FindCompensation returns an unsettled call or timer of this instance that compensates the call undoneID, or zero.
	FindCompensation(undoneID base.CallID) (base.CallID, base.State)
	// FindSubmittedCompensation is FindCompensation for the calls ids of other instances. The state is 0 if no instance has the call.
	FindSubmittedCompensation(undoneID base.CallID, ids []base.CallID) (base.CallID, base.State)
	// LacksFailedSteps reports whether the callee of child keeps no steps of failed runs.
	LacksFailedSteps(child *record.CallRecord) bool
	// QueryEffect returns what the callee of the failed or cancelled child has reported, and asks it again.
	QueryEffect(child *record.CallRecord) wire.EffectState
	// HasMaxAttempts reports whether the handler of the failed run has an explicit RetryPolicy.MaxAttempts.
	HasMaxAttempts() bool
	// TraceCompensations is called if the compensations of the call failedID, or the children in its steps, are not settled.
	TraceCompensations(failedID base.CallID, steps []record.Step)
}

// failedSteps is a failed run whose hooks and compensations have ended.
type failedSteps struct {
	run   record.FailedRun
	steps []record.Step
	// children has the call of each ChildStep and each Step.FailedChild.
	children map[base.CallID]*record.CallRecord
}

// PlanReuse decides what redrive inherits from failed, whose steps are s. It returns a permanent error if the re-drive cannot run
// safely, and another if it has to wait.
func (s Steps) PlanReuse(calls Calls, failed record.FailedRun, redrive *record.RunRedrive) (*StepReuse, error) {
	settled, err := s.readSettledSteps(calls, failed)
	if err != nil {
		return nil, err
	}
	plan, err := settled.planWithReports(calls, failed.CallID != redrive.Origin)
	if plan == nil {
		return nil, err
	}
	for index := range plan.steps {
		step := &plan.steps[index]
		if child := plan.children[step.GetChild()]; child != nil && plan.mayRedriveChild(step) && calls.LacksFailedSteps(child) {
			return nil, NewRefusal("the callee of the child call %s has a release that keeps no steps of failed runs", child.ID)
		}
	}
	if err != nil {
		return nil, err
	}
	return plan, s.reportTerminatedChildren(plan)
}

// readSettledSteps returns the steps s of failed, or the error of PlanReuse.
func (s Steps) readSettledSteps(calls Calls, failed record.FailedRun) (*failedSteps, error) {
	if failed.IsAbortPending {
		return nil, base.Errorf(base.CodeSuspended, "the re-drive waits for the OnAbort hook of call %s", failed.CallID)
	}
	steps, children := s.storage.ListSteps(s.runID), map[base.CallID]*record.CallRecord{}
	err := checkCompensations(calls, failed.CallID)
	for index := 0; index < len(steps) && err == nil; index++ {
		if id := steps[index].GetChild(); !id.IsZero() {
			children[id], err = readSettledChild(calls, id)
		}
	}
	if err != nil {
		calls.TraceCompensations(failed.CallID, steps)
		return nil, err
	}
	if err := checkSubmittedCompensations(calls, failed.CallID, steps); err != nil {
		return nil, err
	}
	if record.MayHideStep(failed.RecordsStarts, failed.CallID, failed.Error) && !isLimitErrorOfChild(calls, failed.Error, children) {
		steps = append(steps, record.Step{StepKey: record.UnrecordedStepKey, Sequence: findLastSequence(steps) + 1})
	}
	return &failedSteps{failed, steps, children}, nil
}

// isLimitErrorOfChild reports whether the handler has returned runErr from one of children, instead of reaching its own limit in a Do.
func isLimitErrorOfChild(calls Calls, runErr *base.Error, children map[base.CallID]*record.CallRecord) bool {
	return record.IsAttemptLimitError(runErr) && !calls.HasMaxAttempts() &&
		slices.ContainsFunc(slices.Collect(maps.Values(children)), func(child *record.CallRecord) bool {
			return child.Error != nil && child.Error.Code == runErr.Code
		})
}

// InheritSteps gives the run of s the steps that plan reuses, and the tokens of their callbacks.
func (s Steps) InheritSteps(plan *StepReuse) (hasCallbacks bool) {
	inherited := plan.listInheritedSteps()
	for _, step := range inherited {
		s.saveStep(step)
	}
	return s.inheritCallbacks(inherited)
}

func readSettledChild(calls Calls, id base.CallID) (*record.CallRecord, error) {
	child, err := calls.ReadCall(id)
	switch {
	case err != nil:
		return nil, NewRefusal("the child call %s of the failed run is no longer stored", id)
	case child.IsPurged:
		return nil, NewRefusal("the child call %s of the failed run was purged", id)
	case child.HasPendingHook() || !child.State.IsFinal() && child.IsCancelRequested():
		return nil, base.Errorf(base.CodeSuspended, "the re-drive waits for the child call %s of the failed run, or for its hooks", id)
	}
	return &child, checkCompensations(calls, id)
}

// checkCompensations returns nil if each call and timer that a hook of the call id has made is done, and so are those of their hooks.
func checkCompensations(calls Calls, id base.CallID) error {
	if unsettledID, state := calls.FindCompensation(id); !unsettledID.IsZero() {
		return newCompensationError(unsettledID, id, state)
	}
	return nil
}

// checkSubmittedCompensations is checkCompensations for the SubmittedSteps among the steps of the call failedID.
func checkSubmittedCompensations(calls Calls, failedID base.CallID, steps []record.Step) error {
	var ids []base.CallID
	for index := range steps {
		if steps[index].Kind == record.SubmittedStep {
			id, _ := base.ParseCallID(steps[index].Name) // The machine has formatted it.
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	if id, state := calls.FindSubmittedCompensation(failedID, ids); !id.IsZero() {
		return newCompensationError(id, failedID, state)
	}
	return nil
}

// newCompensationError returns the error of PlanReuse for the compensation id of the call undoneID, which is not done.
func newCompensationError(id, undoneID base.CallID, state base.State) error {
	if state == 0 {
		return NewRefusal("no instance of this service still has the outcome of the compensation %s of call %s", id, undoneID)
	}
	if state.IsFinal() {
		return NewRefusal("the compensation %s of call %s is %s and has no re-drive", id, undoneID, state)
	}
	return base.Errorf(base.CodeSuspended, "the re-drive waits for the compensation %s of call %s", id, undoneID)
}

// NewRefusal returns the permanent error of a re-drive that cannot run safely. format completes "because".
func NewRefusal(format string, args ...any) error {
	return base.MarkPermanent(base.Errorf(base.CodeRedriveRefused,
		"the handler was not started, because "+format+"; a re-drive with --force (RedriveOptions.Force) runs it from the start, "+
			"and repeats each effect that stands", args...))
}
