// Package ratelimit enforces one rate limit across the instances of a service (journal/rate-limits.md). It has no clock or I/O.
//
// A limit of N uses per period is N permits. Each can be used once, and again one period after that use has ended, so no window of that
// length has more than N uses. Every instance owns a share of the permits, and is also a borrower, which asks its home owner first, and
// others when that has none. A grant expires, and the owner counts it as used until then unless the borrower reports otherwise. So a lost
// message or process only lowers the rate.
//
// The owner stores its used permits in the commit that precedes a grant. A deposed leader cannot commit, and a successor waits for the
// stored durations on its own clock. No instance compares its clock with another's.
package ratelimit

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// An owner with charges stores them at least once in this part of a period, within the bounds. A restart lengthens them by that interval.
const (
	checkpointDivisor     = 16
	minCheckpointInterval = time.Second
	maxCheckpointInterval = 10 * time.Second
)

// Host connects a Limiter to the other instances and to the current transaction.
type Host interface {
	// GetSession identifies the session with instance. If there is none, it returns 0 and connects.
	GetSession(instance string) uint64
	// Send sends message if the transaction commits.
	Send(instance string, message wire.Message)
	// NoteMissingAnswer reports that instance has not answered.
	NoteMissingAnswer(instance string)
	Save(limit *record.RateLimit)
}

// Options configures a Limiter.
type Options struct {
	Name string
	// Rate is zero if only an earlier release has had the limit.
	Rate        Rate
	Self        string
	Incarnation base.Incarnation
	// HasPredecessors says that the instance has had other incarnations.
	HasPredecessors bool
	// Stored is nil for a new limit.
	Stored *record.RateLimit
	Host   Host
	Random *rand.Rand
}

// Load describes the tasks that wait for a permit.
type Load struct {
	// WaitingCount is the number of those that could start at once, and Priority is that of the first.
	WaitingCount, Priority int
	// KeyCount is the number of fairness keys among the tasks of Priority.
	KeyCount       int
	CommitDuration time.Duration
}

// Limiter is the state of one limit at one instance. A rollback restores none of it, since what it then remembers is only more cautious.
type Limiter struct {
	name, self  string
	rate        Rate
	incarnation base.Incarnation
	host        Host
	random      *rand.Rand

	members      Members
	position     record.SharePosition
	division     record.RateDivision
	confirmation *confirmation

	owner    owner
	borrower borrower
	links    linkTable

	// now and load are the arguments of the latest Advance.
	now   time.Duration
	load  Load
	inbox []receivedMessage
	// isDirty says that Advance has work, and needsSave that a message of the current one depends on the stored state.
	isDirty, needsSave bool
	// checkpointAt is 0 if the stored state has no charges.
	checkpointAt time.Duration
	stats        base.RateLimitStats
}

type receivedMessage struct {
	instance string
	message  wire.Message
}

// New continues options.Stored. now must follow the commit that has stored it.
func New(options Options, members Members, now time.Duration) *Limiter {
	l := &Limiter{
		name: options.Name, self: options.Self, rate: options.Rate, incarnation: options.Incarnation, host: options.Host, random: options.Random, now: now,
	}
	l.owner.random = options.Random
	l.borrower.pacer.setRate(l.rate.Count, l.rate.Period, slackPercent)
	l.borrower.useReserve = getMaxUseReserve(l.rate)
	hasLostCharges := options.HasPredecessors
	if stored := options.Stored; stored != nil {
		l.division, hasLostCharges = stored.Division, stored.Incarnation != options.Incarnation
		l.division.Positions = slices.Clone(stored.Division.Positions)
		for _, c := range stored.Charges {
			c.Remaining = l.rate.limitCharge(c.Remaining)
			l.owner.charges.insert(now+c.Remaining, c.Count) // Rounding it again would add up over restarts.
		}
		if l.rate.Count == 0 { // The release that has the limit again has to notice a recovery.
			l.incarnation = stored.Incarnation
		}
	}
	if l.SetMembers(members); hasLostCharges {
		l.chargeUnknownUses(computeShare(l.rate.Count, l.position))
	}
	if l.owner.charges.total > 0 {
		l.scheduleCheckpoint()
	}
	return l
}

// Receive queues a message of another instance for Advance, whose time is not before its arrival.
func (l *Limiter) Receive(instance string, message wire.Message) {
	l.inbox, l.isDirty = append(l.inbox, receivedMessage{instance, message}), true
}

// NeedsAdvance reports whether Advance has work before the time that it has returned.
func (l *Limiter) NeedsAdvance() bool { return l.isDirty }

// Advance must run in a transaction, and again after a change of load or at wakeAt, unless that is 0.
func (l *Limiter) Advance(now time.Duration, load Load) (wakeAt time.Duration) {
	l.now, l.load, l.isDirty = now, load, false
	for _, received := range l.inbox {
		l.applyMessage(received.instance, received.message)
	}
	clear(l.inbox)
	if l.inbox = l.inbox[:0]; l.rate.Count > 0 && len(l.links.links) > 0 {
		wakeAt = l.exchangePermits()
	}
	if l.needsSave || l.checkpointAt != 0 && now >= l.checkpointAt {
		l.save()
	}
	return base.PickEarliest(wakeAt, l.checkpointAt)
}

func (l *Limiter) applyMessage(instance string, message wire.Message) {
	switch message := message.(type) {
	case *wire.PermitDemand:
		if l.rate.Count > 0 {
			l.owner.receiveDemand(instance, message, l.now, l.rate)
		}
		if message.NeedsReply {
			l.send(instance, &wire.PermitGrant{Limit: l.name, LinkID: message.LinkID})
		}
	case *wire.PermitGrant:
		l.receiveGrant(instance, message)
	case *wire.ShareQuery:
		l.receiveShareQuery(instance, message)
	case *wire.ShareReport:
		l.receiveShareReport(instance, message)
	}
}

func (l *Limiter) exchangePermits() (wakeAt time.Duration) {
	b, now := &l.borrower, l.now
	neededCount := b.countNeededPermits(now, l.load.WaitingCount)
	b.pollIssued(now, l.rate)
	b.returnSurplus(now, neededCount, l.rate)
	if neededCount > b.pooledCount {
		l.askHome(neededCount - b.pooledCount)
	}
	l.sendReports(neededCount > b.pooledCount)
	l.owner.expire(now, l.rate)
	wakeAt = l.advanceConfirmation()
	l.grantPermits()
	if missingCount := neededCount - b.pooledCount; missingCount > 0 {
		l.links.shortSince = base.PickEarliest(l.links.shortSince, now)
		l.askLenders(missingCount)
		wakeAt = base.PickEarliest(wakeAt, now+min(max(now-l.links.shortSince, l.rate.getTick()), maxAskDelay))
	} else {
		l.links.shortSince = 0
	}
	for _, other := range [...]time.Duration{
		l.sendReports(neededCount > b.pooledCount), l.owner.getWakeTime(now, l.rate), b.getWakeTime(now, l.load.WaitingCount, l.rate),
	} {
		wakeAt = base.PickEarliest(wakeAt, other)
	}
	return wakeAt
}

func (l *Limiter) grantPermits() {
	o := &l.owner
	for count := o.countGrantablePermits(l.now); count > 0; count = o.countGrantablePermits(l.now) {
		c, isOutOfTurn := o.selectClient()
		if c == nil {
			return
		}
		if l.getSession(c.instance) == 0 {
			c.demand.Count = 0
			continue
		}
		l.needsSave = true
		l.send(c.instance, o.grant(c, isOutOfTurn, count, l.now, l.load.CommitDuration, l.rate))
	}
}

// ownSession is the session of the link to the instance itself.
const ownSession = 1

func (l *Limiter) getSession(instance string) uint64 {
	if instance == l.self {
		return ownSession
	}
	return l.host.GetSession(instance)
}

// send applies a message to the instance itself at once.
func (l *Limiter) send(instance string, message wire.Message) {
	if instance == l.self {
		l.applyMessage(instance, message)
	} else {
		l.host.Send(instance, message)
	}
}

func (l *Limiter) save() {
	stored := &record.RateLimit{Name: l.name, Incarnation: l.incarnation, Division: l.division, Charges: l.owner.listCharges(l.now, l.rate)}
	if l.needsSave, l.checkpointAt = false, 0; len(stored.Charges) > 0 {
		l.scheduleCheckpoint()
	}
	l.host.Save(stored)
}

func (l *Limiter) scheduleCheckpoint() {
	if l.rate.Count > 0 {
		l.checkpointAt = l.now + min(max(l.rate.Period/checkpointDivisor, minCheckpointInterval), maxCheckpointInterval)
	}
}

// EndTransaction must follow each transaction in which Host.Save was called.
func (l *Limiter) EndTransaction(hasCommitted bool) {
	l.borrower.returnLots(l.now, func(own *lot) int {
		if own.isUncommitted && !hasCommitted {
			return own.count
		}
		return 0
	})
	for index := range l.borrower.lots {
		own := &l.borrower.lots[index]
		l.isDirty, own.isUncommitted = l.isDirty || own.isUncommitted, false
	}
	l.isDirty = l.isDirty || !hasCommitted
}

// CanIssue reports whether IssuePermit may be called.
func (l *Limiter) CanIssue() bool { return l.borrower.canIssue(l.now) }

// IssuePermit returns the permit of a task.
func (l *Limiter) IssuePermit() *Permit {
	permit := l.borrower.issue(l.now, l.rate)
	if l.stats.IssuedPermits++; permit.grant.link.instance != l.self {
		l.stats.BorrowedPermits++
	}
	return permit
}

// GetStats leaves out the waiting runs.
func (l *Limiter) GetStats() base.RateLimitStats {
	stats := l.stats
	stats.Name, stats.Count, stats.Period, stats.Share = l.name, l.rate.Count, l.rate.Period, l.owner.share
	stats.CanBorrow, stats.UnconfirmedInstances = l.members.CanExchange, l.listUnconfirmedInstances()
	return stats
}
