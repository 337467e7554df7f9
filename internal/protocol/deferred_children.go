package protocol

import "github.com/gulmarfreight/callkernel/internal/record"

// A handler can go on without a child: the child loses a Select, or its status shows a failure. The records do not tell whether the
// effects after that replace the child or accompany it. So a re-drive replays the failed or cancelled child, and repeats it only once
// the handler depends on it.

// NoteAbandonedChild records that the latest step of a has ended a wait for the child step name without its result.
func (m *Machine) NoteAbandonedChild(a *Attempt, name string) {
	a.RecordAbandonedChild(m.getSteps(a.run), name)
}

// KeepDeferredChild makes the outcome of the deferred child of the step name final for the run of a. Its FailureStep
// makes it final for later re-drives too, once an effect has followed.
func (m *Machine) KeepDeferredChild(a *Attempt, name string) {
	if step, found := m.storage.LoadStep(a.run.ID, record.StepKey{Kind: record.ChildStep, Name: name}); found {
		step.IsDeferred = false
		m.storage.SaveStep(a.run.ID, step)
		m.SaveStep(a, record.Step{StepKey: record.StepKey{Kind: record.FailureStep, Name: name}})
	}
}

// RepeatDeferredChildren ends a, so that the next attempt calls the children of the steps names again. It keeps a child for which
// the application has requested a cancel, since that has reported its end.
func (m *Machine) RepeatDeferredChildren(a *Attempt, names []string) {
	r := a.run
	for _, name := range names {
		step, _ := m.storage.LoadStep(r.ID, record.StepKey{Kind: record.ChildStep, Name: name})
		if child, err := m.ReadCall(&Draft{}, step.GetChild()); err == nil && len(child.CancelRanges) == 0 {
			step.FailedChild = child.ID
			m.storage.SaveStep(r.ID, step)
		}
	}
	m.replaceAttempt(a)
}

// replaceAttempt ends a and starts the next attempt at once, without counting a failure.
func (m *Machine) replaceAttempt(a *Attempt) {
	m.markRunHealthy(a.run)
	m.detachAttempt(a.run)
	m.scheduleTask(&a.run.task)
}
