package protocol

import (
	"encoding/binary"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// The methods in this file and CallChild act for an attempt that has passed CheckAttempt.

// The prefixes of stored step names. They keep a release that reuses a name for another kind of
// step from misreading the old value.
const (
	valueStepPrefix = "do:"
	sleepStepPrefix = "sleep:"
	childStepPrefix = "child:"
)

func (m *Machine) loadStep(r *run, name string) ([]byte, bool) {
	if !r.HasSteps {
		return nil, false
	}
	kind, name, _ := strings.Cut(name, ":")
	step, found := m.storage.LoadStep(r.ID, record.StepKey{Kind: record.StepKind(kind), Name: name})
	return step.Value, found
}

func (m *Machine) saveStep(r *run, name string, value []byte) {
	m.editRun(r)
	r.HasSteps = true
	m.clearSuspicion(r)
	kind, name, _ := strings.Cut(name, ":")
	m.storage.SaveStep(r.ID, record.Step{StepKey: record.StepKey{Kind: record.StepKind(kind), Name: name}, Value: value})
}

// LoadValue returns the result that an earlier attempt saved for the step name.
func (m *Machine) LoadValue(a *Attempt, name string) ([]byte, bool) {
	return m.loadStep(a.run, valueStepPrefix+name)
}

// SaveValue saves the result of the step name.
func (m *Machine) SaveValue(a *Attempt, name string, value []byte) {
	m.saveStep(a.run, valueStepPrefix+name, value)
}

// Sleep parks a for duration. No attempt starts before a sleep has ended, so a step that already
// exists is complete, unless it holds the wake time of a sleep that was abandoned.
func (m *Machine) Sleep(a *Attempt, name string, duration time.Duration) {
	r := a.run
	a.sleepStep = sleepStepPrefix + name
	if value, found := m.loadStep(r, a.sleepStep); found {
		wakeAt, _ := binary.Varint(value) // It is 0 for a complete step.
		duration = min(duration, time.Duration(base.WallTime(wakeAt)-m.now.Wall))
	}
	if duration <= 0 {
		return
	}
	m.saveStep(r, a.sleepStep, nil)
	m.delayExecution(&r.Execution, duration)
	m.parkRun(r)
}

// AbandonWait lets a parked attempt continue because the context of its wait has ended.
func (m *Machine) AbandonWait(a *Attempt) {
	r := a.run
	if !r.parked {
		return
	}
	if wakeAt := r.Execution.WakeAt; wakeAt != 0 {
		m.saveStep(r, a.sleepStep, binary.AppendVarint(nil, int64(wakeAt)))
	}
	m.editRun(r)
	m.unparkRun(r)
}

// DisableCancel makes later cancels leave the run of a alone.
func (m *Machine) DisableCancel(a *Attempt) {
	if r := a.run; !r.CancelDisabled {
		m.editRun(r)
		r.CancelDisabled = true
	}
}

// ReportProgress sets the progress text of the run of a, which has completed stepCount steps. It
// ignores a report that a makes while it replays the steps before an earlier attempt's report.
func (m *Machine) ReportProgress(a *Attempt, progress string, stepCount int) error {
	if err := record.CheckSize("progress", len(progress), base.MaxTextBytes); err != nil {
		return err
	}
	if r := a.run; r.Progress != progress && stepCount >= r.ProgressStepCount {
		m.updateRun(r)
		r.Progress, r.ProgressStepCount = progress, stepCount
	}
	return nil
}
