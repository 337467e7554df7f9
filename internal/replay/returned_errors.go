package replay

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/record"
)

// failure gives an error that the handler got an identity, by which it is found in the error that the handler returns.
type failure struct {
	// operation is the key of the FailureStep for the error of a child.
	operation record.StepKey
	// position and index count the earlier failures of the attempt and of the operation.
	position, index int
	// keptCount is the number of the operation's earlier failures that an effect has followed.
	keptCount int
	// effectCount is errorState.effectCount at the failure, and workCount is errorRecord.WorkCount.
	effectCount, workCount int
	// childCount is the length of errorState.childNames at the failure.
	childCount int
	isReplayed bool
	owner      *History
}

func (h *History) addFailure(operation record.StepKey) *failure {
	added := &failure{operation: operation, position: h.failureCount, effectCount: h.effectCount, childCount: len(h.childNames), owner: h}
	if previous := h.latestFailures[operation]; previous != nil {
		added.index, added.keptCount = previous.index+1, previous.keptCount
		if previous.effectCount < h.effectCount {
			added.keptCount = added.index
		}
	}
	h.failureCount++
	setEntry(&h.latestFailures, operation, added)
	return added
}

// collectorError is a target of errors.Is that matches nothing, and collects the failures in an error's tree.
type collectorError struct {
	owner    *History
	failures []*failure
}

func (*collectorError) Error() string { return "collector of step errors" }

// addToCollector reports whether target is a collectorError.
func (f *failure) addToCollector(target error) bool {
	collector, ok := target.(*collectorError) //nolint:errorlint // A target of errors.Is is not unwrapped.
	if ok && collector.owner == f.owner {
		collector.failures = append(collector.failures, f)
	}
	return ok
}

// NoteReturn must follow the return of the handler.
func (h *History) NoteReturn() { h.hasReturned.Store(true) }

// Retries holds the failed operations that the next attempt or a re-drive repeats.
type Retries struct {
	// retries is ordered by the time of the failure.
	retries    []retry
	childNames []string
	// childFailures and isRemoved are copies of errorState.latestFailures and History.isRemoved.
	childFailures map[record.StepKey]*failure
	isRemoved     map[string]bool
}

type retry struct {
	// step makes the operation run again.
	step record.Step
	// childCount is the number of childNames that precede the failure.
	childCount int
}

// ListRetries returns the operations to repeat when the handler returns handlerErr: those whose errors it wraps, and the last one unless
// later steps exist. It returns a mismatch error instead if the handler gives up on a replayed error that an earlier attempt continued past.
func (h *History) ListRetries(handlerErr error) (result Retries, _ error) {
	collector := &collectorError{owner: h}
	_ = errors.Is(handlerErr, collector)
	causes := collector.failures
	if latest := h.latest; latest != nil && h.workCount <= latest.workCount {
		causes = append(causes, latest)
	} else if slices.Contains(causes, latest) && latest.isReplayed && h.hasUnvisitedWorkAfter(h.steps[record.GetErrorKey(latest.operation)]) {
		return result, NewMismatch("an earlier attempt continued past the error of step %q, and this one returned it; "+
			"test such an error with errors.Is or GetCode: %s", latest.operation.Name, handlerErr.Error())
	}
	slices.SortFunc(causes, func(a, b *failure) int { return cmp.Compare(a.position, b.position) })
	isListed := map[record.StepKey]bool{}
	for _, cause := range causes {
		if !isListed[cause.operation] {
			isListed[cause.operation] = true
			result.retries = append(result.retries, retry{h.newRetryStep(cause), cause.childCount})
		}
	}
	result.childNames = h.childNames
	result.childFailures, result.isRemoved = maps.Clone(h.latestFailures), maps.Clone(h.isRemoved)
	return result, nil
}

// ListSteps returns the steps to save with the handler's error.
func (r Retries) ListSteps() (steps []record.Step) {
	for _, listed := range r.retries {
		steps = append(steps, listed.step)
	}
	return steps
}

// PlanRedrive returns the retries of a run that fails. An unfinished child, below which an effect may stand, can be the fallback for any
// earlier failure. It has to be continued, so it replaces the failures that precede its call. fallback is the last such child step, or "".
func (r Retries) PlanRedrive(isUnfinished func(name string) bool) (_ Retries, fallback string) {
	r.retries = slices.Clone(r.retries)
	for index, name := range r.childNames {
		precedesChild := func(listed retry) bool { return listed.childCount <= index }
		if r.isRemoved[name] || !slices.ContainsFunc(r.retries, precedesChild) || !isUnfinished(name) {
			continue
		}
		key, childCount := record.StepKey{Kind: record.FailureStep, Name: name}, len(r.childNames)
		if received := r.childFailures[key]; received != nil {
			childCount = received.childCount
		}
		r.retries, fallback = append(slices.DeleteFunc(r.retries, precedesChild), retry{newReturnedFailure(key), childCount}), name
	}
	return r, fallback
}

func newReturnedFailure(key record.StepKey) record.Step {
	return record.Step{StepKey: key, Value: []byte{1}}
}

func (h *History) newRetryStep(cause *failure) record.Step {
	if cause.operation.Kind == record.FailureStep {
		return newReturnedFailure(cause.operation)
	}
	h.recordMutex.Lock()
	defer h.recordMutex.Unlock()
	return record.Step{StepKey: record.GetErrorKey(cause.operation), Value: h.records[cause.operation].truncateErrors(cause.keptCount).encodeValue()}
}

// hasUnvisitedWorkAfter ignores a step that precedes errorStep, such as one that a deploy has removed: an attempt can also have
// died before it returned the error.
func (h *History) hasUnvisitedWorkAfter(errorStep *SavedStep) bool {
	for _, saved := range h.steps {
		isEarlier := saved.Sequence < errorStep.Sequence ||
			saved.Sequence == 0 && saved.SavedAt != 0 && saved.SavedAt < errorStep.SavedAt && saved.Attempt <= errorStep.Attempt
		if !saved.isVisited && !isEarlier && slices.Contains(workKinds, saved.Kind) && !h.isRemoved[saved.Name] {
			return true
		}
	}
	return false
}
