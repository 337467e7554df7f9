package protocol

import "github.com/gulmarfreight/callkernel/internal/base"

// Calls and runs are a quarter of all allocated bytes, so those that have left the machine are
// reused (journal/dense-throughput.md). Whatever keeps a pointer to one beyond its transaction has
// to count that in task.referenceCount, unless reconcile removes the pointer.

// recycleObject zeroes object if list keeps it.
func recycleObject[T any](m *Machine, list *base.FreeList[T], object *T) {
	if list.Put(object, m.limits.BatchSize) {
		*object = *new(T)
	}
}

func (t *task) isReferenced() bool { return t.referenceCount > 0 || t.timer.isArmed() }

// recycleCall may reuse c, which has left m.calls and its channel.
func (m *Machine) recycleCall(c *call) {
	if !c.touched && !c.task.isReferenced() && !c.delivery.timer.isArmed() && !c.deadlineTimer.isArmed() {
		recycleObject(m, &m.freeCalls, c)
	}
}

// recycleRun may reuse r, which has left m.runs and its channel.
func (m *Machine) recycleRun(r *run) {
	if !r.touched && !r.task.isReferenced() && !r.resendTimer.isArmed() {
		recycleObject(m, &m.freeRuns, r)
	}
}
