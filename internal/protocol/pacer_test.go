package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// paceThroughBottleneck sends turns through a FIFO server for 20 seconds, and returns the rate that
// they reached and their longest wait.
func paceThroughBottleneck(capacity int, roundTrip time.Duration) (callsPerSecond int, maxWait time.Duration) {
	const start, seconds = time.Hour, 20
	var p pacer
	var busyUntil time.Duration
	var openTurns queue[[2]time.Duration]
	callCount := 0
	for now := start; now < start+seconds*time.Second; now += 100 * time.Microsecond {
		for openTurns.length() > 0 && openTurns.peek()[1] <= now {
			p.addSample(openTurns.pop()[0], now, typicalTurnCalls)
			callCount += typicalTurnCalls
		}
		if p.reserveCalls(now, typicalTurnCalls) == 0 {
			maxWait = max(maxWait, busyUntil-now)
			busyUntil = max(busyUntil, now) + typicalTurnCalls*time.Second/time.Duration(capacity)
			openTurns.push([2]time.Duration{now, busyUntil + roundTrip})
		}
	}
	return callCount / seconds, maxWait
}

func TestPacerUsesMostCapacityWithoutBuildingQueue(t *testing.T) {
	for _, capacity := range []int{10_000, 50_000} {
		callsPerSecond, maxWait := paceThroughBottleneck(capacity, 2*time.Millisecond)
		assert.Greater(t, callsPerSecond, capacity/2)
		assert.Less(t, maxWait, 20*time.Millisecond)
	}
}

func TestPacerKeepsMinimumRateAndForgetsAfterIdlePeriod(t *testing.T) {
	var p pacer
	p.reserveCalls(time.Hour, 1)
	p.addSample(0, time.Millisecond, 1)
	for now := time.Second; now < time.Minute; now += time.Second {
		p.addSample(now, now+time.Second, typicalTurnCalls)
	}
	assert.Equal(t, minBacklogRate, p.rate)
	p.reserveCalls(2*time.Hour, 1)
	assert.Equal(t, initialBacklogRate, p.rate)
}

func TestPacerIgnoresRareLateTurnsOfOneCall(t *testing.T) {
	p := pacer{rate: initialBacklogRate}
	for index := range 10_000 {
		grantedAt, turnaround := time.Duration(index)*time.Millisecond, time.Millisecond
		if index%10 == 9 {
			turnaround = 20 * time.Millisecond
		}
		p.addSample(grantedAt, grantedAt+turnaround, 1)
	}
	assert.Greater(t, p.rate, 10*initialBacklogRate)
}

func TestRateMeterForgetsEventsGradually(t *testing.T) {
	meter := rateMeter{period: time.Second}
	for range 100 {
		meter.addEvent(time.Hour)
	}
	assert.Equal(t, 100, meter.getCount(time.Hour+time.Second))
	assert.Equal(t, 25, meter.getCount(time.Hour+1750*time.Millisecond))
	assert.Zero(t, meter.getCount(time.Hour+2*time.Second))
}
