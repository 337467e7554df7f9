package workflow

import (
	"cmp"
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// Recorder numbers and stores the steps of one attempt. Only the writer uses it, unless a method says otherwise.
type Recorder struct {
	// build is the Step.Build of the attempt, and lastSequence the highest Step.Sequence of its run.
	build, lastSequence uint64
	// sleepStep is the latest Sleep.
	sleepStep record.Step
	// runningStep is nil between Do steps. The attempt's own task sets it.
	runningStep atomic.Pointer[RunningStep]
	decisions   decisionLog
}

// RunningStep is a Do step whose function has not returned.
type RunningStep struct {
	Name      string
	StartedAt base.WallTime
}

// BeginRecording takes the saved steps of the run, and the build of the executable. It must precede RecordStep.
func (r *Recorder) BeginRecording(saved []record.Step, build uint64) {
	r.build, r.lastSequence = build, findLastSequence(saved)
}

// StartStep notes that the attempt runs the function of the Do step name, until its result or its error is saved. Any task may call it.
func (r *Recorder) StartStep(name string, now base.WallTime) {
	r.runningStep.Store(&RunningStep{name, now})
}

// GetRunningStep returns nil between Do steps.
func (r *Recorder) GetRunningStep() *RunningStep { return r.runningStep.Load() }

// ClearRunningStep ends a Do step that saves nothing.
func (r *Recorder) ClearRunningStep() { r.runningStep.Store(nil) }

// RecordStep adds or replaces step, as the latest of run. The caller sets Step.Epoch.
func (r *Recorder) RecordStep(steps Steps, run *record.RunRecord, step record.Step, now base.WallTime) {
	r.lastSequence++
	step.Sequence, step.Build = r.lastSequence, r.build
	if running := r.runningStep.Swap(nil); running != nil {
		step.StartedAt = cmp.Or(step.StartedAt, min(running.StartedAt, now)) // The transaction's time can be the earlier one.
	}
	step.Attempt, step.StartedAt, step.SavedAt = run.Attempt, cmp.Or(step.StartedAt, now), now
	if step.Kind == record.ErrorStep || step.Kind == record.FailureStep {
		stored, _ := steps.loadStep(step.Kind, step.Name)
		step.FailedChild, step.FirstSequence, step.IsOnReplayedPath = stored.FailedChild, stored.FirstSequence, stored.IsOnReplayedPath
		if len(stored.Value) == 0 { // Otherwise the first error can be of an earlier format.
			step.FirstSequence = cmp.Or(stored.FirstSequence, step.Sequence)
		} else if stored.CommitOrder == 0 { // That marks an error whose Do may lack a StartedStep.
			step.CommitOrder = 0
		}
	}
	if step.Kind == record.ChildStep && run.Redrive != nil { // A deferred child is repeated at its position, before the steps that followed it.
		stored, _ := steps.loadStep(step.Kind, step.Name)
		step.Sequence = cmp.Or(stored.Sequence, step.Sequence)
	}
	if step.Kind == record.SelectStep || step.Kind == record.SleepStep {
		if stored, found := steps.loadStep(step.Kind, step.Name); found { // The step proves that this executable reached the wait.
			step.Epoch, step.Build = stored.Epoch, stored.Build
		}
	}
	if step.Kind == record.ValueStep {
		steps.storage.DeleteStep(steps.runID, record.GetStartedKey(step.Name))
	}
	steps.saveStep(step)
}

// BeginSleep returns the sleep step name, and how much of duration remains.
func (r *Recorder) BeginSleep(
	steps Steps, name string, duration time.Duration, now base.WallTime, clockOffset time.Duration,
) (step record.Step, remaining time.Duration, isSaved bool) {
	saved, isSaved := steps.loadStep(record.SleepStep, name)
	key := record.StepKey{Kind: record.SleepStep, Name: name}
	r.sleepStep = record.Step{StepKey: key, Duration: cmp.Or(saved.Duration, duration), StartedAt: cmp.Or(saved.StartedAt, now)}
	if isSaved {
		duration = min(duration, getRemainingSleep(&saved, now, clockOffset))
	}
	return r.sleepStep, duration, isSaved
}

// BuildInterruptedSleep returns the step of the latest BeginSleep, for a sleep that a later attempt continues until wakeAt.
func (r *Recorder) BuildInterruptedSleep(wakeAt base.WallTime, offset record.ClockOffset) record.Step {
	interrupted := r.sleepStep
	interrupted.Value = binary.AppendVarint(nil, int64(wakeAt))
	if offset.IsSet {
		interrupted.Value = binary.AppendVarint(interrupted.Value, int64(offset.Value))
	}
	return interrupted
}

// RecordAbandonedChild stores that the latest step has ended a wait for the child step name without its result.
func (r *Recorder) RecordAbandonedChild(steps Steps, name string) {
	step, _ := steps.loadStep(record.ChildStep, name)
	if step.Sequence != 0 && step.FirstSequence == 0 {
		step.FirstSequence = r.lastSequence
		steps.saveStep(step)
	}
}
