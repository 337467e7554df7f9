package flowcontrol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/deque"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// This file is the callee's side of the fresh lane.

const (
	// maxLeaseLatency is the longest time from the binding of a call to its first status that leases cover.
	maxLeaseLatency = 2 * time.Second
	// congestionDuration is how long the queue must stay above its target, so that a single stall throttles nobody.
	// That also applies while flows are being unthrottled, which one large turn would otherwise undo.
	congestionDuration = 100 * time.Millisecond
	// throttleRepeatInterval is how long after a Throttle, beyond the queue, further fresh calls suggest that it was lost.
	throttleRepeatInterval = 250 * time.Millisecond
	// After congestion, no flow is unthrottled for minUnthrottleDelay plus unthrottleDelayPerFlow each, up to maxUnthrottleDelay. That
	// bounds the part of a lasting overload that is spent on trying the fresh lane again.
	minUnthrottleDelay     = 100 * time.Millisecond
	unthrottleDelayPerFlow = time.Millisecond
	maxUnthrottleDelay     = 500 * time.Millisecond
	// firstUnthrottleDivisor gives the fraction of the flows that are unthrottled first. It doubles with each poll.
	firstUnthrottleDivisor = 32
)

// throttle bounds the delay of the fresh lane. Windows alone cannot: a thousand callers with one call each are a
// second of work for a small instance. While the lane is congested, each caller that uses it is moved to the backlog
// lane, whose large turns also cost less per call. Afterwards callers return in growing groups.
type throttle[T any] struct {
	// flows holds the throttled flows, oldest first, and some that have closed since.
	flows    deque.Deque[*Flow[T]]
	pressure int
	// aboveTargetSince is 0 while the queue is within its target.
	aboveTargetSince time.Duration
	// isCongested says that it has been above its target for congestionDuration.
	isCongested bool
	congestedAt time.Duration
	// unthrottleCount is the size of the latest group, or 0 after congestion.
	unthrottleCount int
}

type flowThrottle struct {
	isThrottled bool
	throttledAt time.Duration
}

// getFreshPressure takes the queues that the latest batch has left, and that batch itself. A writer with slow commits
// applies its whole queue in one long batch, which a throttle shortens if the calls came in many frames.
func (a *Admission[T]) getFreshPressure(now time.Duration, limits Limits) int {
	return max(
		min(
			getPressure(now-a.load.StartedAt, runQueueDelay+a.load.BatchDuration/2),
			getPressure(a.freshFrameCount, TypicalTurnCalls),
		),
		getPressure(a.load.QueueDelay, runQueueDelay+2*a.load.BatchDuration),
		getPressure(a.load.FreshTasks, a.estimateRunQueueLimit(now)+limits.Standing.Calls),
	)
}

// ReceiveFreshCall returns the Throttle that answers a call in the fresh lane, or nil. getFlow returns the call's flow, or nil to exempt it.
func (a *Admission[T]) ReceiveFreshCall(getFlow func() *Flow[T], now time.Duration) *wire.Throttle {
	a.lastFreshCallAt, a.freshCallCount = now, a.freshCallCount+1
	if !a.throttle.isCongested {
		return nil
	}
	f := getFlow()
	if f == nil || f.isThrottled && now-f.throttledAt < throttleRepeatInterval+2*a.load.QueueDelay {
		return nil
	}
	if !f.isThrottled {
		a.throttle.flows.PushBack(f)
	}
	f.isThrottled, f.throttledAt = true, now
	return &wire.Throttle{Method: a.method, IsActive: true}
}

// ReceiveLeaseRequest gives a caller its share of the calls that start in runQueueDelay. While the queue is short,
// it gives what the caller asks for, up to the bandwidth-delay product that the caller's latest turn has shown.
func (a *Admission[T]) ReceiveLeaseRequest(f *Flow[T], request *wire.LeaseRequest, now time.Duration, limits Limits) *wire.Lease {
	if period := a.leaseHolders.period; f.leaseCountedAt == 0 || now-f.leaseCountedAt >= period {
		f.leaseCountedAt = now
		a.leaseHolders.addEvent(now)
	}
	callerCount, budget := max(a.leaseHolders.estimateCount(now, a.leaseHolders.period), 1), limits.getBudget()
	calls := a.estimateRunQueueLimit(now) / callerCount
	if a.throttle.hasShortQueue() {
		requested := request.Calls
		if requested == 0 {
			requested = limits.Window.Calls
		}
		latency := min(2*runQueueDelay+leaseHeadroomFactor*f.turnaround+2*a.load.BatchDuration, maxLeaseLatency)
		startCount := max(a.starts.estimateCount(now, latency), a.slowStarts.estimateCount(now, latency))
		calls = max(calls, min(requested, startCount/callerCount))
	}
	calls = clamp(calls, limits.Standing.Calls, budget.Calls/callerCount)
	maxBytes := min(max(calls*(budget.Bytes/budget.Calls), limits.Window.Bytes), budget.Bytes/callerCount)
	return &wire.Lease{Method: a.method, Credit: wire.Credit{Calls: calls, Bytes: max(maxBytes, limits.Standing.Bytes)}}
}

func (t *throttle[T]) isIdle() bool { return t.aboveTargetSince == 0 && t.flows.Len() == 0 }

func (t *throttle[T]) hasShortQueue() bool { return t.pressure < fullPressure/2 }

func (t *throttle[T]) observePressure(now time.Duration, pressure int) {
	if t.pressure = pressure; pressure <= fullPressure {
		t.aboveTargetSince, t.isCongested = 0, false
		return
	}
	t.aboveTargetSince = base.PickEarliest(t.aboveTargetSince, now)
	if t.isCongested || now-t.aboveTargetSince >= congestionDuration {
		t.isCongested, t.congestedAt, t.unthrottleCount = true, now, 0
	}
}

// unthrottleFlows runs once per pollInterval, in which startCount calls start. Each flow that it unthrottles brings about one call.
func (t *throttle[T]) unthrottleFlows(now time.Duration, method base.MethodName, startCount int, output Output[T]) {
	delay := min(minUnthrottleDelay+time.Duration(t.flows.Len())*unthrottleDelayPerFlow, maxUnthrottleDelay)
	if t.flows.Len() == 0 || !t.hasShortQueue() || now-t.congestedAt < delay {
		return
	}
	t.unthrottleCount = clamp(2*t.unthrottleCount, max(t.flows.Len()/firstUnthrottleDivisor, 1), startCount)
	for remaining := t.unthrottleCount; remaining > 0 && t.flows.Len() > 0; {
		if f := t.flows.PopFront(); f.isThrottled {
			f.isThrottled = false
			output.Send(f.connection, &wire.Throttle{Method: method})
			remaining--
		}
	}
}
