package protocol

import (
	"errors"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A function that does not fit its record is suspended, which uses up no retry. A deploy restarts the process,
// so Start tries each suspended function at once. The backoff covers code that changes without a restart, and
// step names that other runs have meanwhile shown to exist.
const (
	minSuspensionBackoff = time.Second
	maxSuspensionBackoff = 10 * time.Minute
)

// RequestError wraps the error of a long handler's request that could not be decoded. The application's
// handler has not run, so the attempt does not count, and needs no abort hook.
type RequestError struct{ error }

// NewRequestError returns a RequestError that wraps err.
func NewRequestError(err error) error { return RequestError{err} }

// Unwrap returns the codec's error.
func (e RequestError) Unwrap() error { return e.error }

// convertMismatch returns the stored form of a mismatch error.
func convertMismatch(err error) *base.Error {
	converted := convertError(err)
	converted.Code = base.CodeSuspended
	return converted
}

func (m *Machine) suspendTask(t *task, err error) {
	m.events[eventRunSuspended]++
	cause, execution := convertMismatch(err), m.editExecution(t)
	*execution = record.Execution{Failures: execution.Failures, LastError: cause, Suspended: true}
	m.delayExecution(execution, m.addJitter(base.ComputeBackoff(minSuspensionBackoff, maxSuspensionBackoff, t.suspensionCount)))
	t.suspensionCount++
	attributes := []any{"method", t.method.name.String(), "call", t.getCallID(), "error", cause.Message}
	r := t.run
	if r == nil || r.State.IsFinal() {
		m.Warn("a hook is suspended because it does not fit the deployed code", attributes...)
		execution.Failures++
		m.leaveOrderingAfterHook(t)
		return
	}
	m.Warn("a run is suspended because it does not fit the deployed code", attributes...)
	m.updateRun(r)
	r.Error = cause
	if errors.As(err, new(RequestError)) {
		r.Attempt--
	}
}

// resumeSuspendedTasks is part of Start.
func (m *Machine) resumeSuspendedTasks() {
	for _, t := range m.listTasks() {
		if !t.getExecution().Suspended {
			continue
		}
		execution := m.editExecution(t)
		execution.Suspended = false
		if execution.AttributedCrashCount == 0 { // Otherwise it waits for a quiet period.
			execution.ClearDelay()
		}
		if r := t.run; r != nil && !r.State.IsFinal() {
			m.updateRun(r)
			r.Error, r.Execution.LastError = nil, nil
		}
	}
}
