package protocol

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// The methods in this file and CallChild act for an attempt that has passed CheckAttempt.

// ListSteps returns the saved steps of the run of a, and the epoch that SaveStep gives new ones. It must precede SaveStep, which
// also stores the executable build.
func (m *Machine) ListSteps(a *Attempt, build uint64) (steps []record.Step, epoch base.Epoch) {
	if a.run.HasSteps {
		steps = m.storage.ListSteps(a.run.ID)
	}
	a.build, a.lastSequence = build, findLastSequence(steps)
	return steps, m.position.Epoch
}

func findLastSequence(steps []record.Step) (last uint64) {
	for index := range steps {
		last = max(last, steps[index].Sequence)
	}
	return last
}

type runningStep struct {
	name      string
	startedAt base.WallTime
}

// StartStep notes that a runs the function of the Do step name, until its result or its error is saved. Any task may call it.
func (a *Attempt) StartStep(name string, now base.WallTime) {
	a.runningStep.Store(&runningStep{name, now})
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
			if running := r.current.runningStep.Load(); running != nil {
				activity.Step, activity.StepStartedAt = running.name, running.startedAt.Time()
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
	a.lastSequence++
	step.Sequence = a.lastSequence
	m.editRun(r)
	r.HasSteps, step.Epoch, step.Build = true, m.position.Epoch, a.build
	if running := a.runningStep.Swap(nil); running != nil {
		step.StartedAt = cmp.Or(step.StartedAt, min(running.startedAt, m.now.Wall)) // The transaction's time can be the earlier one.
	}
	step.Attempt, step.StartedAt, step.SavedAt = r.Attempt, cmp.Or(step.StartedAt, m.now.Wall), m.now.Wall
	if step.Kind == record.ErrorStep || step.Kind == record.FailureStep {
		stored, _ := m.storage.LoadStep(r.ID, step.StepKey)
		step.FailedChild, step.FirstSequence, step.IsOnReplayedPath = stored.FailedChild, stored.FirstSequence, stored.IsOnReplayedPath
		if len(stored.Value) == 0 { // Otherwise the first error can be of an earlier format.
			step.FirstSequence = cmp.Or(stored.FirstSequence, step.Sequence)
		}
	}
	if step.Kind == record.ChildStep && r.Redrive != nil { // A deferred child is repeated at its position, before the steps that followed it.
		stored, _ := m.storage.LoadStep(r.ID, step.StepKey)
		step.Sequence = cmp.Or(stored.Sequence, step.Sequence)
	}
	if step.Kind == record.SelectStep || step.Kind == record.SleepStep {
		if stored, found := m.storage.LoadStep(r.ID, step.StepKey); found { // The step proves that this executable reached the wait.
			step.Epoch, step.Build = stored.Epoch, stored.Build
		}
	}
	m.storage.SaveStep(r.ID, step)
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
	healthy := record.Execution{Failures: r.Execution.Failures, WakeAt: r.Execution.WakeAt, Delay: r.Execution.Delay}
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
	key := record.StepKey{Kind: record.SleepStep, Name: name}
	saved, isSaved := m.storage.LoadStep(r.ID, key)
	a.sleepStep = record.Step{StepKey: key, Duration: cmp.Or(saved.Duration, duration), StartedAt: cmp.Or(saved.StartedAt, m.now.Wall)}
	if isSaved {
		duration = min(duration, m.getRemainingSleep(&saved))
	}
	switch {
	case duration <= 0:
		return
	case isSaved:
		m.SaveStep(a, a.sleepStep)
	default:
		m.SaveNewStep(a, a.sleepStep)
	}
	m.delayExecution(m.editExecution(&r.task), duration)
	m.parkRun(r)
}

func (m *Machine) getRemainingSleep(saved *record.Step) time.Duration {
	wakeAt, _ := binary.Varint(saved.Value) // It is 0 for a complete step.
	return time.Duration(base.WallTime(wakeAt) - m.now.Wall)
}

// IsSleepOver reports whether Sleep would not park a.
func (m *Machine) IsSleepOver(a *Attempt, name string, duration time.Duration) bool {
	saved, isSaved := m.storage.LoadStep(a.run.ID, record.StepKey{Kind: record.SleepStep, Name: name})
	return duration <= 0 || isSaved && m.getRemainingSleep(&saved) <= 0
}

// AbandonWait lets a parked attempt continue, once it has a concurrency slot, because the context of its wait has ended.
func (m *Machine) AbandonWait(a *Attempt) {
	r := a.run
	if !r.parked {
		return
	}
	if wakeAt := r.Execution.WakeAt; wakeAt != 0 && r.Wait == nil {
		interrupted := a.sleepStep
		interrupted.Value = binary.AppendVarint(nil, int64(wakeAt))
		m.SaveStep(a, interrupted)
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
