package protocol

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// An abort hook can submit a compensation to another instance. The failed run then stores its id, so that a re-drive can wait for it.

// CheckSubmittedFunc returns one of the calls ids of other instances that is not known to be done, or zero. state is final if that call has ended
// without an effect or a re-drive. The function must not block.
type CheckSubmittedFunc func(ids []base.CallID) (id base.CallID, state base.State)

// NoteSubmittedCompensation records that the abort hook a has submitted the call id to another instance.
func (m *Machine) NoteSubmittedCompensation(a *Attempt, id base.CallID) {
	if r := a.run; m.hasFormat(record.DecisionFormat) {
		m.editRun(r)
		r.HasSteps = true
		m.storage.SaveStep(r.ID, record.Step{StepKey: record.StepKey{Kind: record.SubmittedStep, Name: id.String()}})
	}
}

// checkSubmittedCompensations is checkCompensations for the SubmittedSteps among the steps of the call failedID.
func (m *Machine) checkSubmittedCompensations(failedID base.CallID, steps []record.Step) error {
	var ids []base.CallID
	for index := range steps {
		if steps[index].Kind == record.SubmittedStep {
			id, _ := base.ParseCallID(steps[index].Name) // NoteSubmittedCompensation has formatted it.
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	if id, state := m.checkSubmittedCalls(ids); !id.IsZero() {
		return newCompensationError(id, failedID, state, state.IsFinal())
	}
	return nil
}
