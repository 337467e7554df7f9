package protocol

import "github.com/gulmarfreight/callkernel/internal/record"

// SaveUnknownOutcome keeps the transactional handler of a from counting as without an effect once its run has failed.
func (m *Machine) SaveUnknownOutcome(a *Attempt) {
	m.editRun(a.run)
	a.run.HasSteps = true
	m.storage.SaveStep(a.run.ID, record.Step{StepKey: record.HandlerWorkKey})
}
