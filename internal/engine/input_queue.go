package engine

import (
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
	// classClient holds the application's transactions and waits. Each has a task of its own, so any order is valid.
	classClient
	classCount
)

// maxFIFODelay is the wait up to which classClient is served in order of arrival.
const maxFIFODelay = 50 * time.Millisecond

// inputQueue orders the inputs that the writer has taken from the inbox (journal/input-fairness.md).
//
// The classes take turns, so a burst in one delays another by at most one input per input. A frame holds many
// results, acks or cancels, so that favors the work that finishes calls. Taking an input costs constant time.
//
// Invariants:
//   - Each class keeps its order, except that a delayed classClient is served from both ends. Those get equal time,
//     so a burst of large transactions leaves half of the writer to later small ones.
//   - No input overtakes a peer's Hello, which may prove that the database has lost commits (G8).
//   - No input of classControl overtakes one of classClient, so a shutdown follows the transactions before it.
type inputQueue struct {
	classes [classCount]deque.Deque[queuedInput]
	// hellos holds the numbers of the queued frames that contain a peer's Hello.
	hellos     deque.Deque[uint64]
	lastNumber uint64
	lastClass  inputClass
	length     int
	// now is the time at which the latest inputs were queued.
	now time.Duration
	// frontExcess is how much longer the front of a delayed classClient has been served than its back.
	frontExcess time.Duration
	// chargeSign is 1 if the latest pop chose that front, -1 if it chose that back, and otherwise 0.
	chargeSign int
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
	q.classes[getInputClass(in)].PushBack(queuedInput{in, q.lastNumber, q.now})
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
	q.length, q.chargeSign = q.length-1, 0
	inputs := &q.classes[q.lastClass]
	if q.lastClass == classClient && q.now-inputs.Front().queuedAt > maxFIFODelay && !q.followsHello(inputs.Back()) {
		if q.frontExcess > 0 {
			q.frontExcess, q.chargeSign = q.frontExcess-1, -1
			return inputs.PopBack().input
		}
		q.frontExcess, q.chargeSign = q.frontExcess+1, 1
	}
	next := inputs.PopFront()
	if q.hellos.Len() > 0 && q.hellos.Front() == next.number {
		q.hellos.PopFront()
	}
	return next.input
}

// needsCharge reports whether the duration of the latest popped input affects the order.
func (q *inputQueue) needsCharge() bool { return q.chargeSign != 0 }

// chargeDuration takes that duration. A single long transaction excludes its end for at most maxFIFODelay.
func (q *inputQueue) chargeDuration(duration time.Duration) {
	q.frontExcess, q.chargeSign = max(min(q.frontExcess+time.Duration(q.chargeSign)*duration, maxFIFODelay), -maxFIFODelay), 0
}

func (q *inputQueue) isEligible(class inputClass) bool {
	inputs, clients := &q.classes[class], &q.classes[classClient]
	if inputs.Len() == 0 || q.followsHello(inputs.Front()) {
		return false
	}
	return class != classControl || clients.Len() == 0 || inputs.Front().number < clients.Front().number
}

func (q *inputQueue) followsHello(queued queuedInput) bool {
	return q.hellos.Len() > 0 && q.hellos.Front() < queued.number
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
