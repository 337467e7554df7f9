package flowcontrol

import (
	"cmp"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The rates are in calls per second, for one method of one instance.
const (
	// minPacedRate is what the backlog lane may take whatever the delay. The congestion window protects a slower callee.
	minPacedRate     = 1_500
	initialPacedRate = 3_000
	maxPacedRate     = 100_000
	// pacerDelayTarget is the queueing that a turn may meet, beyond half of the shortest turnaround.
	pacerDelayTarget = 3 * time.Millisecond
	// The shortest turnaround is that of the last one to two baselineInterval, so a longer path does not count as a queue.
	baselineInterval = time.Second
	// maxPacerLag is how much unused time the pacer makes up for, since the writer wakes late.
	maxPacerLag = 20 * time.Millisecond
	// Each call of a turn within pacerDelayTarget raises the rate by 1/rateGrowthCalls of itself.
	rateGrowthCalls = 3_000
	// The rate halves when maxLateCalls of TypicalTurnCalls are late. Among thousands of small turns, a few always are.
	maxLateCalls = TypicalTurnCalls / 4
)

// pacer spaces the turns of one drain, which lasts until no caller has a turn or a demand.
//
// The congestion window cannot leave a shared disk or shared cores idle: at its minimum each callee still has a turn
// open at all times, and a dozen such callees saturate a host. The pacer lowers the rate of turns until they take about
// as long as the shortest one. The zero value is the state before a drain.
type pacer struct {
	// rate is 0 until turns are late while the drain has minPathFlows callers. It then stays in force for the last of
	// them, which have the largest backlogs and would otherwise be saturated by the results from all their callees.
	rate int
	// hasThrottled says that the callee itself was the bottleneck in this drain, which then needs all of its capacity.
	hasThrottled             bool
	nextGrantAt, decreasedAt time.Duration
	// minTurnarounds covers the previous baselineInterval and the one since intervalStart.
	minTurnarounds [2]time.Duration
	intervalStart  time.Duration
	// lateCalls is the part of sampledCalls whose turns exceeded pacerDelayTarget.
	sampledCalls, lateCalls int
}

func (p *pacer) observeFlows(flowCount int, isThrottling bool) {
	if p.hasThrottled = p.hasThrottled || isThrottling; flowCount == 0 {
		*p = pacer{}
	}
}

func (p *pacer) isActive() bool { return p.rate > 0 && !p.hasThrottled }

func (p *pacer) getMinTurnaround() time.Duration {
	return base.PickEarliest(p.minTurnarounds[0], p.minTurnarounds[1])
}

// chargeTurn requires isActive.
func (p *pacer) chargeTurn(now time.Duration, calls int) {
	p.nextGrantAt = max(p.nextGrantAt, now-maxPacerLag-p.getMinTurnaround()) + time.Duration(calls)*time.Second/time.Duration(p.rate)
}

func (p *pacer) noteEndedTurn(turn openTurn, now time.Duration, flowCount int) {
	turnaround, calls := now-turn.grantedAt, turn.credit.Calls
	if now-p.intervalStart >= baselineInterval {
		p.minTurnarounds, p.intervalStart = [...]time.Duration{p.minTurnarounds[1], turnaround}, now
	}
	p.minTurnarounds[1] = base.PickEarliest(p.minTurnarounds[1], turnaround)
	if p.rate == 0 && flowCount < minPathFlows || turn.grantedAt < p.decreasedAt {
		return
	}
	if turnaround > p.getMinTurnaround()*3/2+pacerDelayTarget {
		p.lateCalls += calls
	} else if p.rate > 0 {
		p.rate = min(p.rate+max(p.rate*calls/rateGrowthCalls, 1), maxPacedRate)
	}
	p.sampledCalls += calls
	if p.lateCalls >= maxLateCalls {
		p.rate, p.decreasedAt = max(cmp.Or(p.rate/2, initialPacedRate), minPacedRate), now
	}
	if p.lateCalls >= maxLateCalls || p.sampledCalls >= TypicalTurnCalls {
		p.sampledCalls, p.lateCalls = 0, 0
	}
}
