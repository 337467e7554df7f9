package scheduler

import "github.com/gulmarfreight/callkernel/internal/wire"

const (
	// backlogPeriod gives the backlog lane one in this many starts while both lanes have tasks.
	backlogPeriod = 4
	// The backlog lane leaves one in spareSlotDivisor concurrency slots free, up to maxSpareSlots, so
	// that a fresh call need not wait for a slow handler to return.
	spareSlotDivisor = 8
	maxSpareSlots    = 8
)

// queue holds the tasks of one method and class. Either lane can use the share that the other leaves.
type queue[T any] struct {
	method        *Method[T]
	class         Class
	lanes         [wire.LaneCount]list[T]
	selectedCount uint
	// share is in Scheduler.ready while it is active.
	share share[*queue[T]]
}

func (q *queue[T]) countTasks() int {
	return q.lanes[wire.LaneFresh].length + q.lanes[wire.LaneBacklog].length
}

// selectTask returns the first task of one lane. q must have a task.
func (q *queue[T]) selectTask() T {
	fresh, backlog := &q.lanes[wire.LaneFresh], &q.lanes[wire.LaneBacklog]
	q.selectedCount++
	if backlog.length > 0 && (fresh.length == 0 || q.selectedCount%backlogPeriod == 0) {
		return backlog.first.value
	}
	return fresh.first.value
}

// getSlotLimit returns how many of the method's slots the next task of q may fill.
func (q *queue[T]) getSlotLimit() int {
	limit := q.method.SlotLimit
	if q.lanes[wire.LaneFresh].length > 0 {
		return limit
	}
	return limit - min(limit/spareSlotDivisor, maxSpareSlots)
}

// list is a doubly linked list. Unlike container/list it allocates nothing, since its owners embed the nodes.
type list[T any] struct {
	first, last *node[T]
	length      int
}

type node[T any] struct {
	previous, next *node[T]
	value          T
}

func (l *list[T]) push(added *node[T]) {
	if added.previous = l.last; l.last == nil {
		l.first = added
	} else {
		l.last.next = added
	}
	l.last = added
	l.length++
}

func (l *list[T]) remove(removed *node[T]) {
	if removed.previous == nil {
		l.first = removed.next
	} else {
		removed.previous.next = removed.next
	}
	if removed.next == nil {
		l.last = removed.previous
	} else {
		removed.next.previous = removed.previous
	}
	removed.previous, removed.next = nil, nil
	l.length--
}
