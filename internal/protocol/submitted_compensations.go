package protocol

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// An abort hook can submit a compensation to another instance. The failed run then stores its id, so that a re-drive can wait for it.

// CheckSubmittedFunc returns one of the calls ids of other instances that is not known to be done, another unsettled compensation of
// the call undoneID there, or zero. state is final if that call has ended without an effect or a re-drive, and 0 if no
// instance has it. The function must not block.
type CheckSubmittedFunc func(undoneID base.CallID, ids []base.CallID) (id base.CallID, state base.State)

// FindCompensation returns an unsettled call or timer of this instance that compensates the call undoneID, like a CheckSubmittedFunc.
func (m *Machine) FindCompensation(undoneID base.CallID) (base.CallID, base.State) {
	switch c := m.loadFirstCall(record.CompensationIndex, record.GetCompensationKey(undoneID)); {
	case c == nil:
		return m.findReleasedCompensation(undoneID)
	case c.ResultPending:
		return c.ID, base.StateRunning
	default:
		return c.ID, c.State
	}
}

// findReleasedCompensation is FindCompensation for the compensations whose FailureRetention has ended.
func (m *Machine) findReleasedCompensation(undoneID base.CallID) (base.CallID, base.State) {
	id := m.storage.FindReleasedCompensation(undoneID)
	if id.IsZero() {
		return id, base.StateDone
	}
	released, _ := m.ReadCall(&Draft{}, id) // Its state is 0 once it has expired.
	return id, released.State
}

// NoteSubmittedCompensation records that the abort hook a has submitted the call id to another instance.
func (m *Machine) NoteSubmittedCompensation(a *Attempt, id base.CallID) {
	r := a.run
	m.editRun(r)
	r.HasSteps = true
	m.storage.SaveStep(r.ID, record.Step{StepKey: record.StepKey{Kind: record.SubmittedStep, Name: id.String()}})
}
