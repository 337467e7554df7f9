package protocol

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/workflow"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// SavePermanentError is SaveNewStep for the ErrorStep of a Do whose function has returned a permanent error, and so has no effect.
func (m *Machine) SavePermanentError(a *Attempt, step record.Step) {
	m.SaveNewStep(a, step)
	m.storage.DeleteStep(a.run.ID, record.GetStartedKey(step.GetOperation().Name))
}

// NotePermanentError must precede FinishAttempt, in its transaction, if the handler of a has itself returned a permanent error.
func (m *Machine) NotePermanentError(a *Attempt) {
	m.saveRunImage(a.run)
	a.run.hasPermanentError = true
}

// beginRecordingStarts must precede each attempt of the long handler of r, which is under edit.
func (m *Machine) beginRecordingStarts(r *run) {
	m.convertInterruptedSteps(r)
	r.RecordsStarts = m.hasFormat(record.Format9)
	r.IsTransactional = r.RecordsStarts && r.task.method.policy.IsTransactional && !r.HasSteps
}

// convertInterruptedSteps stores a StartedStep for each Do that release 6209476b has noted only in the open run r, which is under edit.
func (m *Machine) convertInterruptedSteps(r *run) {
	if len(r.OutsideSteps) > 0 && !r.State.IsFinal() {
		r.HasSteps = m.getSteps(r).SaveStartedSteps(r.OutsideSteps) || r.HasSteps
		r.OutsideSteps = nil
	}
}

// assessEffects sets HasNoEffect of r, which has just failed or been cancelled. That covers the runs that it re-drives.
func (m *Machine) assessEffects(r *run) {
	isShort := r.task.method.has(ShortHandler)
	isTransactional := isShort || r.task.method.policy.IsTransactional
	if isTransactional || r.Attempt == 0 {
		r.RecordsStarts = m.hasFormat(record.Format9)
		r.IsTransactional = r.RecordsStarts && isTransactional && !r.HasSteps
	}
	if r.needsStepReuse() {
		_, hasFailedRun := m.storage.LoadFailedRun(r.FormatFailedRunKey(r.channel.Peer))
		r.HasNoEffect = isShort && !hasFailedRun
		return
	}
	var steps []record.Step
	if r.HasSteps {
		steps = m.storage.ListSteps(r.ID)
	}
	if !isTransactional && r.Attempt > 0 && !workflow.HasNamedStep(steps) {
		steps = m.updateHandlerWork(r, steps)
	}
	r.HasNoEffect = !slices.ContainsFunc(steps, func(step record.Step) bool { return step.MayHaveEffect(false, m.childMayHaveEffect) })
}

// updateHandlerWork returns steps with or without record.HandlerWorkKey, for the long handler of r, which has ended without a named step.
func (m *Machine) updateHandlerWork(r *run, steps []record.Step) []record.Step {
	if r.hasPermanentError {
		if r.HasSteps {
			m.storage.DeleteStep(r.ID, record.HandlerWorkKey)
		}
		return slices.DeleteFunc(steps, func(step record.Step) bool { return step.StepKey == record.HandlerWorkKey })
	}
	work := record.Step{StepKey: record.HandlerWorkKey}
	if r.State == base.StateFailed || r.IsResumable { // No re-drive reads the steps of another run.
		r.HasSteps = true
		m.storage.SaveStep(r.ID, work)
	}
	return append(steps, work)
}

// inheritEffectState gives the child c, which has just failed or been cancelled, the effects of the call that it re-drives, unless its
// own handler has started. An unbound call has no status, and a callee that gets only the cancel does not know of that call.
func (m *Machine) inheritEffectState(c *call) {
	if c.Attempt > 0 || c.Options.Origin.IsZero() {
		return
	}
	isUnsent := c.Channel == 0 && !c.Inherited && !IsResubmittedCall(&c.CallRecord) && (c.Error == nil || c.Error.Code != base.CodeResolved)
	earlier, err := m.ReadCall(&Draft{}, c.Options.Redrives)
	c.HasNoEffect = err == nil && earlier.HasNoEffect && (isUnsent || c.HasNoEffect)
	c.RecordsStarts = c.HasNoEffect && earlier.RecordsStarts
}

func (m *Machine) childMayHaveEffect(id base.CallID) bool {
	child, err := m.ReadCall(&Draft{}, id)
	return err != nil || child.MayHaveEffect()
}

// getCommitOrder returns a number that grows with each commit, for Step.CommitOrder, or 0 before record.Format9.
func (m *Machine) getCommitOrder() base.RecordID {
	if !m.hasFormat(record.Format9) {
		return 0
	}
	return m.position.Commit + 1
}
