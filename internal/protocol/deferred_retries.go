package protocol

import (
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A failing run can keep an error that its handler returned (replay.Retries). The re-drive replays that error, and retries the
// operation in a new attempt if its handler returns the error too.

// updateSteps changes the steps keys of the run of a, without moving them in its order.
func (m *Machine) updateSteps(a *Attempt, keys []record.StepKey, update func(*record.Step)) {
	for _, key := range keys {
		if step, _ := m.storage.LoadStep(a.run.ID, key); step.Sequence != 0 { // A step of an earlier format stores no flags.
			update(&step)
			m.storage.SaveStep(a.run.ID, step)
		}
	}
}

// DeferRetries sets Step.IsDeferred in the ErrorSteps and FailureSteps keys.
func (m *Machine) DeferRetries(a *Attempt, keys []record.StepKey) {
	m.updateSteps(a, keys, func(step *record.Step) { step.IsDeferred = true })
}

// NoteReplayedPath sets Step.IsOnReplayedPath in the steps keys.
func (m *Machine) NoteReplayedPath(a *Attempt, keys []record.StepKey) {
	m.updateSteps(a, keys, func(step *record.Step) { step.IsOnReplayedPath, step.IsOnErrorPath = true, false })
}

// MayUndoStep reports whether a hook gets to undo the step key if the run of a fails.
func (m *Machine) MayUndoStep(a *Attempt, key record.StepKey) bool {
	if key.Kind != record.ChildStep {
		return key.Kind == record.ValueStep && a.run.RequiresAbortHook
	}
	step, _ := m.storage.LoadStep(a.run.ID, key)
	child, err := m.ReadCall(&Draft{}, step.GetChild())
	return err != nil || child.RequiresCompensateHook || m.getMethod(child.Method).has(CompensateHook)
}

// RetryDeferredErrors ends a, so that the next attempt repeats the operations of retries, which are ErrorSteps and FailureSteps.
// errorPath has the effects that a has reached after the first of those errors.
func (m *Machine) RetryDeferredErrors(a *Attempt, retries []record.Step, errorPath []record.StepKey) {
	m.updateSteps(a, errorPath, func(step *record.Step) {
		// The handler expects its error to undo what this run has added, so the next attempt must not leave that behind.
		// The exception is a step that was already on the error path of the failed run, such as an alert.
		undone, _ := m.storage.LoadStep(a.run.ID, record.GetErrorKey(step.StepKey))
		step.MustReplay = !step.IsOnReplayedPath && !undone.IsOnErrorPath && m.MayUndoStep(a, step.StepKey) && m.mayHaveEffect(*step)
		step.IsOnReplayedPath, step.IsOnErrorPath = step.MustReplay, !step.MustReplay
	})
	for _, retry := range retries {
		if retry.Kind == record.FailureStep {
			m.retryChild(a, retry.Name)
		} else {
			m.SaveStep(a, retry)
		}
	}
	m.replaceAttempt(a)
}

// retryChild gives the failed child step name the form in which a takeover leaves a child that has to be re-driven.
func (m *Machine) retryChild(a *Attempt, name string) {
	id := a.run.ID
	child, _ := m.storage.LoadStep(id, record.StepKey{Kind: record.ChildStep, Name: name})
	failure, _ := m.storage.LoadStep(id, record.StepKey{Kind: record.FailureStep, Name: name})
	retry, _ := m.storage.LoadStep(id, record.GetErrorKey(child.StepKey))
	if len(retry.Value) == 0 {
		retry.FirstSequence = failure.FirstSequence
	}
	a.lastSequence++
	retry.StepKey, retry.FailedChild, retry.MustReplay = record.GetErrorKey(child.StepKey), child.GetChild(), child.MustReplay
	retry.Epoch, retry.Build, retry.Sequence = m.position.Epoch, a.build, a.lastSequence
	m.storage.SaveStep(id, retry)
	m.storage.DeleteStep(id, child.StepKey)
	m.storage.DeleteStep(id, failure.StepKey)
	for _, step := range m.storage.ListSteps(id) {
		if selection := decodeSelection(&step); selection.Child == retry.FailedChild {
			selection.ChildStep = name
			step.Value = selection.Encode()
			m.storage.SaveStep(id, step)
		}
	}
}
