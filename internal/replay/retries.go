package replay

import (
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/record"
)

// Retries holds the failed operations that the next attempt or a re-drive repeats.
type Retries struct {
	// HandledStep, if set, is the last operation, whose error is not retried only because work outside steps has followed it.
	HandledStep string

	// retries has the failures of each operation in their order. deferred has the returned failures that stay saved.
	retries, deferred []retry
	// unrelatedErr is the handler's error, if that asks for no retry.
	unrelatedErr error
	// effects, latestFailures, isAdded and isRemoved are copies of the fields of History.
	effects            []record.StepKey
	latestFailures     map[record.StepKey]*failure
	isAdded, isRemoved map[string]bool
}

type retry struct {
	*failure

	// stored has the errors of the operation, unless that is a FailureStep.
	stored errorRecord
}

// isReplayable is false if errors.As has found a value in the operation's errors that a replay cannot rebuild.
func (r retry) isReplayable() bool {
	return !slices.ContainsFunc(r.stored.Probes, func(saved probe) bool { return saved.Ordinal == 0 && saved.Matches && saved.Cause == nil })
}

// listOperations returns the first of retries for each operation.
func listOperations(retries []retry) []retry {
	isListed := map[record.StepKey]bool{}
	return slices.DeleteFunc(slices.Clone(retries), func(listed retry) bool {
		wasListed := isListed[listed.operation]
		isListed[listed.operation] = true
		return wasListed
	})
}

// ListSteps returns the steps that make the operations run again.
func (r Retries) ListSteps() (steps []record.Step) {
	for _, listed := range listOperations(r.retries) {
		step := record.Step{StepKey: listed.getStepKey(), Value: []byte{1}}
		if step.Kind == record.ErrorStep {
			step.Value = listed.stored.truncateErrors(listed.keptCount).encodeValue()
		}
		steps = append(steps, step)
	}
	return steps
}

// NewStallError returns the mismatch error for a run that keeps failing without a retry because of HandledStep, and otherwise nil.
func (r Retries) NewStallError() error {
	if r.HandledStep == "" || r.unrelatedErr == nil {
		return nil
	}
	return NewMismatch("the handler keeps failing, and step %q is not retried, because a call outside steps followed its error "+
		"and may be its fallback; the run continues once the handler succeeds; to retry the step, deploy a handler that wraps its error with %%w: %s",
		r.HandledStep, r.unrelatedErr.Error())
}

// ListDeferredErrors returns the keys of the ErrorSteps and FailureSteps that stay saved although the handler has returned them.
func (r Retries) ListDeferredErrors() (keys []record.StepKey) {
	for _, listed := range listOperations(r.deferred) {
		keys = append(keys, listed.getStepKey())
	}
	return keys
}

// ListErrorsBeforeUnsavedWork returns the keys of the ErrorSteps and FailureSteps that work outside steps has followed.
func (r Retries) ListErrorsBeforeUnsavedWork() (keys []record.StepKey) {
	failures := slices.SortedFunc(maps.Values(r.latestFailures), compareFailures)
	if last := len(failures) - 1; last >= 0 && r.unrelatedErr != nil && failures[last].isQuotedBy(r.unrelatedErr) {
		failures = failures[:last] // The handler has formatted it with %v.
	}
	for _, latest := range failures {
		if slices.Contains(r.effects[latest.effectCount:], unsavedEffect) {
			keys = append(keys, latest.getStepKey())
		}
	}
	return keys
}

// countEffectsBefore returns the number of effects that precede all of failures.
func (r Retries) countEffectsBefore(failures []retry) int {
	count := len(r.effects)
	for _, listed := range failures {
		count = min(count, listed.effectCount)
	}
	return count
}

// SplitEffects returns the effects that follow only deferred errors, and those that follow a retried one.
func (r Retries) SplitEffects() (replayedPath, errorPath []record.StepKey) {
	end := r.countEffectsBefore(r.retries)
	return r.effects[min(r.countEffectsBefore(r.deferred), end):end], r.effects[end:]
}

// deferRetries moves the retries that match to r.deferred.
func (r Retries) deferRetries(matches func(retry) bool) Retries {
	all := r.retries
	r.retries, r.deferred = nil, slices.Clip(r.deferred)
	for _, listed := range all {
		if matches(listed) {
			r.deferred = append(r.deferred, listed)
		} else {
			r.retries = append(r.retries, listed)
		}
	}
	return r
}

// findLastEffect returns the highest index below end of an effect that follows a retried error and may stand, or -1.
func (r Retries) findLastEffect(end int, mayHaveEffect func(record.StepKey) bool) int {
	for index, start := end-1, r.countEffectsBefore(r.retries); index >= start; index-- {
		if key := r.effects[index]; !r.isRemoved[key.Name] && mayHaveEffect(key) {
			return index
		}
	}
	return -1
}

// PlanRedrive returns the retries of a run that fails. An unfinished child, below which an effect may stand, can be the fallback for any
// earlier failure. It has to be continued, so it defers the failures that precede its call. fallback is the last such child step, or "".
func (r Retries) PlanRedrive(isUnfinished func(name string) bool) (_ Retries, fallback string) {
	for index, effect := range r.effects {
		precedesChild := func(listed retry) bool { return listed.effectCount <= index }
		if effect.Kind != record.ChildStep || r.isRemoved[effect.Name] || !slices.ContainsFunc(r.retries, precedesChild) || !isUnfinished(effect.Name) {
			continue
		}
		key := record.StepKey{Kind: record.FailureStep, Name: effect.Name}
		received := r.latestFailures[key]
		if received == nil {
			received = &failure{operation: key, effectCount: len(r.effects)}
		}
		r = r.deferRetries(precedesChild)
		r.retries, fallback = append(r.retries, retry{failure: received}), effect.Name
	}
	return r, fallback
}

// KeepHandledErrors defers each error that an effect separates from a later one that is retried. That effect can be its fallback,
// in which case the handler succeeds once the later error has gone. fallback is the last such step, or "".
func (r Retries) KeepHandledErrors(mayHaveEffect func(record.StepKey) bool) (_ Retries, fallback string) {
	end := 0
	for _, listed := range r.retries {
		end = max(end, listed.effectCount)
	}
	index := r.findLastEffect(end, mayHaveEffect)
	kept := r.deferRetries(func(listed retry) bool {
		return listed.effectCount <= index && !r.isAdded[listed.operation.Name] && listed.isReplayable()
	})
	if len(kept.retries) == len(r.retries) {
		return r, ""
	}
	return kept, r.effects[index].Name
}

// KeepErrorsAfterUndoneSteps defers each error of a failing run that is followed by an effect, if a hook may undo a step before that effect.
// The re-drive gets the error again, so it can omit the effect only because the repeated step has selected another branch.
// It defers nothing after a Do that OnAbort undoes, or before a call outside steps: the error path could release the repeated step.
func (r Retries) KeepErrorsAfterUndoneSteps(mayHaveEffect, mayBeUndone func(record.StepKey) bool) Retries {
	index := r.findLastEffect(len(r.effects), func(key record.StepKey) bool { return key != unsavedEffect && mayHaveEffect(key) })
	if index < 0 || !slices.ContainsFunc(r.effects[:index], mayBeUndone) {
		return r
	}
	isAborted := func(key record.StepKey) bool { return key.Kind == record.ValueStep && mayBeUndone(key) }
	if before, errorPath := r.effects[:index], r.effects[r.countEffectsBefore(r.retries):]; slices.ContainsFunc(before, isAborted) ||
		slices.Contains(errorPath, unsavedEffect) {
		return r
	}
	return r.deferRetries(func(listed retry) bool { return listed.effectCount <= index && listed.isReplayable() })
}

// SelectDeferredRetries returns the retries that an earlier run has left to this one, and whether there are any.
func (r Retries) SelectDeferredRetries() (_ Retries, found bool) {
	r = r.deferRetries(func(listed retry) bool { return !listed.isDeferred })
	return r, len(r.retries) > 0
}
