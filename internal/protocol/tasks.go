package protocol

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/scheduler"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// task is the schedulable side of a record: the hooks of a call, or the handler and abort hook of
// a run. Exactly one of call and run is set.
type task struct {
	call   *call
	run    *run
	method *method
	entry  scheduler.Entry[*task]
	// timer waits for Execution.WakeAt.
	timer timer
	// suspensionCount sets the backoff of a suspended function.
	suspensionCount int
}

// taskScheduler is the machine's volatile state for running functions.
type taskScheduler struct {
	scheduler.Scheduler[*task]

	crashes       scheduler.CrashDetector
	crashBaseline crashBaseline
	// stableTimer resets Meta.UncleanExits, and quietTimer Meta.InQuietPeriod.
	stableTimer, quietTimer     timer
	parkedAttempts, parkedBytes int
	// advanceHookDuration is what the result hooks since the start of the latest Advance are expected to take.
	advanceHookDuration time.Duration
	// slotHolders includes fenced attempts that have not returned, whose runs may have left memory.
	slotHolders map[*Attempt]bool
	// nextEvictedDueAt is at most the earliest due time of an evicted record, and 0 only if there is none.
	nextEvictedDueAt undo.Value[base.WallTime]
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
	if c := t.call; c != nil {
		// With both hooks pending, failures alternate between them, so one cannot block the other.
		if c.ResultPending && (!c.CompensatePending || c.Hook.Failures%2 == 0) {
			return ResultHook, true
		}
		return CompensateHook, c.CompensatePending
	}
	switch r := t.run; {
	case r.State.IsFinal():
		return AbortHook, r.AbortPending && (len(r.attempts) == 0 || r.current != nil && r.current.resumingWait != nil)
	case r.State == 0, r.IsEvicted, r.Wait != nil && r.Execution.WakeAt == 0, r.current != nil && !r.parked && r.current.resumingWait == nil:
		return 0, false
	case t.method.has(LongHandler):
		return LongHandler, true
	default: // If that is missing too, serveTask rejects or suspends the run.
		return ShortHandler, true
	}
}

// scheduleTask queues t, or arms its timer, if it has something to run.
func (m *Machine) scheduleTask(t *task) {
	kind, isPending := t.getNextFunction()
	execution := t.getExecution()
	switch {
	case !isPending || !m.canExecute() || m.isHeld(t.run):
		m.stopTimer(&t.timer)
		m.dequeueTask(t)
	case execution.WakeAt != 0:
		m.dequeueTask(t)
		if !t.timer.isArmed() {
			m.armTimer(&t.timer, min(m.getDelayUntil(m.getWakeAt(execution)), execution.Delay), t)
		}
	default:
		m.stopTimer(&t.timer)
		m.scheduler.Enqueue(&t.entry, t, &t.method.tasks, t.getClass(kind), t.getLane(), t.getPrecedence())
	}
}

func (t *task) getClass(kind FunctionKind) scheduler.Class {
	switch {
	case kind == LongHandler:
		return scheduler.Attempt
	case kind == AbortHook:
		return scheduler.Abort
	case t.method.name.IsTimer():
		return scheduler.Timer
	case kind == ShortHandler && t.method.rateLimit != nil:
		return scheduler.GatedTransaction
	default:
		return scheduler.Transaction
	}
}

// getLane keeps only runs that have not started in the backlog lane, so that a retry, a resumed run or a
// hook does not wait behind a backlog.
func (t *task) getLane() wire.Lane {
	switch r := t.run; {
	case r != nil && r.State == base.StatePending && !r.isFresh:
		return wire.LaneBacklog
	case r != nil && r.current != nil && t.method.rateLimit != nil:
		return scheduler.LaneStarted
	default:
		return wire.LaneFresh
	}
}

// getPrecedence returns the default for the hooks of a call, which wait only for the writer.
func (t *task) getPrecedence() wire.Precedence {
	if t.run == nil {
		return wire.Precedence{}
	}
	return t.run.Precedence
}

func (m *Machine) dequeueTask(t *task) {
	if !t.entry.IsQueued() {
		return
	}
	m.scheduler.Remove(&t.entry)
	if t.run != nil {
		m.markForReconcile(&t.method.admission) // A shorter queue can allow a grant.
	}
}

// noteSchedulerRestart is part of Start.
func (m *Machine) noteSchedulerRestart() {
	var methods []*scheduler.Method[*task]
	for _, target := range listByMethod(m.getMethodSet()) {
		methods = append(methods, &target.tasks)
	}
	m.scheduler.NoteRestart(methods)
}

// popTask returns the next runnable task, or nil. After a rollback, Release queues it again.
func (m *Machine) popTask() *task {
	t, found := m.scheduler.Next()
	if found {
		m.dequeueTask(t)
		m.markForReconcile(t.getOwner())
	}
	return t
}

// delayExecution makes a task wait for delay. execution must be under edit or adjustment.
func (m *Machine) delayExecution(execution *record.Execution, delay time.Duration) {
	execution.WakeAt, execution.WakeOffset, execution.Delay = m.now.Wall.Add(delay), m.getClockOffset(), delay
}

func (t *task) handleTimer(m *Machine, _ *timer) { m.wakeTask(t) }

func (m *Machine) wakeTask(t *task) {
	m.adjustExecution(t).ClearDelay()
	if t.run != nil {
		t.run.Wait = nil
	}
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

// checkScheduler is part of CheckInvariants.
func (m *Machine) checkScheduler() error {
	heldSlots := map[*scheduler.Method[*task]]int{}
	var executions []*record.Execution
	entryCount, parkedCount := 0, 0
	for _, t := range m.listTasks() {
		_, isPending := t.getNextFunction()
		if isWaiting := t.entry.IsQueued() || t.timer.isArmed(); isWaiting != (isPending && m.canExecute() && !m.isHeld(t.run)) {
			return fmt.Errorf("the task of call %s: has a function to run: %t; is queued or has a timer: %t", t.getCallID(), isPending, isWaiting)
		}
		if t.entry.IsQueued() {
			entryCount++
		}
		if m.started.Get() { // Start has handled the markers of the previous process.
			executions = append(executions, t.getExecution())
		}
		if t.run != nil && t.run.parked {
			parkedCount++
		}
		heldSlots[&t.method.tasks] += 0
	}
	for a := range m.scheduler.slotHolders {
		if !slices.Contains(a.run.attempts, a) || a.parked || a.slotWaitCount > 0 && !a.keepsSlot && a == a.run.current {
			return fmt.Errorf("an attempt of call %s holds a slot, although it has returned or waits", a.run.CallID)
		}
		heldSlots[&a.run.task.method.tasks]++
	}
	if parkedCount != m.scheduler.parkedAttempts {
		return fmt.Errorf("%d runs are parked, but parkedAttempts is %d", parkedCount, m.scheduler.parkedAttempts)
	}
	return errors.Join(m.scheduler.CheckInvariants(heldSlots, entryCount), m.scheduler.crashes.CheckInvariants(executions))
}
