package ratelimit

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	// askHorizon is how long before its pace allows their use a borrower asks for permits.
	askHorizon = 250 * time.Millisecond
	// surplusTicks is the number of ticks after which a permit for which no task waits is returned.
	surplusTicks = 10
)

// borrower gets permits from owners, the instance itself included, and issues them to tasks.
type borrower struct {
	pacer pacer
	// lots holds the permits that no task has yet, oldest first. pooledCount is their number.
	lots        []lot
	pooledCount int
	// issued has the permits of tasks until they are reported.
	issued     []*Permit
	nextPollAt time.Duration
	// useReserve gains a margin with each permit, and loses the duration of its use. While it lasts, a use ends only when its
	// function returns. So the limit is exact at a provider that usually answers within the margin, and a slower one costs only the margin.
	useReserve time.Duration
}

// grantReference identifies the grant of a permit.
type grantReference struct {
	link           *link
	linkID, number uint64
	expiresAt      time.Duration
}

// lot is the rest of one grant.
type lot struct {
	grant grantReference
	count int
	// usableUntil leaves half of the validity for the commit that starts a task.
	receivedAt, usableUntil time.Duration
	// isUncommitted says that the instance has granted it to itself in the current transaction. A short handler would use it before the commit.
	isUncommitted bool
}

func getMaxUseReserve(rate Rate) time.Duration { return time.Duration(rate.Count) * rate.getMargin() }

func (b *borrower) addLot(grant grantReference, count int, now time.Duration, isUncommitted bool) {
	b.lots = append(b.lots, lot{grant: grant, count: count, receivedAt: now, usableUntil: now + (grant.expiresAt-now)/2, isUncommitted: isUncommitted})
	b.pooledCount += count
}

// canIssue reports whether a task may start at now.
func (b *borrower) canIssue(now time.Duration) bool {
	return b.pooledCount > 0 && !b.lots[0].isUncommitted && b.pacer.getAllowance(now, now) > 0
}

// issue requires canIssue.
func (b *borrower) issue(now time.Duration, rate Rate) *Permit {
	permit := &Permit{grant: b.lots[0].grant}
	if b.lots[0].count--; b.lots[0].count == 0 {
		b.lots = b.lots[1:]
	}
	b.pooledCount--
	b.pacer.addEvents(now, 1)
	b.issued = append(b.issued, permit)
	b.useReserve = min(b.useReserve+rate.getMargin(), getMaxUseReserve(rate))
	return permit
}

// countNeededPermits returns how many of waitingCount tasks may start within askHorizon.
func (b *borrower) countNeededPermits(now time.Duration, waitingCount int) int {
	return min(waitingCount, b.pacer.getAllowance(now, now+askHorizon))
}

// returnLots reports the permits of each lot that getCount selects as unused.
func (b *borrower) returnLots(now time.Duration, getCount func(*lot) int) {
	for index := range b.lots {
		if returned := &b.lots[index]; getCount(returned) > 0 {
			count := min(getCount(returned), returned.count)
			returned.count, b.pooledCount = returned.count-count, b.pooledCount-count
			returned.grant.addReport(pendingReport{count: count, isUnused: true}, now)
		}
	}
	b.lots = slices.DeleteFunc(b.lots, func(l lot) bool { return l.count == 0 })
}

func (b *borrower) returnSurplus(now time.Duration, neededCount int, rate Rate) {
	b.returnLots(now, func(l *lot) int {
		switch {
		case now >= l.usableUntil:
			return l.count
		case now-l.receivedAt >= surplusTicks*rate.getTick():
			return b.pooledCount - neededCount
		default:
			return 0
		}
	})
}

// pollIssued reports the issued permits whose use has ended.
func (b *borrower) pollIssued(now time.Duration, rate Rate) {
	if now < b.nextPollAt {
		return
	}
	b.nextPollAt = now + rate.getTick()
	b.issued = slices.DeleteFunc(b.issued, func(p *Permit) bool {
		state, usedFor := p.poll(now, rate.getMargin(), b.useReserve > rate.getMargin())
		b.useReserve = max(b.useReserve-usedFor, 0)
		switch state {
		case permitUnused:
			p.grant.addReport(pendingReport{count: 1, isUnused: true}, now)
		case permitEnded:
			p.grant.addReport(pendingReport{count: 1, endedAt: p.accountedAt}, now+min(rate.Period/4, maxReportDelay))
		case permitIssued, permitInHandler, permitInStep:
			return false
		}
		return true
	})
}

// getWakeTime returns 0 if only a grant or another task can change anything.
func (b *borrower) getWakeTime(now time.Duration, waitingCount int, rate Rate) (wakeAt time.Duration) {
	if len(b.issued) > 0 {
		wakeAt = b.nextPollAt
	}
	if b.pooledCount > 0 {
		wakeAt = base.PickEarliest(wakeAt, now+surplusTicks*rate.getTick()/2)
	}
	if nextAt := b.pacer.getNextTime(); waitingCount > 0 && nextAt-askHorizon > now {
		wakeAt = base.PickEarliest(wakeAt, nextAt-askHorizon)
	} else if waitingCount > 0 && nextAt > now {
		wakeAt = base.PickEarliest(wakeAt, nextAt)
	}
	return wakeAt
}

// pendingReport becomes a wire.PermitReport.
type pendingReport struct {
	grant    uint64
	count    int
	endedAt  time.Duration
	isUnused bool
}

func (r pendingReport) encode(now time.Duration) wire.PermitReport {
	report := wire.PermitReport{Grant: r.grant, Count: r.count, IsUnused: r.isUnused}
	if !r.isUnused {
		report.Age = max(now-r.endedAt, 0)
	}
	return report
}
