package engine

import (
	"math"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/deque"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// inputClass selects the queue of an input.
type inputClass uint8

const (
	// classControl holds notices and the operations that have no other class.
	classControl inputClass = iota
	// classNetwork holds frames and connection events.
	classNetwork
	// classAttempt holds the operations of long handlers and abort hooks.
	classAttempt
	// classClient holds the application's transactions and waits.
	classClient
	classCount
)

// inputQueue orders the inputs that the writer has taken from the inbox (journal/input-fairness.md).
//
// The classes take turns, so a burst in one delays another by at most one input per input. A frame holds many results,
// acks or cancels, so that favors the work that finishes calls. The cost of taking an input does not depend on their number.
//
// Invariants:
//   - Each class keeps its order, except for classClient.
//   - No input overtakes a peer's Hello, which may prove that the database has lost commits (G8).
//   - No input of classControl overtakes one of classClient, so a shutdown follows the transactions before it.
type inputQueue struct {
	classes [classClient]deque.Deque[queuedInput]
	clients clientQueue
	// hellos holds the numbers of the queued frames that contain a peer's Hello.
	hellos     deque.Deque[uint64]
	lastNumber uint64
	lastClass  inputClass
	length     int
	// now is the time at which the latest inputs were queued.
	now time.Duration
}

type queuedInput struct {
	input
	// number gives the order of arrival.
	number   uint64
	queuedAt time.Duration
}

func (q *inputQueue) push(in input) {
	q.lastNumber++
	q.length++
	if class, queued := getInputClass(in), (queuedInput{in, q.lastNumber, q.now}); class == classClient {
		q.clients.push(queued)
	} else {
		q.classes[class].PushBack(queued)
	}
	if containsPeerHello(in) {
		q.hellos.PushBack(q.lastNumber)
	}
}

// pop requires a queue that is not empty. The oldest input is always eligible, so the loop ends.
func (q *inputQueue) pop() input {
	q.lastClass = (q.lastClass + 1) % classCount
	for !q.isEligible(q.lastClass) {
		q.lastClass = (q.lastClass + 1) % classCount
	}
	q.length, q.clients.uncharged = q.length-1, nil
	if q.lastClass == classClient {
		return q.clients.pop(q.now, q.getMaxNumber())
	}
	next := q.classes[q.lastClass].PopFront()
	if q.hellos.Len() > 0 && q.hellos.Front() == next.number {
		q.hellos.PopFront()
	}
	return next.input
}

func (q *inputQueue) isEligible(class inputClass) bool {
	if class == classClient {
		return q.clients.length > 0 && q.clients.getOldestNumber() <= q.getMaxNumber()
	}
	inputs := &q.classes[class]
	if inputs.Len() == 0 || inputs.Front().number > q.getMaxNumber() {
		return false
	}
	return class != classControl || q.clients.length == 0 || inputs.Front().number < q.clients.getOldestNumber()
}

// getMaxNumber returns the highest number of an input that would overtake no Hello.
func (q *inputQueue) getMaxNumber() uint64 {
	if q.hellos.Len() == 0 {
		return math.MaxUint64
	}
	return q.hellos.Front()
}

// getOldestTime returns when the oldest input of classNetwork or classAttempt was queued, or 0 if there is none. Those
// are the inputs that admitting fewer calls reduces.
func (q *inputQueue) getOldestTime() (oldest time.Duration) {
	if events := &q.classes[classNetwork]; events.Len() > 0 {
		oldest = getReceiveTime(events.Front().input)
	}
	if operations := &q.classes[classAttempt]; operations.Len() > 0 {
		oldest = base.PickEarliest(oldest, operations.Front().queuedAt)
	}
	return oldest
}

func (q *inputQueue) popAll() (inputs []input) {
	for q.length > 0 {
		inputs = append(inputs, q.pop())
	}
	return inputs
}

func getInputClass(in input) inputClass {
	switch in := in.(type) {
	case *frameInput, *connectionEvent:
		return classNetwork
	case *operation:
		return in.class
	default:
		return classControl
	}
}

// containsPeerHello ignores a Hello that this engine has sent to itself, which knows no more than its database.
func containsPeerHello(in input) bool {
	received, ok := in.(*frameInput)
	if !ok {
		return false
	}
	_, isLoopback := received.conn.(*loopbackConn)
	return !isLoopback && slices.ContainsFunc(received.frame.Messages, func(message wire.Message) bool {
		_, isHello := message.(*wire.Hello)
		return isHello
	})
}
