package protocol

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/workflow"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// The methods in this file and CallChild act for an attempt that has passed CheckAttempt.

func (m *Machine) getSteps(r *run) workflow.Steps { return workflow.NewSteps(m.storage, r.ID) }

// ListSteps returns the saved steps of the run of a, and the epoch that SaveStep gives new ones. It must precede SaveStep, which
// also stores the executable build.
func (m *Machine) ListSteps(a *Attempt, build uint64) (steps []record.Step, epoch base.Epoch) {
	if a.run.HasSteps {
		steps = m.storage.ListSteps(a.run.ID)
	}
	a.BeginRecording(steps, build)
	return steps, m.position.Epoch
}

// GetRunActivities describes those runs of the calls ids that are in memory, and run a step or wait for a signal.
func (m *Machine) GetRunActivities(ids []base.CallID) map[base.CallID]base.RunActivity {
	isRequested := make(map[base.CallID]bool, len(ids))
	for _, id := range ids {
		isRequested[id] = true
	}
	activities := map[base.CallID]base.RunActivity{}
	for _, r := range m.runs {
		switch {
		case r.State.IsFinal() || !isRequested[r.CallID]:
		case r.current == nil && m.isHeldForCancel(r):
			activities[r.CallID] = base.RunActivity{IsHeld: true}
		case r.Wait != nil && len(r.Wait.Signals) > 0:
			activities[r.CallID] = base.RunActivity{Signals: slices.Clone(r.Wait.Signals)}
		case m.isPaused(r):
			activities[r.CallID] = base.RunActivity{IsPaused: true}
		case r.task.entry.IsQueued() && r.task.method.rateLimit != nil:
			activities[r.CallID] = base.RunActivity{RateLimit: new(r.task.method.rateLimit.getStats())}
		case r.current != nil:
			var activity base.RunActivity
			for _, wait := range r.current.waits {
				activity.Calls = append(activity.Calls, wait.Call)
			}
			if running := r.current.GetRunningStep(); running != nil {
				activity.Step, activity.StepStartedAt = running.Name, running.StartedAt.Time()
			}
			if activity.Step != "" || len(activity.Calls) > 0 {
				activities[r.CallID] = activity
			}
		}
	}
	return activities
}

// SaveStep adds or replaces a step, without counting it as progress.
func (m *Machine) SaveStep(a *Attempt, step record.Step) {
	r := a.run
	m.editRun(r)
	r.HasSteps, step.Epoch, step.CommitOrder = true, m.position.Epoch, m.getCommitOrder()
	a.RecordStep(m.getSteps(r), &r.RunRecord, step, m.now.Wall)
}

// SaveNewStep adds a step. That is progress, so the errors before it stop counting towards the retry limit.
func (m *Machine) SaveNewStep(a *Attempt, step record.Step) {
	r := a.run
	m.SaveStep(a, step)
	m.markRunHealthy(r)
	if r.Execution.Failures = 0; r.Error != nil {
		m.updateRun(r)
		r.Error = nil
	}
}

// markRunHealthy records that the current attempt of r neither kills the process nor mismatches its steps.
func (m *Machine) markRunHealthy(r *run) {
	healthy := r.Execution.GetDelayFields()
	healthy.Failures = r.Execution.Failures
	if r.Execution.LastError != nil {
		m.updateRun(r)
		r.Error = nil
	}
	if r.Execution != healthy {
		m.editRun(r)
		r.Execution = healthy
	}
}

// Sleep parks a for duration, as the step name. No attempt starts before a sleep
// has ended, so a step that already exists is complete, unless it holds the wake time of an interrupted sleep.
func (m *Machine) Sleep(a *Attempt, name string, duration time.Duration) {
	r := a.run
	step, remaining, isSaved := a.BeginSleep(m.getSteps(r), name, duration, m.now.Wall, m.clock.Offset)
	switch {
	case remaining <= 0:
		return
	case isSaved:
		m.SaveStep(a, step)
	default:
		m.SaveNewStep(a, step)
	}
	m.delayExecution(m.editExecution(&r.task), remaining)
	m.parkRun(r)
}

// IsSleepOver reports whether Sleep would not park a.
func (m *Machine) IsSleepOver(a *Attempt, name string, duration time.Duration) bool {
	return m.getSteps(a.run).IsSleepOver(name, duration, m.now.Wall, m.clock.Offset)
}

// AbandonWait lets a parked attempt continue, once it has a concurrency slot, because the context of its wait has ended.
func (m *Machine) AbandonWait(a *Attempt) {
	r := a.run
	if !r.parked {
		return
	}
	if wakeAt := r.Execution.WakeAt; wakeAt != 0 && r.Wait == nil {
		m.SaveStep(a, a.BuildInterruptedSleep(wakeAt, r.Execution.WakeOffset))
	}
	m.endRunWait(r)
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
