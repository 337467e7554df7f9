package engine

import (
	"reflect"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/deque"
)

// maxFIFODelay is the wait up to which a clientQueue is served in order of arrival.
const maxFIFODelay = 50 * time.Millisecond

// Source identifies the code that submits a transaction. Waits have the zero Source.
type Source uintptr

// GetSource returns the Source of all closures of the function literal or declaration of fn.
func GetSource(fn any) Source { return Source(reflect.ValueOf(fn).Pointer()) }

// clientQueue holds the inputs of classClient. Each has a task that waits for it, so the application bounds their
// number, and any order is valid.
//
// Once one has waited for maxFIFODelay, each Source gets a subqueue, and the subqueues get equal time. The delay of an
// input then depends on the number of sources, and not on the bursts of other sources. A subqueue that is itself delayed
// is served from both ends, which count separately, so that later inputs of the same Source pass a burst too.
//
// Invariants:
//   - The inputs in arrivals are newer than those in subqueues.
//   - No subqueue is empty.
type clientQueue struct {
	arrivals  deque.Deque[queuedInput]
	subqueues []*subqueue
	length    int
	// virtualTime is the service time of the latest end that was chosen, before that choice.
	virtualTime time.Duration
	// uncharged is the service time that lacks the duration of the latest popped input, or nil.
	uncharged *time.Duration
}

type subqueue struct {
	source Source
	inputs deque.Deque[queuedInput]
	// frontTime and backTime are the service times of the two ends.
	frontTime, backTime time.Duration
}

func (q *clientQueue) push(in queuedInput) {
	q.length++
	q.arrivals.PushBack(in)
}

// getOldestNumber requires a queue that is not empty.
func (q *clientQueue) getOldestNumber() uint64 {
	if len(q.subqueues) == 0 {
		return q.arrivals.Front().number
	}
	number := q.subqueues[0].inputs.Front().number
	for _, s := range q.subqueues[1:] {
		number = min(number, s.inputs.Front().number)
	}
	return number
}

// pop returns an input whose number is at most maxNumber, as that of the oldest must be.
func (q *clientQueue) pop(now time.Duration, maxNumber uint64) input {
	q.length--
	if len(q.subqueues) == 0 && now-q.arrivals.Front().queuedAt <= maxFIFODelay {
		return q.arrivals.PopFront().input
	}
	q.distributeArrivals()
	index, serviceTime := q.chooseEnd(now, maxNumber)
	q.virtualTime, q.uncharged = *serviceTime, serviceTime
	*serviceTime++ // The ends alternate even if the clock does not advance.
	chosen := q.subqueues[index]
	if chosen.inputs.Len() == 1 {
		q.subqueues = slices.Delete(q.subqueues, index, index+1)
	}
	if serviceTime == &chosen.backTime {
		return chosen.inputs.PopBack().input
	}
	return chosen.inputs.PopFront().input
}

func (q *clientQueue) distributeArrivals() {
	for q.arrivals.Len() > 0 {
		in := q.arrivals.PopFront()
		source := in.input.(*operation).source
		index := slices.IndexFunc(q.subqueues, func(s *subqueue) bool { return s.source == source })
		if index < 0 {
			index, q.subqueues = len(q.subqueues), append(q.subqueues, &subqueue{source: source})
		}
		q.subqueues[index].inputs.PushBack(in)
	}
}

// chooseEnd returns the eligible end with the least service time, and the index of its subqueue.
func (q *clientQueue) chooseEnd(now time.Duration, maxNumber uint64) (chosenIndex int, chosenTime *time.Duration) {
	for index, s := range q.subqueues {
		// An end earns no time while it is idle.
		s.frontTime, s.backTime = max(s.frontTime, q.virtualTime), max(s.backTime, q.virtualTime)
		if s.inputs.Front().number <= maxNumber && (chosenTime == nil || s.frontTime < *chosenTime) {
			chosenIndex, chosenTime = index, &s.frontTime
		}
		if s.inputs.Back().number <= maxNumber && now-s.inputs.Front().queuedAt > maxFIFODelay && s.backTime < *chosenTime {
			chosenIndex, chosenTime = index, &s.backTime
		}
	}
	return chosenIndex, chosenTime
}

// needsCharge reports whether the duration of the latest popped input affects the order.
func (q *clientQueue) needsCharge() bool { return q.uncharged != nil }

// chargeDuration takes that duration. A single long transaction counts as at most maxFIFODelay.
func (q *clientQueue) chargeDuration(duration time.Duration) {
	*q.uncharged += min(duration, maxFIFODelay)
	q.uncharged = nil
}
