package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// task is the schedulable side of a record: the hooks of a call, or the handler and abort hook of
// a run. Exactly one of call and run is set.
type task struct {
	call   *call
	run    *run
	method *method
	// queuedIn is the queue whose entry for the task counts. Entries in other queues are skipped.
	queuedIn *taskQueue
	// timer waits for Execution.WakeAt.
	timer timer
}

// taskQueue holds runnable tasks of one method.
type taskQueue struct {
	tasks laneQueue
	// limitedBy is the method whose concurrency slots the tasks need, or nil.
	limitedBy *method
	isReady   bool
}

// taskScheduler serves the task queues in turn, so that no method starves another.
type taskScheduler struct {
	ready queue[*taskQueue]
	// queuedTimers counts the queue entries that belong to timers.
	queuedTimers   int
	parkedAttempts int
	crashes        crashDetector
}

func (t *task) getOwner() reconciler {
	if t.call != nil {
		return t.call
	}
	return t.run
}

func (t *task) getCallID() base.CallID {
	if t.call != nil {
		return t.call.ID
	}
	return t.run.CallID
}

func (t *task) getExecution() *record.Execution {
	if t.call != nil {
		return &t.call.Hook
	}
	return &t.run.Execution
}

// editExecution returns the execution of t for a durable change.
func (m *Machine) editExecution(t *task) *record.Execution {
	if t.call != nil {
		m.editCall(t.call)
	} else {
		m.editRun(t.run)
	}
	return t.getExecution()
}

// adjustExecution returns the execution of t for a change that needs no write of its own.
func (m *Machine) adjustExecution(t *task) *record.Execution {
	if t.call != nil {
		m.saveCallImage(t.call)
	} else {
		m.saveRunImage(t.run)
	}
	return t.getExecution()
}

// getNextFunction returns what t has to run once Execution.WakeAt has passed.
func (t *task) getNextFunction() (kind FunctionKind, isPending bool) {
	if t.getExecution().Suspended {
		return 0, false
	}
	if c := t.call; c != nil {
		// With both hooks pending, failures alternate between them, so one cannot block the other.
		if c.ResultPending && (!c.CompensatePending || c.Hook.Failures%2 == 0) {
			return ResultHook, true
		}
		return CompensateHook, c.CompensatePending
	}
	switch r := t.run; {
	case r.State.IsFinal():
		return AbortHook, r.AbortPending && len(r.attempts) == 0
	case r.State == 0, r.awaitedChild != 0, r.current != nil && !r.parked:
		return 0, false
	case t.method.has(LongHandler):
		return LongHandler, true
	default: // A started run whose handler is missing waits for a release that has it.
		return ShortHandler, t.method.has(ShortHandler) || r.Attempt == 0
	}
}

// scheduleTask queues t, or arms its timer, if it has something to run.
func (m *Machine) scheduleTask(t *task) {
	kind, isPending := t.getNextFunction()
	execution := t.getExecution()
	switch {
	case !isPending || !m.canExecute():
		m.stopTimer(&t.timer)
		t.queuedIn = nil
	case execution.WakeAt != 0:
		t.queuedIn = nil
		if !t.timer.isArmed() {
			m.armTimer(&t.timer, min(m.getDelayUntil(execution.WakeAt), execution.Delay), t)
		}
	case kind.runsAsAttempt():
		m.enqueueTask(t, &t.method.attemptTasks)
	default:
		m.enqueueTask(t, &t.method.txTasks)
	}
}

func (m *Machine) enqueueTask(t *task, q *taskQueue) {
	m.stopTimer(&t.timer)
	if t.queuedIn == q {
		return
	}
	t.queuedIn = q
	q.tasks.push(t)
	if t.method.name.IsTimer() {
		m.scheduler.queuedTimers++
	}
	m.markQueueReady(q)
}

func (m *Machine) canServe(q *taskQueue) bool {
	limited := q.limitedBy
	switch {
	case q.tasks.length() == 0:
		return false
	case limited == nil:
		return true
	}
	return !m.stopping && limited.usedSlots < q.tasks.getSlotLimit(limited.policy.ConcurrencyLimit)
}

func (m *Machine) markQueueReady(q *taskQueue) {
	if !q.isReady && m.canServe(q) {
		q.isReady = true
		m.scheduler.ready.push(q)
	}
}

// popTask returns the next runnable task, or nil. After a rollback, Release queues it again.
func (m *Machine) popTask() *task {
	for m.scheduler.ready.length() > 0 {
		q := m.scheduler.ready.pop()
		q.isReady = false
		if !m.canServe(q) {
			continue
		}
		t, isBacklog := q.tasks.pop()
		if isBacklog {
			m.touch(&t.method.admission)
		}
		m.markQueueReady(q)
		if t.method.name.IsTimer() {
			m.scheduler.queuedTimers--
		}
		if t.queuedIn == q {
			t.queuedIn = nil
			m.touch(t.getOwner())
			return t
		}
	}
	return nil
}

// delayExecution makes a task wait for delay. execution must be under edit or adjustment.
func (m *Machine) delayExecution(execution *record.Execution, delay time.Duration) {
	execution.WakeAt, execution.Delay = m.now.Wall.Add(delay), delay
}

func (t *task) handleTimer(m *Machine, _ *timer) { m.wakeTask(t) }

func (m *Machine) wakeTask(t *task) {
	execution := m.adjustExecution(t)
	execution.WakeAt, execution.Delay = 0, 0
	m.scheduleTask(t)
}

// listTasks returns the tasks of all records in memory.
func (m *Machine) listTasks() []*task {
	tasks := make([]*task, 0, len(m.calls)+len(m.runs))
	for _, c := range listByKey(m.calls) {
		tasks = append(tasks, &c.task)
	}
	for _, r := range listByKey(m.runs) {
		tasks = append(tasks, &r.task)
	}
	return tasks
}
