package ratelimit

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// demandLifetime is how long an owner serves a demand that is not repeated.
const demandLifetime = 2 * askInterval

// owner grants the permits of the instance's share.
//
// Invariant: a permit is granted only while openCount and charges.total sum to less than share. It counts in openCount until it
// is reported or has expired, and then, unless it was unused, in charges for the cooldown.
type owner struct {
	random    *rand.Rand
	share     int
	charges   chargeList
	openCount int
	pacer     pacer
	// clients has the borrowers with a demand or an open grant, and those that had one within demandLifetime or a period.
	clients     []*client
	lastGrant   uint64
	lastGrantAt time.Duration
}

// client is what an owner knows of one borrower.
type client struct {
	instance string
	// demand is the latest one, without its reports. Its Count is what later grants have left.
	demand     wire.PermitDemand
	receivedAt time.Duration
	// grants is ordered by number.
	grants    []openGrant
	lastGrant uint64
}

type openGrant struct {
	number uint64
	// size is the number of granted permits, and count of those that are not reported.
	size, count int
	// endsBy is when the use of each has ended at the latest.
	endsBy time.Duration
	// isOutOfTurn says that the client has got it for its extra keys.
	isOutOfTurn bool
}

// receiveDemand requires a time now at which demand had arrived.
func (o *owner) receiveDemand(instance string, demand *wire.PermitDemand, now time.Duration, rate Rate) {
	index := slices.IndexFunc(o.clients, func(c *client) bool { return c.instance == instance })
	if index < 0 {
		index, o.clients = len(o.clients), append(o.clients, &client{instance: instance})
	}
	c := o.clients[index]
	if demand.LinkID != c.demand.LinkID {
		o.closeGrants(c, rate, func(openGrant) bool { return true })
	} else if demand.Number <= c.demand.Number {
		return
	}
	c.demand, c.receivedAt = *demand, now
	c.demand.Reports = nil
	for _, report := range demand.Reports {
		o.applyReport(c, report, now, rate)
	}
	for index := len(c.grants) - 1; index >= 0 && c.grants[index].number > demand.LastGrant; index-- {
		if c.grants[index].endsBy-demand.Validity/2 > now { // Otherwise it was lost, or arrives too late.
			c.demand.Count = max(c.demand.Count-c.grants[index].size, 0)
		}
	}
}

func (o *owner) applyReport(c *client, report wire.PermitReport, now time.Duration, rate Rate) {
	index, isFound := slices.BinarySearchFunc(c.grants, report.Grant, func(g openGrant, number uint64) int { return cmp.Compare(g.number, number) })
	if !isFound {
		return
	}
	count := min(report.Count, c.grants[index].count)
	c.grants[index].count -= count
	switch o.openCount -= count; {
	case !report.IsUnused:
		o.charges.add(now-report.Age+rate.getCooldown(), count, rate)
	case c.grants[index].isOutOfTurn && c.demand.KeyCount > 1:
		// The client still waits, so other owners have granted at the same time. A random delay moves this one to another phase.
		o.pacer.removeEvents(float64(count) - o.random.Float64())
	default:
		o.pacer.removeEvents(float64(count))
	}
}

// closeGrants counts the unreported permits of the selected grants of c as used until the last moment.
func (o *owner) closeGrants(c *client, rate Rate, isSelected func(openGrant) bool) {
	c.grants = slices.DeleteFunc(c.grants, func(g openGrant) bool {
		if g.count > 0 && !isSelected(g) {
			return false
		}
		o.openCount -= g.count
		o.charges.add(g.endsBy+rate.getCooldown(), g.count, rate)
		return true
	})
}

// expire ends the grants, demands and charges that are over.
func (o *owner) expire(now time.Duration, rate Rate) {
	o.clients = slices.DeleteFunc(o.clients, func(c *client) bool {
		// A report is at most maxReportDelay late. The cooldown of an open grant passes meanwhile.
		o.closeGrants(c, rate, func(g openGrant) bool { return now >= g.endsBy+min(maxReportDelay, rate.Period) })
		if now-c.receivedAt >= demandLifetime {
			c.demand.Count = 0
		}
		return len(c.grants) == 0 && now-c.receivedAt >= max(demandLifetime, rate.Period)
	})
	o.charges.release(now)
}

func (o *owner) hasDemand() bool {
	return slices.ContainsFunc(o.clients, func(c *client) bool { return c.demand.Count > 0 })
}

// selectClient returns the client whose demand is next, or nil. Within a priority, each client gets permits in proportion to its fairness keys.
// So a backlog on all instances does not confine the other tenants of one instance to its share.
func (o *owner) selectClient() (next *client, isOutOfTurn bool) {
	for _, c := range o.clients {
		if c.demand.Count > 0 && (next == nil || c.precedes(next)) {
			next = c
		}
	}
	// Each key that another client has more than next takes one part. Equal clients thus keep to their homes, which spreads their permits evenly.
	totalExtraCount, clientCount := 0, 0
	for _, c := range o.clients {
		if c.competesWith(next) {
			totalExtraCount, clientCount = totalExtraCount+c.countExtraKeys(next), clientCount+1
		}
	}
	if totalExtraCount == 0 {
		return next, false
	}
	part := o.random.IntN(totalExtraCount + clientCount*max(next.demand.KeyCount, 1))
	for _, c := range o.clients {
		if !c.competesWith(next) {
			continue
		}
		if part -= c.countExtraKeys(next); part < 0 {
			return c, true
		}
	}
	return next, false
}

// competesWith allows a nil other if no client has a demand.
func (c *client) competesWith(other *client) bool {
	return c.demand.Count > 0 && c.demand.Priority == other.demand.Priority
}

func (c *client) countExtraKeys(other *client) int {
	return max(c.demand.KeyCount-max(other.demand.KeyCount, 1), 0)
}

// precedes orders clients by priority, then puts those first whose home this instance is, and then lets them take turns.
func (c *client) precedes(other *client) bool {
	switch {
	case c.demand.Priority != other.demand.Priority:
		return c.demand.Priority > other.demand.Priority
	case c.demand.IsHome != other.demand.IsHome:
		return c.demand.IsHome
	default:
		return c.lastGrant < other.lastGrant
	}
}

func (o *owner) countFreePermits() int { return o.share - o.openCount - o.charges.total }

func (o *owner) countGrantablePermits(now time.Duration) int {
	return min(o.countFreePermits(), o.pacer.getAllowance(now, now))
}

// grant gives c up to maxCount permits. commitDuration is how long the grant is expected to wait before it is sent.
func (o *owner) grant(c *client, isOutOfTurn bool, maxCount int, now, commitDuration time.Duration, rate Rate) *wire.PermitGrant {
	count, validity := min(maxCount, c.demand.Count), min(c.demand.Validity+2*commitDuration, wire.MaxPermitValidity)
	o.lastGrant++
	o.pacer.addEvents(now, count)
	o.openCount, o.lastGrantAt = o.openCount+count, now
	c.demand.Count, c.lastGrant = c.demand.Count-count, o.lastGrant
	c.grants = append(c.grants, openGrant{
		number: o.lastGrant, size: count, count: count, endsBy: now + validity + rate.getMargin(), isOutOfTurn: isOutOfTurn,
	})
	// The borrower's clock had passed SentAt when the demand arrived, so it reaches this time within validity.
	untilExpiry := now - c.receivedAt + validity
	expiresAt := c.demand.SentAt + untilExpiry - untilExpiry/driftDivisor
	return &wire.PermitGrant{Limit: c.demand.Limit, LinkID: c.demand.LinkID, Number: o.lastGrant, Count: count, ExpiresAt: expiresAt}
}

// getWakeTime returns when a further permit can be granted, or 0.
func (o *owner) getWakeTime(now time.Duration, rate Rate) time.Duration {
	if !o.hasDemand() || o.share == 0 {
		return 0
	}
	wakeAt := max(o.pacer.getNextTime(), o.lastGrantAt+rate.getTick())
	if o.countFreePermits() <= 0 {
		wakeAt = max(wakeAt, base.PickEarliest(o.charges.getNextReleaseTime(), now+maxReportDelay)) // An open grant can expire.
	}
	return wakeAt
}

// listCharges returns what a successor has to wait for. It cannot get the reports on open grants.
func (o *owner) listCharges(now time.Duration, rate Rate) []record.PermitCharge {
	all := chargeList{charges: slices.Clone(o.charges.charges)}
	for _, c := range o.clients {
		for _, g := range c.grants {
			all.add(g.endsBy+rate.getCooldown(), g.count, rate)
		}
	}
	all.release(now)
	stored := make([]record.PermitCharge, len(all.charges))
	for index, c := range all.charges {
		stored[index] = record.PermitCharge{Remaining: c.releaseAt - now, Count: c.count}
	}
	return stored
}
