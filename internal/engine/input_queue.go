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
	// classControl holds the notices and operations that have no other class.
	classControl inputClass = iota
	// classInternal holds the notices of attempts, and the kernel's own reads and changes.
	classInternal
	// classHandshake holds the opening of a connection, and its frames until the first without a Hello.
	classHandshake
	// classNetwork holds the other frames and connection events.
	classNetwork
	// classResult holds the resultTurns.
	classResult
	// classAttempt holds the operations of long handlers and abort hooks.
	classAttempt
	// classClient holds the application's transactions and waits.
	classClient
	classCount
)

// networkWeight multiplies the share of classNetwork, whose results, acks and cancels finish the calls that classClient starts.
const networkWeight = 4

// inputQueue orders the inputs that the writer has taken from the inbox (journal/input-fairness.md, journal/fair-queues.md).
//
// The classes share the writer's time, so neither a burst nor slow functions in one hold up another. Classes that have used equal
// time take turns. The cost of taking an input does not depend on their number.
//
// Invariants:
//   - Each class below classResult keeps its order.
//   - No input overtakes a peer's Hello, which may prove that the database has lost commits (G8).
//   - No input of classNetwork overtakes one of classHandshake, so each connection keeps its order.
//   - No input of classControl overtakes one of classClient, so a shutdown follows the transactions before it.
type inputQueue struct {
	classes [classCount]sourceQueue
	// serviceTimes has the time that each class has used. A class earns none while it is idle, so they are raised to virtualTime.
	serviceTimes [classCount]time.Duration
	virtualTime  time.Duration
	// hellos holds the numbers of the queued frames that contain a peer's Hello.
	hellos deque.Deque[uint64]
	// newConnections holds the connections that have had no input of classNetwork.
	newConnections map[base.Conn]struct{}
	lastNumber     uint64
	lastClass      inputClass
	// needsCharge says that chargeDuration has not followed the latest pop.
	needsCharge bool
	length      int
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
	class := getInputClass(in)
	if class == classNetwork && q.isHandshake(in) {
		class = classHandshake
	}
	q.classes[class].push(queuedInput{in, q.lastNumber, q.now})
	if containsPeerHello(in) {
		q.hellos.PushBack(q.lastNumber)
	}
}

// isHandshake must be called once for each frame and connection event.
func (q *inputQueue) isHandshake(in input) bool {
	switch in := in.(type) {
	case *connectionEvent:
		if in.isOpening {
			if q.newConnections == nil {
				q.newConnections = map[base.Conn]struct{}{}
			}
			q.newConnections[in.conn] = struct{}{}
			return true
		}
		delete(q.newConnections, in.conn)
	case *frameInput:
		if _, isNew := q.newConnections[in.conn]; isNew && containsHello(in) {
			return true
		}
		delete(q.newConnections, in.conn)
	}
	return false
}

// pop requires a queue that is not empty. The oldest input is always eligible.
func (q *inputQueue) pop() input {
	chosen := classCount
	for offset := range classCount {
		if class := (q.lastClass + 1 + offset) % classCount; q.isEligible(class) {
			q.serviceTimes[class] = max(q.serviceTimes[class], q.virtualTime)
			if chosen == classCount || q.serviceTimes[class] < q.serviceTimes[chosen] {
				chosen = class
			}
		}
	}
	q.length, q.lastClass, q.virtualTime, q.needsCharge = q.length-1, chosen, q.serviceTimes[chosen], true
	if chosen >= classResult {
		return q.classes[chosen].pop(q.now, q.getMaxNumber())
	}
	next := q.classes[chosen].popOldest()
	if q.hellos.Len() > 0 && q.hellos.Front() == next.number {
		q.hellos.PopFront()
	}
	return next.input
}

// chargeDuration takes the duration of the latest popped input. A single long one counts as at most maxFIFODelay.
func (q *inputQueue) chargeDuration(duration time.Duration) {
	if !q.needsCharge {
		return
	}
	q.needsCharge, duration = false, min(duration, maxFIFODelay)
	q.classes[q.lastClass].chargeDuration(duration)
	if q.lastClass == classNetwork {
		duration /= networkWeight
	}
	q.serviceTimes[q.lastClass] += duration
}

func (q *inputQueue) isEligible(class inputClass) bool {
	if q.classes[class].length == 0 {
		return false
	}
	switch {
	case q.hellos.Len() > 0 && q.classes[class].getOldest().number > q.hellos.Front():
		return false
	case class == classControl:
		return !q.wouldOvertake(class, classClient)
	case class == classNetwork:
		return !q.wouldOvertake(class, classHandshake)
	default:
		return true
	}
}

func (q *inputQueue) wouldOvertake(class, other inputClass) bool {
	return q.classes[other].length > 0 && q.classes[other].getOldest().number < q.classes[class].getOldest().number
}

// getMaxNumber returns the highest number of an input that would overtake no Hello.
func (q *inputQueue) getMaxNumber() uint64 {
	if q.hellos.Len() == 0 {
		return math.MaxUint64
	}
	return q.hellos.Front()
}

// getFrameDelay returns the age of the oldest frame or connection event. It is 0 only if there is none.
func (q *inputQueue) getFrameDelay(now time.Duration) (delay time.Duration) {
	for _, class := range [...]inputClass{classHandshake, classNetwork} {
		if events := &q.classes[class]; events.length > 0 {
			delay = max(delay, now-getReceiveTime(events.getOldest().input), 1)
		}
	}
	return delay
}

// getAttemptDelay returns the age of the oldest operation of an attempt, or 0 if there is none.
func (q *inputQueue) getAttemptDelay(now time.Duration) time.Duration {
	if operations := &q.classes[classAttempt]; operations.length > 0 {
		return max(now-operations.getOldest().queuedAt, 1)
	}
	return 0
}

// GetAttemptDelay implements protocol.Host.
func (h machineHost) GetAttemptDelay(method base.MethodName) time.Duration {
	operations := &h.queue.classes[classAttempt]
	if operations.length == 0 {
		return 0
	}
	if oldest, found := operations.findOldest(GetMethodSource(method)); found {
		return max(h.batchStart-oldest.queuedAt, 1)
	}
	return 0
}

func (q *inputQueue) popAll() (inputs []input) {
	for q.length > 0 {
		inputs = append(inputs, q.pop())
	}
	return inputs
}

// getInputClass returns classNetwork for classHandshake too.
func getInputClass(in input) inputClass {
	switch in := in.(type) {
	case *frameInput, *connectionEvent:
		return classNetwork
	case *operation:
		return in.class
	case *resultTurn:
		return classResult
	case attemptNotice:
		return classInternal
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
	return !isLoopback && containsHello(received)
}

func containsHello(received *frameInput) bool {
	return slices.ContainsFunc(received.frame.Messages, func(message wire.Message) bool {
		_, isHello := message.(*wire.Hello)
		return isHello
	})
}

// attemptNotice is a notice about an attempt, which does not wait for the application's transactions.
type attemptNotice struct{ notice }
