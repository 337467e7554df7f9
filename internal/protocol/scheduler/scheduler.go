// Package scheduler decides which task of an instance runs next, and which function has killed the process.
// It has no clock, timer or storage; package protocol applies its decisions to records.
package scheduler

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

// Class selects one of the queues of a method.
type Class uint8

// The classes.
const (
	// Transaction has the short handlers and the hooks of calls.
	Transaction Class = iota
	// Timer has the hooks of timers.
	Timer
	// Attempt has the long handlers, which need a concurrency slot.
	Attempt
	// Abort has the abort hooks, which share the slots with Attempt.
	Abort
	// GatedTransaction has the short handlers of a method with a Gate.
	GatedTransaction
	classCount
)

func (c Class) needsSlot() bool { return c == Attempt || c == Abort }

func (c Class) needsGate() bool { return c.needsSlot() || c == GatedTransaction }

// Scheduler orders the runnable tasks, whose type is T.
//
// It decides in two levels. The queues, one per method and class, get equal time, so neither a burst nor slow functions in one hold up
// another. Within a queue, selectTask chooses by priority, fairness key and lane, each of which is a FIFO list. No cost depends on the number
// of tasks or keys.
//
// Invariants:
//
//  1. An entry is in at most one queue.
//  2. A queue that can be served is in ready, or another one of its gate is. One that no longer can is skipped when it is reached.
//  3. A task that needs a slot is returned only while its method has a free one, and not after Stop.
//
// The state is volatile. It follows from the records, so a rollback needs no undo: the machine queues each
// task that the transaction has marked for reconciliation again. The zero value is empty.
type Scheduler[T any] struct {
	ready timeSharing[*queue[T]]
	// uncharged is the queue of the latest task from Next until ChargeTask, or nil.
	uncharged *queue[T]
	// queuedCounts has the number of entries of each class.
	queuedCounts [classCount]int
	isStopped    bool
	// restartedMethods is the argument of NoteRestart until the first task.
	restartedMethods []*Method[T]
}

// Entry is the handle of one task. It must not be copied while it is queued.
type Entry[T any] struct {
	node  node[T]
	queue *queue[T]
	flow  *flow[T]
	lane  wire.Lane
}

// IsQueued reports whether the task waits for Next.
func (e *Entry[T]) IsQueued() bool { return e.queue != nil }

// IsFirstAmongOtherFlows reports whether the queue of the task has other tasks, but none with the same precedence.
func (e *Entry[T]) IsFirstAmongOtherFlows() bool {
	return e.queue != nil && e.queue.countTasks() > 1 && e.flow.countTasks() == 1
}

// Method holds the queues and the concurrency slots of one method. It must not be copied once it is used.
type Method[T any] struct {
	// SlotLimit is the number of concurrency slots. It must not change while a task is queued.
	SlotLimit int

	queues    [classCount]queue[T]
	usedSlots int
	// gate is nil for most methods.
	gate *Gate[T]
	// lastSlotClass is the class of the latest task from Next that needed a slot.
	lastSlotClass Class
}

// CountUsedSlots returns the number of acquired slots. AcquireSlot can take it above SlotLimit.
func (m *Method[T]) CountUsedSlots() int { return m.usedSlots }

// HasFreeSlot reports whether fewer than SlotLimit slots are used.
func (m *Method[T]) HasFreeSlot() bool { return m.usedSlots < m.SlotLimit }

// CountQueued returns the number of the method's tasks of class in lane.
func (m *Method[T]) CountQueued(class Class, lane wire.Lane) int {
	return m.queues[class].laneLengths[lane]
}

// CountQueued returns the number of queued tasks of class, over all methods.
func (s *Scheduler[T]) CountQueued(class Class) int { return s.queuedCounts[class] }

// Enqueue appends task to a queue of method. If entry is already in that queue, it keeps its position and lane.
func (s *Scheduler[T]) Enqueue(entry *Entry[T], task T, method *Method[T], class Class, lane wire.Lane, precedence wire.Precedence) {
	q := &method.queues[class]
	if entry.queue == q {
		return
	}
	s.Remove(entry)
	q.method, q.class = method, class
	entry.queue, entry.lane, entry.node.value = q, lane, task
	q.add(entry, precedence)
	s.queuedCounts[class]++
	s.markReady(q)
}

// Remove takes entry out of its queue, if it is in one.
func (s *Scheduler[T]) Remove(entry *Entry[T]) {
	if q := entry.queue; q != nil {
		q.remove(entry)
		s.queuedCounts[q.class]--
		entry.queue = nil
	}
}

// Next returns the task to run next, which the caller must Remove. ChargeTask should follow.
func (s *Scheduler[T]) Next() (task T, found bool) {
	if s.restartedMethods != nil && s.HasReadyTask() {
		s.sortRestartedFlows()
	}
	q := s.findNextQueue()
	if s.uncharged = q; q == nil {
		return task, false
	}
	s.ready.startTurn()
	if q.class.needsSlot() {
		q.method.lastSlotClass = q.class
	}
	f := q.getNextFlow()
	if gate := q.getGate(); gate != nil {
		gate.endTurn(f)
	} else {
		f.moveToBack()
	}
	return f.selectTask(), true
}

// NoteRestart says that the tasks which are queued before the first task runs are those of an earlier process, whose order of turns is lost.
// The flows of methods then start with the shortest. In the order of their oldest tasks, a backlog would get the first turn after each failover.
func (s *Scheduler[T]) NoteRestart(methods []*Method[T]) { s.restartedMethods = methods }

func (s *Scheduler[T]) sortRestartedFlows() {
	for _, method := range s.restartedMethods {
		for class := range classCount {
			method.queues[class].sortFlows()
		}
	}
	s.restartedMethods = nil
}

// ChargeTask takes the time for which the latest task from Next has occupied the writer.
func (s *Scheduler[T]) ChargeTask(duration time.Duration) {
	if q := s.uncharged; q != nil {
		s.uncharged = nil
		s.ready.chargeTurn(&q.share, duration)
	}
}

// EstimateNextTask returns the expected duration of the task that Next would find, or 0 if there is none.
func (s *Scheduler[T]) EstimateNextTask() time.Duration {
	if q := s.findNextQueue(); q != nil {
		return q.share.estimate.GetDuration()
	}
	return 0
}

// HasReadyTask reports whether Next would find a task.
func (s *Scheduler[T]) HasReadyTask() bool { return s.findNextQueue() != nil }

func (s *Scheduler[T]) findNextQueue() *queue[T] {
	for next := s.ready.getNext(); next != nil; next = s.ready.getNext() {
		if s.canServe(next.value) {
			return next.value
		}
		s.ready.deactivateNext()
		if gate := next.value.getGate(); gate != nil {
			s.markGateReady(gate)
		}
	}
	return nil
}

// AcquireSlot takes a slot of method, even if none is free.
func (*Scheduler[T]) AcquireSlot(method *Method[T]) { method.usedSlots++ }

// ReleaseSlot returns a slot of method. The class that did not get the previous slot is offered it first.
func (s *Scheduler[T]) ReleaseSlot(method *Method[T]) {
	method.usedSlots--
	if method.lastSlotClass == Attempt {
		s.markReady(&method.queues[Abort])
	}
	s.markReady(&method.queues[Attempt])
	s.markReady(&method.queues[Abort])
}

// Stop makes Next skip every task that needs a slot.
func (s *Scheduler[T]) Stop() { s.isStopped = true }

func (s *Scheduler[T]) canServe(q *queue[T]) bool {
	if gate := q.getGate(); gate != nil {
		return gate.isOpen && s.selectGateQueue(gate) == q
	}
	return s.isRunnable(q)
}

// isRunnable is canServe without the gate.
func (s *Scheduler[T]) isRunnable(q *queue[T]) bool {
	switch {
	case q.countTasks() == 0:
		return false
	case !q.class.needsSlot():
		return true
	}
	return !s.isStopped && q.method.usedSlots < q.getSlotLimit()
}

func (s *Scheduler[T]) markReady(q *queue[T]) {
	if gate := q.getGate(); gate != nil {
		gate.HasNewTasks = gate.HasNewTasks || q.countTasks() > 0
		s.markGateReady(gate)
	} else {
		s.activate(q)
	}
}

func (s *Scheduler[T]) activate(q *queue[T]) {
	if !q.share.isActive() && s.canServe(q) {
		q.share.value = q
		s.ready.activate(&q.share)
	}
}
