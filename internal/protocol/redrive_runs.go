package protocol

import (
	"cmp"
	"encoding/binary"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A callee keeps the steps of a failed run of a long handler. Before its first attempt, the run of a re-drive takes them
// over, in one transaction, so that at most one run continues them. It first waits until the undoing of the failed run has ended.
//
// A step whose effect stands is replayed, and its child gets the new run as its parent. Any other is replaced by an empty
// ErrorStep, which is how a retry marks an operation that has to run again. If anything is missing, the re-drive fails.
//
// A child that was cancelled by its deadline or by the failure of its parent is repeated with that parent, so its run counts as
// failed here.

// takeoverRetryDelay is the interval at which a re-drive checks whether the undoing has ended.
const takeoverRetryDelay = time.Second

func (r *run) needsTakeover() bool { return r.Redrive != nil && r.Redrive.ExternalKey.IsZero() }

// getSignalOffset leaves room, before the signals of a re-drive, for those that the failed run has not consumed.
func (r *run) getSignalOffset() uint64 {
	if r.Redrive == nil {
		return 0
	}
	return 1 << 32
}

func (c *call) mayBeRepeatedByParent() bool {
	return c.GetOptions().Parent != 0 && (c.ParentState == 0 || c.ParentState == base.StateFailed)
}

// saveFailedRun reports whether r, which has ended, keeps its steps for a re-drive.
func (m *Machine) saveFailedRun(r *run, isAbortPending, isAborted bool) bool {
	isLong := r.HasSteps || r.Redrive != nil || r.AbortPending || !r.task.method.has(ShortHandler)
	hasStarted := r.Attempt > 0 || r.Redrive != nil
	if r.State != base.StateFailed && !r.IsResumable || r.Rejected || r.Abandoned || r.needsTakeover() || !isLong || !hasStarted {
		return false
	}
	m.storage.SaveFailedRun(r.FormatFailedRunKey(r.channel.Peer), record.FailedRun{
		ID: r.ID, CallID: r.CallID, ExternalKey: r.GetExternalKey(), Error: r.Error, IsAbortPending: isAbortPending, IsAborted: isAborted,
	}, m.now.Wall)
	return true
}

// takeOverFailedRun gives r the steps of the run that it re-drives, postpones r, or fails it.
func (m *Machine) takeOverFailedRun(r *run) {
	if r.State == base.StatePending { // The call must not hold credit while it waits.
		m.noteFirstAttempt(r.task.method)
		m.updateRun(r)
		r.State = base.StateRunning
	}
	plan, err := m.planTakeover(r)
	switch {
	case base.IsPermanent(err):
		m.finishRun(r, base.StateFailed, nil, convertError(err))
		return
	case err != nil:
		if cause := convertError(err); r.Error == nil || r.Error.Message != cause.Message {
			m.updateRun(r)
			r.Error = cause
		}
		m.delayExecution(m.adjustExecution(&r.task), takeoverRetryDelay)
	default:
		m.applyTakeover(r, plan)
	}
	m.scheduleTask(&r.task)
}

// takeover is what a re-drive knows of the failed run.
type takeover struct {
	failed record.FailedRun
	steps  []record.Step
	// children has the call of each ChildStep and each Step.FailedChild.
	children map[base.CallID]*record.CallRecord
	// lastEffectAt is when the latest step whose effect stands was saved.
	lastEffectAt base.WallTime
}

func refuseRedrive(format string, args ...any) error {
	return base.MarkPermanent(base.Errorf(base.CodeRedriveRefused,
		"the handler was not started, because "+format+"; a re-drive with --force (RedriveOptions.Force) runs it from the start", args...))
}

// planTakeover returns a permanent error if r cannot run safely, and another if it has to wait.
func (m *Machine) planTakeover(r *run) (*takeover, error) {
	failed, found := m.storage.LoadFailedRun(r.FormatFailedRunKey(r.channel.Peer))
	if !found {
		return nil, refuseRedrive("instance %s does not have the steps of call %s", m.self.Name, r.Redrive.Origin)
	}
	if failed.IsAbortPending {
		return nil, base.Errorf(base.CodeSuspended, "the re-drive waits for the OnAbort hook of call %s", failed.CallID)
	}
	plan := &takeover{failed: failed, steps: m.storage.ListSteps(failed.ID), children: map[base.CallID]*record.CallRecord{}}
	err := m.checkCompensations(failed.CallID)
	for index := 0; index < len(plan.steps) && err == nil; index++ {
		step := &plan.steps[index]
		hasEffect := step.Kind == record.ValueStep && !failed.IsAborted
		if id := step.GetChild(); !id.IsZero() {
			plan.children[id], err = m.readSettledChild(id)
			hasEffect = err == nil && hasStandingEffect(plan.children[id])
		}
		if hasEffect {
			plan.lastEffectAt = max(plan.lastEffectAt, step.SavedAt)
		}
	}
	return plan, err
}

// hasStandingEffect is also true for a detached child that is still open.
func hasStandingEffect(child *record.CallRecord) bool {
	return !child.State.IsFinal() || child.State == base.StateDone && !child.IsCompensated
}

func (m *Machine) readSettledChild(id base.CallID) (*record.CallRecord, error) {
	child, err := m.ReadCall(&Draft{}, id)
	switch {
	case err != nil:
		return nil, refuseRedrive("the child call %s of the failed run is no longer stored", id)
	case child.HasPendingHook() || !child.State.IsFinal() && child.IsCancelRequested():
		return nil, base.Errorf(base.CodeSuspended, "the re-drive waits for the child call %s of the failed run, or for its hooks", id)
	}
	return &child, m.checkCompensations(id)
}

// checkCompensations returns nil if each call that a hook of the call id has made is done.
func (m *Machine) checkCompensations(id base.CallID) error {
	switch c := m.loadFirstCall(record.CompensationIndex, record.GetCompensationKey(id)); {
	case c == nil:
		return nil
	case c.State.IsFinal():
		return refuseRedrive("the compensation %s of call %s is %s and has no re-drive", c.ID, id, c.State)
	default:
		return base.Errorf(base.CodeSuspended, "the re-drive waits for the compensation %s of call %s", c.ID, id)
	}
}

// isReplayed reports whether the new run gets the saved outcome of step. That includes an error or a timeout past which the
// handler went on to a lasting effect, since another branch could add a second one.
func (t *takeover) isReplayed(step *record.Step) bool {
	switch step.Kind {
	case record.ValueStep:
		return !t.failed.IsAborted
	case record.ChildStep:
		child := t.children[step.GetChild()]
		if hasStandingEffect(child) || child.IsCompensated {
			return !child.IsCompensated
		}
		isCause := child.Error != nil && t.failed.Error != nil && strings.Contains(t.failed.Error.Message, child.Error.Message)
		return !isCause && child.FinishedAt <= t.lastEffectAt
	case record.SelectStep:
		selection, _ := record.DecodeSelection(step.Value) // An invalid one is undecided.
		return selection.Signal != "" || selection.IsTimeout && step.SavedAt <= t.lastEffectAt
	case record.ErrorStep:
		return len(step.Value) > 0 && step.SavedAt <= t.lastEffectAt
	default:
		return true
	}
}

func (m *Machine) applyTakeover(r *run, plan *takeover) {
	m.events[eventStepsTakenOver]++
	m.updateRun(r)
	r.Redrive, r.HasSteps, r.Error = &record.RunRedrive{Origin: r.Redrive.Origin, ExternalKey: plan.failed.ExternalKey}, len(plan.steps) > 0, nil
	if plan.failed.IsAborted { // The hook has voided the key.
		r.Redrive.ExternalKey = r.CallID
	}
	var retries []record.Step
	for _, step := range plan.steps {
		child := plan.children[step.GetChild()]
		isReplayed := plan.isReplayed(&step)
		if child != nil && (isReplayed || child.State != base.StateDone) {
			m.adoptChild(r, child.ID)
		}
		switch {
		case isReplayed:
			if step.Kind == record.SleepStep && len(step.Value) == 0 { // A cancel may have interrupted it.
				step.Value = binary.AppendVarint(nil, int64(step.StartedAt.Add(step.Duration)))
			}
			m.storage.SaveStep(r.ID, step)
		case step.Kind == record.ErrorStep:
			step.Value = nil
			m.storage.SaveStep(r.ID, step)
		default:
			retry := record.Step{StepKey: record.GetErrorKey(step.StepKey), Epoch: step.Epoch}
			if child != nil && child.State != base.StateDone {
				retry.FailedChild = child.ID
			}
			retries = append(retries, retry)
		}
	}
	for _, retry := range retries { // Last, since each replaces an earlier ErrorStep of its operation.
		m.storage.SaveStep(r.ID, retry)
	}
	m.storage.CopySignals(plan.failed.ID, r.ID)
	m.storage.SupersedeFailedRun(plan.failed.ID)
}

func (m *Machine) adoptChild(r *run, id base.CallID) {
	child := m.loadCall(id.Counter)
	if child == nil {
		return
	}
	m.editCall(child)
	options := child.GetOptions()
	options.Parent = r.ID
	child.Options, child.ParentState = &options, 0
	m.storage.AddEntry(record.ChildIndex, record.Entry{Key: int64(r.ID), Call: id.Counter})
}

// continueFailedChild makes the drafted child c a re-drive, if its step had made a call of the same method that failed or was cancelled.
func (m *Machine) continueFailedChild(r *run, key record.StepKey, c *call) {
	retry, _ := m.storage.LoadStep(r.ID, record.GetErrorKey(key))
	if retry.FailedChild.IsZero() {
		return
	}
	if failed := m.loadCall(retry.FailedChild.Counter); failed != nil && failed.Method == c.Method && failed.Shard == c.Shard {
		c.Options.Redrives = failed.ID
		m.continueFailedCall(c, &failed.CallRecord)
	}
	retry.FailedChild = base.CallID{}
	m.storage.SaveStep(r.ID, retry)
}

// keepFailedChild copies Step.FailedChild from the stored step that step replaces.
func (m *Machine) keepFailedChild(r *run, step *record.Step) {
	if r.Redrive != nil && step.Kind == record.ErrorStep {
		stored, _ := m.storage.LoadStep(r.ID, step.StepKey)
		step.FailedChild = cmp.Or(step.FailedChild, stored.FailedChild)
	}
}
