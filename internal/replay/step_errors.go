package replay

import (
	"encoding/json"
	"sync"
	"sync/atomic"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// An error is saved before the handler sees it, because the handler may react with work that no step records.
// It is removed again if the handler returns it, which asks for a retry of the failed operation (returned_errors.go).

// ChildWait is the kind of the operation Child.Wait. Only its errors are saved.
const ChildWait record.StepKind = "wait"

type errorState struct {
	// recordMutex guards records, and is held during the commit of one.
	recordMutex sync.Mutex
	records     map[record.StepKey]errorRecord
	// hasReturned says that the handler has returned.
	hasReturned atomic.Bool
	// hasUnsavedWork is set from NoteUnsavedWork until addUnsavedEffect.
	hasUnsavedWork atomic.Bool
	// inexactFailure is a failure that errors.As has rebuilt with a substitute for a wrapped error, until listUnvisited takes it.
	inexactFailure atomic.Pointer[failure]

	// latestFailures has the latest failure of each operation in this attempt.
	latestFailures map[record.StepKey]*failure
	// latest is the failure of the attempt's latest operation, or nil if that succeeded.
	latest *failure
	// effects has the attempt's Do steps, child steps and the Selects that consumed a signal, and unsavedEffect for other work, in order.
	effects []record.StepKey
	// failureCount counts the attempt's failures.
	failureCount int
}

// unsavedEffect stands for work that no step records.
var unsavedEffect = record.StepKey{Kind: "unsaved", Name: "(work outside steps)"}

// NoteUnsavedWork must precede a call that the handler makes outside steps, which can be a fallback. Any goroutine can call it.
func (h *History) NoteUnsavedWork() { h.hasUnsavedWork.Store(true) }

func (h *History) addUnsavedEffect() {
	if h.hasUnsavedWork.Swap(false) && h.failureCount > 0 {
		h.effects = append(h.effects, unsavedEffect)
	}
}

// BeginOperation must precede each operation. It returns the error that an earlier attempt got at this point, or nil.
func (h *History) BeginOperation(operation record.StepKey) error {
	h.latest = nil
	h.addUnsavedEffect()
	saved := h.steps[record.GetErrorKey(operation)]
	if saved == nil {
		return nil
	}
	if h.markVisited(saved); saved.isRetriedError() {
		return nil
	}
	h.recordMutex.Lock()
	defer h.recordMutex.Unlock()
	stored, isDecoded := h.records[operation]
	if !isDecoded {
		if err := json.Unmarshal(saved.Value, &stored); err != nil {
			return NewMismatch("the saved error of step %q cannot be decoded: %w", operation.Name, err)
		}
		setEntry(&h.records, operation, stored)
	}
	if previous := h.latestFailures[operation]; previous != nil && previous.index+1 >= stored.Count {
		return nil
	}
	return h.newOperationError(operation, stored, nil)
}

// FailOperation saves cause, and returns the error for the handler. That must not see an error which a later attempt lacks.
func (h *History) FailOperation(operation record.StepKey, cause error) error {
	encoded := encodeError(cause)
	h.recordMutex.Lock()
	defer h.recordMutex.Unlock()
	stored := h.records[operation].appendError(encoded)
	stored.WorkCount = h.workCount
	if err := h.commitRecord(operation, stored); err != nil {
		return err
	}
	return h.newOperationError(operation, stored, cause)
}

// commitRecord needs recordMutex.
func (h *History) commitRecord(operation record.StepKey, stored errorRecord) error {
	value := stored.encodeValue()
	if stored.Count > 1 && len(value) > maxErrorRecordBytes {
		return NewMismatch("the %d errors of step %q exceed %d bytes, so the kernel repeats it until it succeeds; "+
			"use another step name in each iteration of a loop", stored.Count, operation.Name, maxErrorRecordBytes)
	}
	err := h.host.SaveStep(record.Step{StepKey: record.GetErrorKey(operation), Value: value})
	if err == nil {
		setEntry(&h.records, operation, stored)
	}
	return err
}

// newOperationError returns the next error of stored. original is nil in a replay.
func (h *History) newOperationError(operation record.StepKey, stored errorRecord, original error) error {
	h.latest = h.addFailure(operation)
	h.latest.workCount, h.latest.isReplayed = stored.WorkCount, original == nil
	err := &operationError{failure: h.latest, encoded: stored.getError(h.latest.index), original: original, probes: stored.Probes}
	if h.latest.message = err.Error(); err.encoded.IsPermanent {
		return base.MarkPermanent(err)
	}
	return err
}

// childError is the error of a failed or cancelled child. Its call record holds it, so every attempt gets the same.
type childError struct {
	error
	*failure
}

func (e *childError) Unwrap() error { return e.error }

// Is implements errors.Is.
func (e *childError) Is(target error) bool {
	e.addToCollector(target)
	return false
}

// FailChild saves that the handler gets cause as the result of the child step name, and returns the error for the handler.
// cause is nil if the handler gets a status instead.
func (h *History) FailChild(name string, cause error) error {
	key := record.StepKey{Kind: record.FailureStep, Name: name}
	// A refused re-drive saves the step without a Sequence, which IsDeferred needs.
	if saved := h.steps[key]; (saved == nil || saved.Sequence == 0) && h.latestFailures[key] == nil {
		if err := h.host.SaveStep(record.Step{StepKey: key}); err != nil {
			return err
		}
	}
	if cause == nil {
		return nil
	}
	added := h.addFailure(key)
	added.message = cause.Error()
	return &childError{cause, added}
}
