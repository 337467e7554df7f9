package workflow

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A caller learns the outcome of a child before the hooks of its run have undone anything. So a failed child that had an effect counts
// as one that stands, until its callee reports otherwise. A re-drive asks only if the answer can change its plan.

// effectReports has the states of failed or cancelled children, as their callees have reported them.
type effectReports map[base.CallID]wire.EffectState

// mayBeUndone reports whether only the callee of child knows if an effect of it stands.
func mayBeUndone(child *record.CallRecord) bool {
	return child.State.IsFinal() && child.State != base.StateDone && child.MayHaveEffect()
}

// mayHideEffect reports whether child has failed in a run that reports no effect, but that has not stored all of its work.
func mayHideEffect(child *record.CallRecord) bool {
	return child.State == base.StateFailed && child.Attempt > 0 && child.HasNoEffect && !child.RecordsStarts
}

// isWithoutEffect reports whether the callee of child has confirmed its status, which has HasNoEffect but may lack RecordsStarts.
// Without HasNoEffect, a long handler has run the call, and its steps are lost.
func (r effectReports) isWithoutEffect(child *record.CallRecord) bool {
	return child.HasNoEffect && r[child.ID] == wire.EffectTransactional
}

// collectReports calls getState for each child that may be undone or may hide an effect.
// It returns the error of PlanReuse if a state is pending.
func (f *failedSteps) collectReports(getState func(*record.CallRecord) wire.EffectState) (reports effectReports, err error) {
	reports = effectReports{}
	for index := range f.steps {
		child := f.children[f.steps[index].GetChild()]
		if child == nil || !mayBeUndone(child) && !mayHideEffect(child) {
			continue
		}
		if reports[child.ID] = getState(child); reports[child.ID] == wire.EffectPending && err == nil {
			err = base.Errorf(base.CodeSuspended,
				"the re-drive waits until the callee of the child call %s reports the end of its hooks and compensations", child.ID)
		}
	}
	return reports, err
}

// planWithReports returns the plan of a re-drive, or the error of PlanReuse. isRepeated is the argument of checkPrefix.
func (f *failedSteps) planWithReports(calls Calls, isRepeated bool) (*StepReuse, error) {
	plan := f.newPlan(nil)
	refusal := plan.checkPrefix(isRepeated)
	bestReports, _ := f.collectReports(func(child *record.CallRecord) wire.EffectState {
		if child.HasNoEffect {
			return wire.EffectTransactional
		}
		return wire.EffectUndone
	})
	if len(bestReports) == 0 {
		return plan, refusal
	}
	best := f.newPlan(bestReports)
	if refusal == nil && plan.replaysSameSteps(best) || refusal != nil && plan.findUncertainTokenHolder() == nil && best.checkPrefix(isRepeated) != nil {
		return plan, refusal
	}
	reports, err := f.collectReports(calls.QueryEffect)
	if err != nil {
		return nil, err
	}
	plan = f.newPlan(reports)
	return plan, plan.checkPrefix(isRepeated)
}

// replaysSameSteps compares two plans for one failed run.
func (r *StepReuse) replaysSameSteps(other *StepReuse) bool {
	for index := range r.steps {
		step, otherStep := &r.steps[index], &other.steps[index]
		if r.isReplayed(step) != other.isReplayed(otherStep) || r.isDeferred(step) != other.isDeferred(otherStep) {
			return false
		}
	}
	return true
}

// AssessUndoing returns the state of the effects of failed, whose steps are s.
func (s Steps) AssessUndoing(calls Calls, failed record.FailedRun) wire.EffectState {
	var reports effectReports
	settled, err := s.readSettledSteps(calls, failed)
	if err == nil {
		reports, err = settled.collectReports(calls.QueryEffect)
	}
	if base.IsPermanent(err) {
		return wire.EffectUnknown
	} else if err != nil {
		return wire.EffectPending
	}
	plan := settled.newPlan(reports)
	isAnyUndone := failed.IsAborted || slices.ContainsFunc(plan.steps, func(step record.Step) bool {
		child := plan.children[step.GetChild()]
		return plan.isUndone(&step) || child != nil && mayBeUndone(child) && !reports.isWithoutEffect(child) && reports[child.ID] != wire.EffectKept
	})
	switch {
	case !slices.ContainsFunc(settled.steps, func(step record.Step) bool { return plan.mayHaveEffect(&step) || step.PrecedesUnsavedWork() }):
		return wire.EffectUndone
	case isAnyUndone:
		return wire.EffectUnknown
	default:
		return wire.EffectKept
	}
}
