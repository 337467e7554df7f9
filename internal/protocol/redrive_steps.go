package protocol

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A re-drive replays each step whose effect stands, and each decision that such an effect followed: an error, the failure of a child
// or the choice of a Select. Another branch could add a second effect. The exception is an error that the handler returned,
// unless its retry is deferred (deferred_retries.go).
// Any other step is replaced by an empty ErrorStep, which is how a retry marks an operation that has to run again.
//
// An effect can also follow a child whose end the handler never waited for. That child is deferred (deferred_children.go).

// takeover is what a re-drive knows of the failed run.
type takeover struct {
	failed record.FailedRun
	// steps is ordered by stepPosition.
	steps      []record.Step
	stepsByKey map[record.StepKey]*record.Step
	// children has the call of each ChildStep and each Step.FailedChild.
	children map[base.CallID]*record.CallRecord
	// effects has the steps whose effect stands or may stand, latest first. Consuming a signal is such an effect,
	// and so is work outside steps, for which the error before it stands.
	effects []*record.Step
	// selectSteps has the first SelectStep that chose each child.
	selectSteps map[base.CallID]*record.Step
	// isFollowed has the channels of the started children that are not done, and were directed to their instance. A compensated child
	// of such a channel is repeated there, so that WithSameInstanceAs leads to the steps of those children again.
	isFollowed map[record.ChannelID]bool
}

// stepPosition orders the steps of a run. Those without a sequence number are of an earlier format, and so precede the others.
type stepPosition struct {
	sequence uint64
	time     base.WallTime
}

func (p stepPosition) compareTo(other stepPosition) int {
	return cmp.Or(cmp.Compare(p.sequence, other.sequence), cmp.Compare(p.time, other.time))
}

func newTakeover(failed record.FailedRun, steps []record.Step, children map[base.CallID]*record.CallRecord) *takeover {
	t := &takeover{failed: failed, steps: steps, children: children, stepsByKey: map[record.StepKey]*record.Step{}}
	t.selectSteps, t.isFollowed = map[base.CallID]*record.Step{}, map[record.ChannelID]bool{}
	for _, child := range children {
		if child.State != base.StateDone && child.Attempt > 0 && child.GetOptions().Instance != "" {
			t.isFollowed[child.Channel] = true
		}
	}
	slices.SortStableFunc(steps, func(a, b record.Step) int { return t.getPosition(&a).compareTo(t.getPosition(&b)) })
	for index := range slices.Backward(steps) {
		step := &steps[index]
		selection := decodeSelection(step)
		if t.stepsByKey[step.StepKey] = step; t.mayHaveEffect(step) || selection.Signal != "" || step.PrecedesUnsavedWork() {
			t.effects = append(t.effects, step)
		}
		if !selection.Child.IsZero() {
			t.selectSteps[selection.Child] = step
		}
	}
	return t
}

// decodeSelection returns an undecided selection unless step is a valid SelectStep.
func decodeSelection(step *record.Step) (selection record.Selection) {
	if step.Kind == record.SelectStep {
		selection, _ = record.DecodeSelection(step.Value)
	}
	return selection
}

func (t *takeover) getPosition(step *record.Step) stepPosition {
	if step.SavedAt == 0 && !step.GetChild().IsZero() {
		return stepPosition{step.Sequence, t.children[step.GetChild()].CreatedAt}
	}
	return stepPosition{step.Sequence, step.SavedAt}
}

func (t *takeover) mayHaveEffect(step *record.Step) bool {
	if child := t.children[step.GetChild()]; child != nil {
		return child.MayHaveEffect()
	}
	return step.Kind == record.ValueStep && !t.failed.IsAborted
}

// isUndone reports whether step had a result, and runs again because a hook has undone it.
func (t *takeover) isUndone(step *record.Step) bool {
	return step.Kind == record.ValueStep && t.failed.IsAborted || step.Kind == record.ChildStep && t.children[step.GetChild()].IsCompensated
}

// isReplayed reports whether the new run gets the saved outcome of step.
func (t *takeover) isReplayed(step *record.Step) bool {
	switch step.Kind {
	case record.ValueStep:
		return !t.failed.IsAborted
	case record.ChildStep:
		if child := t.children[step.GetChild()]; !child.State.IsFinal() || child.State == base.StateDone {
			return !child.IsCompensated
		}
		return t.isFailureKept(step) || t.isDeferred(step)
	case record.FailureStep:
		childStep := t.stepsByKey[record.StepKey{Kind: record.ChildStep, Name: step.Name}]
		return childStep != nil && t.isFailureKept(childStep)
	case record.SentSignalStep: // A Do that runs again sends its signals itself.
		sent := decodeSentSignal(step)
		return t.stepsByKey[sent.getValueKey()] != nil && !t.failed.IsAborted
	case record.SelectStep:
		selection := decodeSelection(step)
		return selection.IsDecided() && t.isDecisionKept(t.getPosition(step))
	case record.ErrorStep:
		first := stepPosition{step.FirstSequence, step.SavedAt}
		if first.sequence == 0 && step.CountErrors() > 1 {
			first.time = 0 // SavedAt is that of the latest error.
		}
		return len(step.Value) > 0 && t.isDecisionKept(first)
	default:
		return true
	}
}

// mayRedriveChild reports whether the new run can repeat the child of step, which has failed or was cancelled.
func (t *takeover) mayRedriveChild(step *record.Step) bool {
	state := t.children[step.GetChild()].State
	return state.IsFinal() && state != base.StateDone && (step.Kind != record.ChildStep || !t.isFailureKept(step) || t.hasDeferredRetry(step))
}

func (t *takeover) hasDeferredRetry(childStep *record.Step) bool {
	failure := t.findFailureStep(childStep)
	return failure != nil && failure.IsDeferred
}

// isDecisionKept reports whether an effect may have followed the outcome that the handler got at position.
func (t *takeover) isDecisionKept(position stepPosition) bool {
	return len(t.effects) > 0 && position.compareTo(t.getPosition(t.effects[0])) <= 0
}

func (t *takeover) findFailureStep(childStep *record.Step) *record.Step {
	return t.stepsByKey[record.StepKey{Kind: record.FailureStep, Name: childStep.Name}]
}

// isFailureKept reports whether the handler may have gone on from the failure of the child of step to an effect, without returning it.
func (t *takeover) isFailureKept(step *record.Step) bool {
	failure := t.findFailureStep(step)
	switch {
	case failure != nil && len(failure.Value) > 0:
		return false
	case failure != nil && t.isDecisionKept(stepPosition{sequence: failure.FirstSequence}), t.isEndKept(step):
		return true
	default: // Under an earlier format, the handler can have waited for the child at any time since it ended.
		return step.Sequence == 0 && t.hasEffectAfterEnd(step)
	}
}

// hasEffectAfterEnd reports whether an effect was saved after the child of step had finished.
func (t *takeover) hasEffectAfterEnd(step *record.Step) bool {
	finishedAt := t.children[step.GetChild()].FinishedAt
	return slices.ContainsFunc(t.effects, func(effect *record.Step) bool {
		savedAt := t.getPosition(effect).time
		return effect != step && effect.Sequence >= step.Sequence && (savedAt >= finishedAt || savedAt == 0 && step.SavedAt == 0)
	})
}

// isDeferred reports whether step has a failed or cancelled child whose failure is neither returned nor kept, and which an effect may replace:
// one that followed a wait with another outcome, or the end, which the handler can have read from a status or from rows.
func (t *takeover) isDeferred(step *record.Step) bool {
	if step.Kind != record.ChildStep || step.Sequence == 0 {
		return false
	}
	if failure := t.findFailureStep(step); failure != nil && len(failure.Value) > 0 {
		return false
	}
	if child := t.children[step.GetChild()]; !child.State.IsFinal() || child.State == base.StateDone || t.isFailureKept(step) {
		return false
	}
	return step.FirstSequence != 0 && t.isDecisionKept(stepPosition{sequence: step.FirstSequence}) || t.hasEffectAfterEnd(step)
}

// isEndKept reports whether an effect may have followed the end of the child of step, which the handler knew without its error: the
// application cancelled the child, or a Select chose it.
func (t *takeover) isEndKept(step *record.Step) bool {
	if selectStep := t.selectSteps[step.GetChild()]; selectStep != nil && t.isReplayed(selectStep) {
		return true
	}
	child := t.children[step.GetChild()]
	isCancelledByApplication := child.State == base.StateCancelled && len(child.CancelRanges) > 0 && child.CancelRanges[0].FirstNumber == decidingCancel
	return isCancelledByApplication && t.isDecisionKept(t.getPosition(step)) && t.effects[0] != step
}

// listPossibleCauses returns the child steps of an earlier format whose failure is kept, although the run's error has its text and
// that of no child which is repeated.
func (t *takeover) listPossibleCauses() (names []string) {
	for index := range t.steps {
		step := &t.steps[index]
		if step.Kind != record.ChildStep || t.failed.Error == nil {
			continue
		}
		switch childErr := t.children[step.GetChild()].Error; {
		case childErr == nil || !t.children[step.GetChild()].State.IsFinal():
		case !strings.Contains(t.failed.Error.Error(), cmp.Or(childErr.Message, string(childErr.Code))):
		case !t.isFailureKept(step):
			return nil
		case step.Sequence == 0 && t.findFailureStep(step) == nil:
			names = append(names, step.Name)
		}
	}
	return names
}

// listInheritedSteps returns the steps of the new run. A later one replaces an earlier one with the same key.
func (t *takeover) listInheritedSteps() []record.Step {
	var inherited, retries []record.Step
	stepNames := map[base.CallID]string{}
	followsUndoneStep, nextSequence, returned := false, findLastSequence(t.steps)+1, t.listReturnedErrors()
	for index := range t.steps {
		if original := &t.steps[index]; original.Kind == record.ChildStep {
			stepNames[original.GetChild()] = original.Name
		}
	}
	t.markPendingSignals(stepNames)
	retryRank := t.rankSteps()
	for index, step := range t.steps {
		if step.Kind == record.SubmittedStep {
			continue
		}
		original := &t.steps[index]
		step.IsOnErrorPath = step.IsOnErrorPath || !step.IsOnReplayedPath && t.isOnErrorPath(original, returned)
		step.MustReplay = (step.MustReplay || followsUndoneStep) && t.mayHaveEffect(original) && !step.IsOnErrorPath
		step.IsDeferred = step.IsDeferred && step.Kind != record.ChildStep || t.isDeferred(original)
		followsUndoneStep = followsUndoneStep || t.isUndone(original)
		switch selection := decodeSelection(original); {
		case !t.isReplayed(original):
			if step.Kind == record.ErrorStep {
				inherited = append(inherited, t.newRetryStep(&step, nextSequence))
			} else if step.Kind != record.FailureStep && step.Kind != record.SentSignalStep {
				retry := t.newRetryStep(&step, nextSequence)
				if step.Sequence == 0 {
					retry.SetTakeoverRank(retryRank)
				}
				retries = append(retries, retry)
			}
			continue
		case step.Kind == record.SleepStep && len(step.Value) == 0: // A cancel may have interrupted it.
			step.Value = binary.AppendVarint(nil, int64(step.StartedAt.Add(step.Duration)))
		case !selection.Child.IsZero():
			selection.ChildStep = cmp.Or(selection.ChildStep, stepNames[selection.Child])
			step.Value = selection.Encode()
		}
		inherited = append(inherited, step)
	}
	return append(inherited, retries...)
}

// rankSteps gives a takeover rank to each step that has neither that nor a Sequence, and returns the rank of the added ErrorSteps.
func (t *takeover) rankSteps() (retryRank int64) {
	var rank int64
	for index := range t.steps {
		rank = max(rank, t.steps[index].GetTakeoverRank())
	}
	rank += 2 - rank%2
	for index := range t.steps {
		if step := &t.steps[index]; step.Sequence == 0 && step.GetTakeoverRank() == 0 {
			step.SetTakeoverRank(rank)
		}
	}
	return rank + 1
}

// newRetryStep returns the ErrorStep that makes the operation of step run again, after those of its errors that are kept.
func (t *takeover) newRetryStep(step *record.Step, sequence uint64) record.Step {
	if step.Kind == record.ErrorStep {
		retry := *step
		if retry.Value, retry.IsDeferred = nil, false; len(step.Value) > 0 {
			retry.FirstSequence = 0 // The handler did not return the error.
		}
		return retry
	}
	retry := record.Step{StepKey: record.GetErrorKey(step.StepKey)}
	if earlier := t.stepsByKey[retry.StepKey]; earlier != nil && t.isReplayed(earlier) {
		retry = *earlier
	}
	retry.Epoch, retry.Build, retry.Sequence, retry.MustReplay = step.Epoch, step.Build, sequence, step.MustReplay
	retry.IsOnErrorPath = step.IsOnErrorPath
	if child := t.children[step.GetChild()]; child != nil && (child.State != base.StateDone || step.Sequence != 0 && t.isFollowed[child.Channel]) {
		retry.FailedChild = child.ID
		if failure := t.findFailureStep(step); failure != nil && len(retry.Value) == 0 {
			retry.FirstSequence = failure.FirstSequence
		}
	}
	return retry
}

// listReturnedErrors returns the ErrorSteps and FailureSteps of the errors that an attempt has returned.
func (t *takeover) listReturnedErrors() (returned []*record.Step) {
	for index := range t.steps {
		step := &t.steps[index]
		if step.Kind == record.ErrorStep && (len(step.Value) == 0 || step.IsDeferred) || step.Kind == record.FailureStep && len(step.Value) > 0 {
			returned = append(returned, step)
		}
	}
	return returned
}

// isOnErrorPath reports whether step may lie between one of the errors returned and its return, so that a retry need not reach it.
func (*takeover) isOnErrorPath(step *record.Step, returned []*record.Step) bool {
	return slices.ContainsFunc(returned, func(failure *record.Step) bool { return failure.Encloses(step.Sequence) })
}
