package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// Job is one execution of an application function.
type Job struct {
	Function Function
	// Call is set for a ResultHook or CompensateHook, and Run for the other kinds. They point into
	// the machine, and are valid until it is next modified.
	Call *record.CallRecord
	Run  *record.RunRecord
	// Timeout is the attempt timeout of a handler, or 0.
	Timeout time.Duration
	task    *task
}

// GetCallID returns the call on whose behalf the job runs.
func (j Job) GetCallID() base.CallID { return j.task.getCallID() }

func newJob(t *task, kind FunctionKind) Job {
	job := Job{Function: t.method.functions[kind], task: t}
	if t.call != nil {
		job.Call = &t.call.CallRecord
	} else {
		job.Run = &t.run.RunRecord
	}
	if kind.isHandler() {
		job.Timeout = t.method.policy.AttemptTimeout
	}
	return job
}

// NextJob serves the next runnable task, and returns false if there is none. If the job has a
// Function, the engine runs that in the transaction and calls FinishJob.
func (m *Machine) NextJob() (Job, bool) {
	if !m.canExecute() {
		return Job{}, false
	}
	t := m.popTask()
	if t == nil {
		return Job{}, false
	}
	return m.serveTask(t), true
}

// NextResultJob is NextJob for the result hooks of the calls that this transaction has finished. They
// commit with the final state, so no batch limit applies to them.
func (m *Machine) NextResultJob() (Job, bool) {
	for finished := &m.transaction.finishedCalls; finished.length() > 0; {
		t := &finished.pop().task
		if t.queuedIn != nil {
			t.queuedIn = nil
			return m.serveTask(t), true
		}
	}
	return Job{}, false
}

func (m *Machine) serveTask(t *task) Job {
	switch kind, _ := t.getNextFunction(); {
	case !t.method.has(kind):
		m.handleMissingFunction(t, kind)
	case t.run != nil && t.run.parked:
		m.unparkRun(t.run)
	case !m.admitSuspect(t, kind): // Release schedules the task again.
	case kind.runsAsAttempt():
		m.beginAttempt(t.run, kind)
	default:
		if kind == ShortHandler {
			m.countAttempt(t.run)
		}
		return newJob(t, kind)
	}
	return Job{}
}

func (m *Machine) countAttempt(r *run) {
	if r.Attempt == 0 {
		r.task.method.admission.starts.addEvent(m.now.Monotonic)
	}
	m.updateRun(r)
	r.State = base.StateRunning
	r.Attempt++
}

// handleMissingFunction serves a task whose function this release has not registered.
func (m *Machine) handleMissingFunction(t *task, kind FunctionKind) {
	switch {
	case kind == ShortHandler:
		m.finishRun(t.run, base.StateFailed, nil, convertError(m.newMissingFunctionError(t.method, "handler")))
		t.run.Rejected = true
	case t.requiresHook(kind):
		m.failHook(t, m.newMissingFunctionError(t.method, "hook"))
	default:
		m.completeHook(t, kind)
	}
}

// requiresHook reports whether t has to wait for a release that registers the hook of kind.
func (t *task) requiresHook(kind FunctionKind) bool {
	switch {
	case t.method.name.IsTimer():
		return true
	case kind == AbortHook:
		return !t.method.hasHandler()
	default: // A failure proves that an earlier release had the hook.
		return t.getExecution().Failures > 0
	}
}

// FinishJob records the outcome of a job's function.
func (m *Machine) FinishJob(job Job, response []byte, err error) {
	m.finishFunction(job.task, job.Function.Kind(), response, err)
}

func (m *Machine) finishFunction(t *task, kind FunctionKind, response []byte, err error) {
	switch {
	case kind.isHandler() && err == nil:
		m.finishRun(t.run, base.StateDone, response, nil)
	case kind.isHandler():
		m.failHandler(t.run, err)
	case err == nil:
		m.completeHook(t, kind)
	default:
		m.failHook(t, err)
	}
}

// PostponeJob delays a job whose transaction was rolled back, without counting a failure.
func (m *Machine) PostponeJob(job Job, delay time.Duration) {
	m.delayExecution(m.adjustExecution(job.task), delay)
	m.scheduleTask(job.task)
}

func (m *Machine) failHandler(r *run, err error) {
	isExhausted := r.Execution.Failures+1 >= r.task.method.policy.Retry.MaxAttempts && !r.CancelDisabled
	if isExhausted || base.IsPermanent(err) {
		m.finishRun(r, base.StateFailed, nil, convertHandlerError(err))
		return
	}
	m.events[eventHandlerRetried]++
	m.updateRun(r)
	r.Error = convertHandlerError(err)
	m.scheduleRetry(&r.task, nil)
}

func (m *Machine) failHook(t *task, err error) {
	m.events[eventHookFailed]++
	m.Warn("hook failed and will be retried", "method", t.method.name.String(), "call", t.getCallID(), "error", err)
	m.scheduleRetry(t, convertError(err))
	m.leaveOrderingAfterHook(t)
}

func (m *Machine) scheduleRetry(t *task, hookErr *base.Error) {
	execution, retry := m.editExecution(t), t.method.policy.Retry
	*execution = record.Execution{Failures: execution.Failures + 1, LastError: hookErr}
	m.delayExecution(execution, m.addJitter(computeBackoff(retry.InitialBackoff, retry.MaxBackoff, execution.Failures-1)))
}

func (m *Machine) completeHook(t *task, kind FunctionKind) {
	*m.editExecution(t) = record.Execution{}
	switch {
	case t.run != nil:
		m.closeRun(t.run)
	case kind == ResultHook:
		t.call.ResultPending = false
		m.leaveOrdering(t.call)
	default:
		t.call.CompensatePending = false
	}
	m.scheduleTask(t)
}

// RetryHooks ends the backoff or suspension of every hook that has failed.
func (m *Machine) RetryHooks() error {
	for _, t := range m.listTasks() {
		if t.getExecution().LastError != nil {
			m.editExecution(t).Suspended = false
			m.wakeTask(t)
		}
	}
	return nil
}
