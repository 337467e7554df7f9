package scheduler

import (
	"container/heap"
	"time"
)

// MaxCharge bounds the time that one task counts for. The others' advantage after a stall of the process is therefore short.
const MaxCharge = 250 * time.Millisecond

// Estimate predicts the duration of a function as the shorter of its latest two, so a single stall changes nothing.
type Estimate [2]time.Duration

// Record adds the latest duration.
func (e *Estimate) Record(duration time.Duration) { e[0], e[1] = e[1], duration }

// GetDuration returns the prediction.
func (e *Estimate) GetDuration() time.Duration { return min(e[0], e[1]) }

// share is one member of a timeSharing, whose value has type T.
type share[T any] struct {
	value T
	// serviceTime is the time that it has used, raised to the virtual time of each of its activations.
	serviceTime time.Duration
	estimate    Estimate
	// turnNumber orders equal finish times.
	turnNumber uint64
	// position is the index in timeSharing.active plus 1, or 0.
	position int
}

func (s *share[T]) isActive() bool { return s.position != 0 }

// getFinishTime returns what serviceTime is expected to be after the next task.
func (s *share[T]) getFinishTime() time.Duration {
	return s.serviceTime + min(s.estimate.GetDuration(), MaxCharge)
}

// timeSharing gives its active shares equal time (journal/fair-queues.md). The next is the one that would have used least after its
// task, so a short task does not wait for a round of long ones. Shares that use no time take turns. The zero value is empty.
type timeSharing[T any] struct {
	active shareHeap[T]
	// virtualTime is the highest serviceTime with which a turn has started. A share earns no time while it is inactive.
	virtualTime time.Duration
	turnCount   uint64
}

// activate requires an inactive share.
func (t *timeSharing[T]) activate(s *share[T]) {
	t.turnCount++
	s.serviceTime, s.turnNumber = max(s.serviceTime, t.virtualTime), t.turnCount
	heap.Push(&t.active, s)
}

// getNext returns nil if no share is active.
func (t *timeSharing[T]) getNext() *share[T] {
	if len(t.active) == 0 {
		return nil
	}
	return t.active[0]
}

func (t *timeSharing[T]) deactivateNext() { heap.Pop(&t.active) }

// startTurn puts the next share behind its equals.
func (t *timeSharing[T]) startTurn() {
	t.turnCount++
	next := t.active[0]
	t.virtualTime, next.turnNumber = max(t.virtualTime, next.serviceTime), t.turnCount
	heap.Fix(&t.active, 0)
}

// chargeTurn adds the duration of the latest turn of s.
func (t *timeSharing[T]) chargeTurn(s *share[T], duration time.Duration) {
	s.serviceTime += min(duration, MaxCharge)
	if s.estimate.Record(duration); s.isActive() {
		heap.Fix(&t.active, s.position-1)
	}
}

// shareHeap implements heap.Interface.
type shareHeap[T any] []*share[T]

func (h *shareHeap[T]) Len() int { return len(*h) }

func (h *shareHeap[T]) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.getFinishTime() < b.getFinishTime() || a.getFinishTime() == b.getFinishTime() && a.turnNumber < b.turnNumber
}

func (h *shareHeap[T]) Swap(i, j int) {
	shares := *h
	shares[i], shares[j] = shares[j], shares[i]
	shares[i].position, shares[j].position = i+1, j+1
}

func (h *shareHeap[T]) Push(item any) {
	added, _ := item.(*share[T])
	*h = append(*h, added)
	added.position = len(*h)
}

func (h *shareHeap[T]) Pop() any {
	removed := (*h)[len(*h)-1]
	*h, removed.position = (*h)[:len(*h)-1], 0
	return removed
}
