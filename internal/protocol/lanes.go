package protocol

const (
	// backlogPeriod gives the backlog lane one in this many starts while both lanes have tasks.
	backlogPeriod = 4
	// The backlog lane leaves one in spareSlotDivisor concurrency slots free, up to maxSpareSlots, so
	// that a fresh call need not wait for a slow handler to return.
	spareSlotDivisor = 8
	maxSpareSlots    = 8
)

// laneQueue is a FIFO queue per lane. Either lane can use the share that the other leaves.
type laneQueue struct {
	// backlog holds the runs that have not started and did not arrive in the fresh lane. fresh holds
	// all other tasks, so a retry or a resumed run does not wait behind a backlog.
	fresh, backlog queue[*task]
	popCount       uint
}

func (q *laneQueue) length() int { return q.fresh.length() + q.backlog.length() }

func (q *laneQueue) push(t *task) {
	if t.run != nil && t.run.Attempt == 0 && !t.run.isFresh {
		q.backlog.push(t)
	} else {
		q.fresh.push(t)
	}
}

func (q *laneQueue) pop() (t *task, isBacklog bool) {
	q.popCount++
	if q.backlog.length() > 0 && (q.fresh.length() == 0 || q.popCount%backlogPeriod == 0) {
		return q.backlog.pop(), true
	}
	return q.fresh.pop(), false
}

// getSlotLimit returns how many of a method's concurrency slots the next task of q may fill.
func (q *laneQueue) getSlotLimit(concurrencyLimit int) int {
	if q.fresh.length() > 0 {
		return concurrencyLimit
	}
	return concurrencyLimit - min(concurrencyLimit/spareSlotDivisor, maxSpareSlots)
}

func (m *method) countBacklogRuns() int {
	return m.txTasks.tasks.backlog.length() + m.attemptTasks.tasks.backlog.length()
}
