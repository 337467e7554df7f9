package protocol

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// An effect between an error and its return can be an alert, a fallback, or work that is independent of the error. After an undone
// step, no re-drive is right for all three: a retry of the error can leave the effect's branch, and a replay of the error can run
// cleanup code that releases the repeated step (journal/bug-redrive-releases-repeated-hold.md).

// checkErrorPath refuses the first re-drive of a run with ambiguous steps. It sets IsOnReplayedPath in them, so that the next
// re-drive retries the error, and is suspended unless it reaches or declares each of them.
func (m *Machine) checkErrorPath(plan *takeover) error {
	var names []string
	for _, step := range plan.listAmbiguousSteps() {
		step.IsOnReplayedPath, names = true, append(names, step.Name)
		m.storage.SaveStep(plan.failed.ID, step)
	}
	if len(names) == 0 {
		return nil
	}
	return refuseRedrive("call %s saved the steps %q between an error and its return, after a step that was undone and can now have another result; "+
		"unless one of them is a fallback for that error, re-drive this call (or its parent) again, which retries the error and keeps their results; "+
		"if the handler reaches one only after an error, such as an alert, first deploy Run.DeclareRemovedStep for it, or that re-drive is suspended",
		plan.failed.CallID, names)
}

// listAmbiguousSteps returns the standing effects that follow an undone step, and that attempts have reached only after a returned
// error whose operation has not succeeded since.
func (t *takeover) listAmbiguousSteps() (ambiguous []record.Step) {
	unresolved := slices.DeleteFunc(t.listReturnedErrors(), t.hasSucceededSince)
	followsUndoneStep := false
	for index := range t.steps {
		step := &t.steps[index]
		isClassified := step.IsOnErrorPath || step.IsOnReplayedPath
		if followsUndoneStep && !isClassified && step.Kind != record.ErrorStep && t.mayHaveEffect(step) && t.isOnErrorPath(step, unresolved) {
			ambiguous = append(ambiguous, *step)
		}
		followsUndoneStep = followsUndoneStep || t.isUndone(step)
	}
	return ambiguous
}

// hasSucceededSince reports whether the operation of the ErrorStep or FailureStep failure has a result.
func (t *takeover) hasSucceededSince(failure *record.Step) bool {
	step := t.stepsByKey[failure.GetOperation()]
	return step != nil && (step.Kind == record.ValueStep || step.Kind == record.ChildStep && t.children[step.GetChild()].State == base.StateDone)
}
