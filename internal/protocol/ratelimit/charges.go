package ratelimit

import (
	"cmp"
	"slices"
	"time"
)

// charge keeps count permits from being granted before releaseAt.
type charge struct {
	releaseAt time.Duration
	count     int
}

// chargeList is ordered by releaseAt. Its length does not depend on the number of permits, since add rounds the times up.
type chargeList struct {
	charges []charge
	total   int
}

func (l *chargeList) add(releaseAt time.Duration, count int, rate Rate) {
	if count <= 0 {
		return
	}
	resolution := max(rate.Period/chargeResolutionDivisor, 1)
	l.insert((releaseAt + resolution - 1).Truncate(resolution), count)
}

func (l *chargeList) insert(releaseAt time.Duration, count int) {
	index, isFound := slices.BinarySearchFunc(l.charges, releaseAt, func(c charge, at time.Duration) int { return cmp.Compare(c.releaseAt, at) })
	if !isFound {
		l.charges = slices.Insert(l.charges, index, charge{releaseAt: releaseAt})
	}
	l.charges[index].count += count
	l.total += count
}

func (l *chargeList) release(now time.Duration) {
	for len(l.charges) > 0 && l.charges[0].releaseAt <= now {
		l.total -= l.charges[0].count
		l.charges = l.charges[1:]
	}
}

// getNextReleaseTime returns 0 for an empty list.
func (l *chargeList) getNextReleaseTime() time.Duration {
	if len(l.charges) == 0 {
		return 0
	}
	return l.charges[0].releaseAt
}
