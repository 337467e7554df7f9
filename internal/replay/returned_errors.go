package replay

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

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
	// effectCount is the length of errorState.effects at the failure, and workCount is errorRecord.WorkCount.
	effectCount, workCount int
	// isDeferred is Step.IsDeferred of a replayed failure.
	isReplayed, isDeferred bool
	owner                  *History
	// message is the text of the error.
	message string
}

func compareFailures(a, b *failure) int { return cmp.Compare(a.position, b.position) }

// getStepKey returns the key of the ErrorStep or FailureStep that saves f.
func (f *failure) getStepKey() record.StepKey {
	if f.operation.Kind == record.FailureStep {
		return f.operation
	}
	return record.GetErrorKey(f.operation)
}

func (h *History) addFailure(operation record.StepKey) *failure {
	added := &failure{operation: operation, position: h.failureCount, effectCount: len(h.effects), owner: h}
	if saved := h.steps[added.getStepKey()]; saved != nil {
		added.isDeferred = saved.IsDeferred
	}
	if previous := h.latestFailures[operation]; previous != nil {
		added.index, added.keptCount = previous.index+1, previous.keptCount
		if previous.effectCount < added.effectCount {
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

// ListRetries returns the operations to repeat when the handler returns handlerErr: those whose errors it wraps, and the last one unless
// later steps exist, or other work has followed it and handlerErr lacks its text.
// It returns a mismatch error instead if the handler gives up on a replayed error that an earlier attempt continued past.
func (h *History) ListRetries(handlerErr error) (result Retries, _ error) {
	causes := h.collectFailures(handlerErr)
	h.addUnsavedEffect()
	if latest := h.latest; latest != nil && h.workCount <= latest.workCount {
		if latest.effectCount == len(h.effects) || latest.isQuotedBy(handlerErr) {
			causes = append(causes, latest)
		} else if !slices.Contains(causes, latest) {
			result.HandledStep = latest.operation.Name
		}
	} else if slices.Contains(causes, latest) && latest.isReplayed && h.hasUnvisitedWorkAfter(h.steps[record.GetErrorKey(latest.operation)]) {
		return result, NewMismatch("an earlier attempt continued past the error of step %q, and this one returned it; "+
			"test such an error with errors.Is or GetCode: %s", latest.operation.Name, handlerErr.Error())
	}
	if len(causes) == 0 {
		result.unrelatedErr = handlerErr
	}
	slices.SortFunc(causes, compareFailures)
	h.recordMutex.Lock()
	defer h.recordMutex.Unlock()
	for _, cause := range causes {
		result.retries = append(result.retries, retry{cause, h.records[cause.operation]})
	}
	result.effects, result.latestFailures = h.effects, maps.Clone(h.latestFailures)
	result.isAdded, result.isRemoved = maps.Clone(h.isAdded), maps.Clone(h.isRemoved)
	return result, nil
}

func (h *History) collectFailures(err error) []*failure {
	collector := &collectorError{owner: h}
	_ = errors.Is(err, collector)
	return collector.failures
}

// isQuotedBy reports whether err has the text of f, other than from a standard sentinel that it wraps, such as that of another timeout.
func (f *failure) isQuotedBy(err error) bool {
	count := strings.Count(err.Error(), f.message)
	if slices.ContainsFunc(standardTargets, func(target error) bool { return target.Error() == f.message && errors.Is(err, target) }) {
		count--
	}
	return count > 0
}

// HasLeftErrorPath reports whether saved lies between errors and their return, and this attempt has reached it without those errors.
func (h *History) HasLeftErrorPath(saved *SavedStep) bool {
	enclosesStep := func(errorStep *SavedStep) bool { return errorStep != nil && errorStep.Encloses(saved.Sequence) }
	if saved.IsOnReplayedPath || !saved.IsOnErrorPath && !slices.ContainsFunc(h.retried, enclosesStep) {
		return false
	}
	for operation := range h.latestFailures {
		if operation.Kind == record.FailureStep {
			operation.Kind = record.ChildStep
		}
		if errorStep := h.steps[record.GetErrorKey(operation)]; enclosesStep(errorStep) && errorStep.isRetriedError() {
			return false
		}
	}
	return true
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
