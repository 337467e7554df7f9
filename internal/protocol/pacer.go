package protocol

import "time"

// The rates are in calls per second, for one method of one instance.
const (
	// minBacklogRate is the backlog lane's guaranteed share of handlers that can sustain it.
	minBacklogRate     = 1_500
	initialBacklogRate = 3_000
	maxBacklogRate     = 100_000
	// targetExtraDelay is the queueing delay that the backlog lane may cause.
	targetExtraDelay = 3 * time.Millisecond
	// maxPacerLag is how much unused time the pacer makes up for, since the writer wakes late.
	maxPacerLag = 20 * time.Millisecond
	// Each call that meets no queue raises the rate by 1/rateGrowthCalls of itself.
	rateGrowthCalls = 3_000
	// The rate halves when congestionCalls of typicalTurnCalls are late. Among thousands of callers
	// with small turns, a few always are.
	congestionCalls = typicalTurnCalls / 4
)

// pacer is delay-based congestion control for the backlog lane, which should use only the capacity
// that other calls leave. The time from a Grant to the end of its turn includes both writers'
// queues, a sync and the network: the delays that a fresh call meets too, whatever causes them.
type pacer struct {
	rate        int
	nextGrantAt time.Duration
	decreasedAt time.Duration
	// lateCalls is the part of sampledCalls whose turns met a queue.
	sampledCalls, lateCalls int
	// minTurnaround is the duration of the shortest turn, which is taken to have met no queue.
	minTurnaround time.Duration
}

// reserveCalls returns how long a turn has to wait. If that is 0, it has charged the turn's calls.
func (p *pacer) reserveCalls(now time.Duration, calls int) (delay time.Duration) {
	if now < p.nextGrantAt {
		return p.nextGrantAt - now
	}
	if now-p.nextGrantAt > roundDuration { // The lane was idle, so the measurements are stale.
		p.rate, p.minTurnaround = initialBacklogRate, 0
	}
	p.nextGrantAt = max(p.nextGrantAt, now-maxPacerLag-p.minTurnaround) + time.Duration(calls)*time.Second/time.Duration(p.rate)
	return 0
}

func (p *pacer) skipDelay(now time.Duration) { p.nextGrantAt = min(p.nextGrantAt, now) }

// addSample adjusts the rate after a turn of calls that lasted from grantedAt to now.
func (p *pacer) addSample(grantedAt, now time.Duration, calls int) {
	turnaround := now - grantedAt
	if p.minTurnaround == 0 || turnaround < p.minTurnaround {
		p.minTurnaround = turnaround
	}
	if grantedAt < p.decreasedAt {
		return // The turn says nothing about the current rate.
	}
	if turnaround > p.minTurnaround*3/2+targetExtraDelay {
		p.lateCalls += calls
	} else {
		p.rate = min(p.rate+max(p.rate*calls/rateGrowthCalls, 1), maxBacklogRate)
	}
	isCongested := p.lateCalls >= congestionCalls
	if isCongested {
		p.rate, p.decreasedAt = max(p.rate/2, minBacklogRate), now
	}
	p.sampledCalls += calls
	if isCongested || p.sampledCalls >= typicalTurnCalls {
		p.sampledCalls, p.lateCalls = 0, 0
	}
}

// getPipelineCalls returns how many calls have to be in open turns to reach the rate.
func (p *pacer) getPipelineCalls() int {
	return int(time.Duration(p.rate) * 2 * p.minTurnaround / time.Second)
}
