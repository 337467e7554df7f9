package replay

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/record"
)

// An error is saved before the handler sees it, because the handler may react with work that no step records.
// It is emptied again if the handler returns it, which asks for a retry of the failed operation.

// ChildWait is the kind of the operation Child.Wait. Only its errors are saved.
const ChildWait record.StepKind = "wait"

// errorRecord is the value of an ErrorStep.
type errorRecord struct {
	// Count is the number of times that the operation has failed, which a loop in the handler can raise above 1.
	Count int `json:"count"`
	// WorkCount is History.workCount at the latest failure.
	WorkCount int          `json:"work_count"`
	Error     encodedError `json:"error"`
}

type errorState struct {
	// returnedCounts has the number of errors that each operation has returned in this attempt.
	returnedCounts map[record.StepKey]int
	returned       []*operationError
	// latest is the error of the attempt's latest operation, or nil if that succeeded.
	latest *operationError
}

// operationError gives an error an identity, by which it is found in the error that the handler returns.
type operationError struct {
	error

	operation  record.StepKey
	workCount  int
	isReplayed bool
}

func (e *operationError) Unwrap() error { return e.error }

func (s *SavedStep) isRetriedError() bool { return s.Kind == record.ErrorStep && len(s.Value) == 0 }

func getFailedOperation(errorName string) record.StepKey {
	kind, name, _ := strings.Cut(errorName, ":")
	return record.StepKey{Kind: record.StepKind(kind), Name: name}
}

// BeginOperation must precede each operation. It returns the error that an earlier attempt got at this point, or nil.
func (h *History) BeginOperation(operation record.StepKey) error {
	h.latest = nil
	saved := h.steps[record.GetErrorKey(operation)]
	if saved == nil || saved.isRetriedError() {
		return nil
	}
	saved.isVisited = true
	var stored errorRecord
	if err := json.Unmarshal(saved.Value, &stored); err != nil {
		return NewMismatch("the saved error of step %q cannot be decoded: %w", operation.Name, err)
	}
	if h.returnedCounts[operation] >= stored.Count {
		return nil
	}
	return h.addError(&operationError{stored.Error.restoreError(), operation, stored.WorkCount, true})
}

// FailOperation returns the step that saves cause, and the error for the handler.
func (h *History) FailOperation(operation record.StepKey, cause error) (record.Step, error) {
	err := h.addError(&operationError{cause, operation, h.workCount, false})
	value, _ := json.Marshal(errorRecord{h.returnedCounts[operation], h.workCount, encodeError(cause)}) // Each field can be encoded.
	return record.Step{StepKey: record.GetErrorKey(operation), Value: value}, err
}

func (h *History) addError(err *operationError) error {
	setEntry(&h.returnedCounts, err.operation, h.returnedCounts[err.operation]+1)
	if h.latest = err; len(h.returned) > 0 && h.returned[len(h.returned)-1].operation == err.operation {
		h.returned = h.returned[:len(h.returned)-1] // A polling loop keeps only its latest error.
	}
	h.returned = append(h.returned, err)
	return err
}

// ListRetriedErrors returns the ErrorSteps to empty when the handler returns handlerErr: those that it wraps,
// and that of the last operation unless later steps exist. It returns a mismatch error instead if the
// handler gives up on a replayed error that an earlier attempt continued past.
func (h *History) ListRetriedErrors(handlerErr error) (keys []record.StepKey, _ error) {
	for _, err := range h.returned {
		isWrapped, hasLaterSteps := errors.Is(handlerErr, err), h.workCount > err.workCount
		if isWrapped && hasLaterSteps && err.isReplayed && err == h.latest && h.hasUnvisitedWorkAfter(h.steps[record.GetErrorKey(err.operation)]) {
			return nil, NewMismatch("an earlier attempt continued past the error of step %q, and this one returned it; "+
				"test such an error with errors.Is or GetCode: %s", err.operation.Name, err.Error())
		}
		if isWrapped || err == h.latest && !hasLaterSteps {
			keys = append(keys, record.GetErrorKey(err.operation))
		}
	}
	return keys, nil
}

// hasUnvisitedWorkAfter ignores a step that precedes failure, such as one that a deploy has removed: an attempt can also have
// died before it returned the error.
func (h *History) hasUnvisitedWorkAfter(failure *SavedStep) bool {
	for _, saved := range h.steps {
		isEarlier := saved.SavedAt != 0 && saved.SavedAt < failure.SavedAt && saved.Attempt <= failure.Attempt
		if !saved.isVisited && !isEarlier && slices.Contains(workKinds, saved.Kind) && !h.isRemoved[saved.Name] {
			return true
		}
	}
	return false
}
