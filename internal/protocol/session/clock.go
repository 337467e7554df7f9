package session

import (
	"math"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// clockDriftDivisor allows two clocks to differ in rate by 500 ppm, the most that NTP slews one.
	clockDriftDivisor = 2000
	// clockQueryInterval is the age from which a sample is renewed, and clockQueryTimeout that from which a query counts as lost.
	clockQueryInterval = time.Second
	clockQueryTimeout  = 15 * time.Second
)

// PeerClock bounds the peer's monotonic clock from above (journal/compensations-and-deadlines.md). The peer read its clock
// after this instance asked, so it has advanced since by at most the time that has passed here, plus drift.
//
// Invariant: a delay of either message only raises the bound, so a deadline that is derived from it is never early.
// The zero value has no sample.
type PeerClock struct {
	best clockSample
	// queriedAt is when the latest query was sent.
	queriedAt  base.Instant
	isAnswered bool
}

type clockSample struct {
	queriedAt base.Instant
	reading   time.Duration
}

// getBound also consults the wall clock, since the monotonic one stops while this host is suspended.
func (s clockSample) getBound(now base.Instant, delay time.Duration) time.Duration {
	elapsed := addSaturating(max(now.Monotonic-s.queriedAt.Monotonic, time.Duration(now.Wall-s.queriedAt.Wall)), delay)
	return addSaturating(s.reading, addSaturating(elapsed, elapsed/clockDriftDivisor))
}

func addSaturating(a, b time.Duration) time.Duration { return a + min(b, math.MaxInt64-a) }

// StartQuery reports whether a query is due, which the caller must then send.
func (c *PeerClock) StartQuery(now base.Instant) bool {
	age := now.Monotonic - c.queriedAt.Monotonic
	isDue := c.queriedAt.Monotonic == 0 || c.isAnswered && age >= clockQueryInterval || age >= clockQueryTimeout
	if isDue {
		c.queriedAt, c.isAnswered = now, false
	}
	return isDue
}

// AddReading takes the answer to the query of the monotonic time queriedAt. It keeps an earlier sample that gives a lower
// bound, unless reading disproves that.
func (c *PeerClock) AddReading(now base.Instant, queriedAt, reading time.Duration) {
	if c.isAnswered || queriedAt != c.queriedAt.Monotonic {
		return
	}
	c.isAnswered = true
	added, bound := clockSample{c.queriedAt, reading}, c.best.getBound(now, 0)
	if c.best.reading == 0 || added.getBound(now, 0) < bound || reading > bound {
		c.best = added
	}
}

// GetBound returns a time that the peer's clock will not have passed after delay, or 0 without a sample.
func (c *PeerClock) GetBound(now base.Instant, delay time.Duration) time.Duration {
	if c.best.reading == 0 {
		return 0
	}
	return c.best.getBound(now, delay)
}
