package scheduler

import (
	"fmt"
	"slices"
)

// CheckInvariants returns an error if an invariant of Scheduler does not hold. methods must have each method
// that has a queued task or a used slot, with the number of slots that its attempts hold. entryCount is the
// number of entries whose IsQueued is true.
func (s *Scheduler[T]) CheckInvariants(methods map[*Method[T]]int, entryCount int) error {
	isListed := map[*queue[T]]bool{}
	for _, current := range s.ready.active {
		isListed[current.value] = true
	}
	var counts [classCount]int
	for method, heldSlots := range methods {
		if method.usedSlots != heldSlots {
			return fmt.Errorf("a method counts %d used slots, but its attempts hold %d", method.usedSlots, heldSlots)
		}
		for class := range classCount {
			q := &method.queues[class]
			if q.share.isActive() != isListed[q] || s.canServe(q) && !q.isRepresented() {
				return fmt.Errorf("a queue of class %d with %d tasks is missing from the ready ones", class, q.countTasks())
			}
			counts[class] += q.countTasks()
			entryCount -= q.countTasks()
		}
	}
	if counts != s.queuedCounts || entryCount != 0 {
		return fmt.Errorf("the queues hold %v tasks by class, the scheduler counts %v, and %d further entries are queued",
			counts, s.queuedCounts, entryCount)
	}
	return nil
}

// isRepresented reports whether findNextQueue would reach q.
func (q *queue[T]) isRepresented() bool {
	if gate := q.getGate(); gate != nil {
		return slices.ContainsFunc(gate.queues, func(other *queue[T]) bool { return other.share.isActive() })
	}
	return q.share.isActive()
}
