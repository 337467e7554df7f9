package protocol

// Calls and runs are a quarter of all allocated bytes, so those that have left the machine are
// reused (journal/dense-throughput.md). Whatever keeps a pointer to one beyond its transaction has
// to count that in task.referenceCount, unless reconcile removes the pointer.

// freeList holds zeroed objects. Unlike a sync.Pool, it is deterministic.
type freeList[T any] []*T

func (l *freeList[T]) allocate() *T {
	last := len(*l) - 1
	if last < 0 {
		return new(T)
	}
	object := (*l)[last]
	(*l)[last] = nil
	*l = (*l)[:last]
	return object
}

// release takes object, to which nothing refers, unless l has limit objects.
func (l *freeList[T]) release(object *T, limit int) {
	if len(*l) < limit {
		*object = *new(T)
		*l = append(*l, object)
	}
}

func (t *task) isReferenced() bool { return t.referenceCount > 0 || t.timer.isArmed() }

// recycleCall may reuse c, which has left m.calls and its channel.
func (m *Machine) recycleCall(c *call) {
	if !c.touched && !c.task.isReferenced() && !c.delivery.timer.isArmed() && !c.deadlineTimer.isArmed() {
		m.freeCalls.release(c, m.limits.BatchSize)
	}
}

// recycleRun may reuse r, which has left m.runs and its channel.
func (m *Machine) recycleRun(r *run) {
	if !r.touched && !r.task.isReferenced() && !r.resendTimer.isArmed() {
		m.freeRuns.release(r, m.limits.BatchSize)
	}
}
