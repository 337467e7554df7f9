package replay

import (
	"cmp"
	"errors"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/record"
)

// failure gives an error that the handler got an identity, by which it is found in the error that the handler returns.
type failure struct {
	// operation is the key of the FailureStep for the error of a child.
	operation record.StepKey
	// position and index count the earlier failures of the attempt and of the operation.
	position, index int
	// keptCount is the number of the operation's earlier failures that a Do or a child has followed.
	keptCount int
	// effectCount is errorState.effectCount at the failure, and workCount is errorRecord.WorkCount.
	effectCount, workCount int
	isReplayed             bool
	owner                  *History
}

func (h *History) addFailure(operation record.StepKey) *failure {
	added := &failure{operation: operation, position: h.failureCount, effectCount: h.effectCount, owner: h}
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

// ListRetries returns the steps to save when the handler returns handlerErr, so that the next attempt or a re-drive repeats
// the failed operations: those whose errors it wraps, and the last one unless later steps exist. It returns a mismatch error
// instead if the handler gives up on a replayed error that an earlier attempt continued past.
func (h *History) ListRetries(handlerErr error) (steps []record.Step, _ error) {
	collector := &collectorError{owner: h}
	_ = errors.Is(handlerErr, collector)
	causes := collector.failures
	if latest := h.latest; latest != nil && h.workCount <= latest.workCount {
		causes = append(causes, latest)
	} else if slices.Contains(causes, latest) && latest.isReplayed && h.hasUnvisitedWorkAfter(h.steps[record.GetErrorKey(latest.operation)]) {
		return nil, NewMismatch("an earlier attempt continued past the error of step %q, and this one returned it; "+
			"test such an error with errors.Is or GetCode: %s", latest.operation.Name, handlerErr.Error())
	}
	isListed := map[record.StepKey]bool{}
	for _, cause := range h.selectRetriedFailures(causes) {
		if !isListed[cause.operation] {
			isListed[cause.operation] = true
			steps = append(steps, h.newRetryStep(cause))
		}
	}
	return steps, nil
}

// selectRetriedFailures returns the failures to repeat for causes, oldest first. A child that has failed after a part of its effects can
// be the fallback for any earlier failure. It has to be continued, so it takes the place of the causes that precede its call.
func (h *History) selectRetriedFailures(causes []*failure) []*failure {
	for _, partial := range h.partialFailures {
		count := len(causes)
		causes = slices.DeleteFunc(causes, func(cause *failure) bool { return cause.position < h.childPositions[partial.operation.Name] })
		if len(causes) < count {
			causes = append(causes, partial)
		}
	}
	slices.SortFunc(causes, func(a, b *failure) int { return cmp.Compare(a.position, b.position) })
	return causes
}

func (h *History) newRetryStep(cause *failure) record.Step {
	if cause.operation.Kind == record.FailureStep {
		return record.Step{StepKey: cause.operation, Value: []byte{1}}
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
