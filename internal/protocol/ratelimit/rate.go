package ratelimit

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

// The bounds of a Rate.
const (
	MinPeriod = 100 * time.Millisecond
	MaxPeriod = 31 * 24 * time.Hour
	MaxCount  = 1_000_000_000
)

const (
	// The borrower's pace is this many percent below the limit, and the owner's one less. That leaves room for requests that reach the provider late.
	slackPercent = 5
	// Starts catch up after a delay of up to burstPercent of the period.
	burstPercent  = 4
	marginPercent = 3
	// driftDivisor lengthens the period by more than monotonic clocks differ.
	driftDivisor = 1000
	// chargeResolutionDivisor bounds the number of stored charges.
	chargeResolutionDivisor = 256
	maxMargin               = time.Second
	maxTick                 = 20 * time.Millisecond
)

// Rate allows Count uses in any Period. The zero value is no limit.
type Rate struct {
	Count  int
	Period time.Duration
}

// getMargin returns how long after its start a use lasts at least, unless its function returns earlier.
func (r Rate) getMargin() time.Duration { return min(r.Period/100*marginPercent, maxMargin) }

// getCooldown returns the time from the end of a permit's use until it can be granted again.
func (r Rate) getCooldown() time.Duration { return r.Period + r.Period/driftDivisor }

// limitCharge bounds the remaining time of a stored charge, which can stem from a release with a longer period. No use that it counts
// ends later than the validity of a grant and the margin.
func (r Rate) limitCharge(remaining time.Duration) time.Duration {
	if r.Count == 0 {
		return remaining
	}
	return min(remaining, wire.MaxPermitValidity+maxMargin+r.getCooldown()+r.Period/chargeResolutionDivisor)
}

// getTick returns the resolution of timers.
func (r Rate) getTick() time.Duration { return min(r.Period/100, maxTick) }

// pacer spreads events evenly. It is the generic cell rate algorithm, in floating point, since an interval can be below 1 ns.
type pacer struct {
	interval, tolerance float64
	// nextAt is when the next event is due. Events that are overdue by up to tolerance can still follow.
	nextAt float64
}

// setRate allows count events in period plus slowdownPercent.
func (p *pacer) setRate(count int, period time.Duration, slowdownPercent int) {
	p.interval = float64(period) * float64(100+slowdownPercent) / 100 / float64(max(count, 1))
	p.tolerance = float64(period) * burstPercent / 100
}

// getAllowance returns the number of events that are allowed between now and until.
func (p *pacer) getAllowance(now, until time.Duration) int {
	if first := p.getFirstTime(now); first <= float64(until) {
		return int(min((float64(until)-first)/p.interval, MaxCount)) + 1
	}
	return 0
}

func (p *pacer) getFirstTime(now time.Duration) float64 {
	if p.nextAt == 0 { // The monotonic clock can be below tolerance.
		return float64(now) - p.tolerance
	}
	return max(p.nextAt, float64(now)-p.tolerance)
}

func (p *pacer) addEvents(now time.Duration, count int) {
	p.nextAt = p.getFirstTime(now) + float64(count)*p.interval
}

// removeEvents undoes addEvents.
func (p *pacer) removeEvents(count float64) { p.nextAt -= count * p.interval }

func (p *pacer) getNextTime() time.Duration { return time.Duration(p.nextAt) + 1 }
