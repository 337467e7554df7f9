package engine

import (
	"reflect"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/deque"
)

// maxFIFODelay is the wait up to which a sourceQueue is served in order of arrival.
const maxFIFODelay = 50 * time.Millisecond

// Source identifies the function or the method from which an input comes. Waits have the zero Source.
type Source uintptr

// GetSource returns the Source of all closures of the function literal or declaration of fn.
func GetSource(fn any) Source { return Source(reflect.ValueOf(fn).Pointer()) }

// GetMethodSource returns the Source of the inputs that belong to method.
func GetMethodSource(method base.MethodName) Source {
	return Source(xxhash.Sum64String(method.Service) + 3*xxhash.Sum64String(method.Name))
}

func getInputSource(in input) Source {
	if turn, isResult := in.(*resultTurn); isResult {
		return turn.source
	}
	return in.(*operation).source
}

// sourceQueue holds the inputs of one class. If their order matters, only popOldest takes them, and otherwise only pop.
//
// Once pop finds a wait of maxFIFODelay, each Source gets a subqueue, and the subqueues get equal time. The delay of an
// input then depends on the number of sources, and not on the bursts of other sources. A subqueue that is itself delayed
// is served from both ends, which count separately, so that later inputs of the same Source pass a burst too.
//
// Invariants:
//   - The inputs in arrivals are newer than those in subqueues.
//   - No subqueue is empty.
type sourceQueue struct {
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

func (q *sourceQueue) push(in queuedInput) {
	q.length++
	q.arrivals.PushBack(in)
}

// getOldest requires a queue that is not empty.
func (q *sourceQueue) getOldest() queuedInput {
	if len(q.subqueues) == 0 {
		return q.arrivals.Front()
	}
	oldest := q.subqueues[0].inputs.Front()
	for _, s := range q.subqueues[1:] {
		if s.inputs.Front().number < oldest.number {
			oldest = s.inputs.Front()
		}
	}
	return oldest
}

// findOldest returns the oldest input that one of source would wait for.
func (q *sourceQueue) findOldest(source Source) (oldest queuedInput, found bool) {
	if index := q.findSubqueue(source); index >= 0 {
		return q.subqueues[index].inputs.Front(), true
	}
	if q.arrivals.Len() > 0 {
		return q.arrivals.Front(), true
	}
	return oldest, false
}

// findSubqueue returns an index, or -1.
func (q *sourceQueue) findSubqueue(source Source) int {
	return slices.IndexFunc(q.subqueues, func(s *subqueue) bool { return s.source == source })
}

// popOldest requires a queue without subqueues.
func (q *sourceQueue) popOldest() queuedInput {
	q.length, q.uncharged = q.length-1, nil
	return q.arrivals.PopFront()
}

// pop returns an input whose number is at most maxNumber, as that of the oldest must be.
func (q *sourceQueue) pop(now time.Duration, maxNumber uint64) input {
	if len(q.subqueues) == 0 && now-q.arrivals.Front().queuedAt <= maxFIFODelay {
		return q.popOldest().input
	}
	q.length--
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

func (q *sourceQueue) distributeArrivals() {
	for q.arrivals.Len() > 0 {
		in := q.arrivals.PopFront()
		source := getInputSource(in.input)
		index := q.findSubqueue(source)
		if index < 0 {
			index, q.subqueues = len(q.subqueues), append(q.subqueues, &subqueue{source: source})
		}
		q.subqueues[index].inputs.PushBack(in)
	}
}

// chooseEnd returns the eligible end with the least service time, and the index of its subqueue.
func (q *sourceQueue) chooseEnd(now time.Duration, maxNumber uint64) (chosenIndex int, chosenTime *time.Duration) {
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

// chargeDuration takes the duration of the latest popped input.
func (q *sourceQueue) chargeDuration(duration time.Duration) {
	if q.uncharged != nil {
		*q.uncharged += duration
		q.uncharged = nil
	}
}
