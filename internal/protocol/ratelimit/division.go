package ratelimit

import (
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// Two instances whose directories differ could both claim a part of the limit. So an instance lowers its share as soon as its
// directory says so, but raises it only once every instance of that directory has stored the same list. An instance's share never
// falls with a higher count, so while releases with different counts run, the shares sum to at most the highest one.

// queryInterval is the time after which a ShareQuery is repeated.
const queryInterval = 500 * time.Millisecond

// Members describes the instances of a service.
type Members struct {
	// Names is sorted.
	Names []string
	// IsFixed says that the instances of the service can never change.
	IsFixed bool
	// CanExchange says that the instance may send the messages of this package. Otherwise it trusts Names.
	CanExchange bool
}

// ComputeFingerprint returns the wire.ShareQuery.Fingerprint of names. The function is part of the wire format.
func ComputeFingerprint(names ...string) uint64 {
	hash := fnv.New64a()
	for _, name := range names {
		hash.Write(append([]byte(name), 0))
	}
	return max(hash.Sum64(), 1)
}

func computeShare(count int, position record.SharePosition) int {
	if position.InstanceCount == 0 {
		return 0
	}
	return (count + position.InstanceCount - 1 - position.Index) / position.InstanceCount
}

// confirmation collects the reports on one list of instances.
type confirmation struct {
	nonce     uint64
	startedAt time.Duration
	// queriedAt has an entry for each instance that has not answered. It is 0 before the first query.
	queriedAt  map[string]time.Duration
	hasChanged bool
}

// SetMembers must precede Advance, and follow each change of members.
func (l *Limiter) SetMembers(members Members) {
	l.members, l.position, l.isDirty = members, record.SharePosition{}, true
	// The rotation gives the small limits of a service different owners.
	offset := int(ComputeFingerprint(l.name) % uint64(max(len(members.Names), 1)))
	rotated := slices.Concat(members.Names[offset:], members.Names[:offset])
	if index := slices.Index(rotated, l.self); index >= 0 {
		l.position = record.SharePosition{Index: index, InstanceCount: len(rotated)}
	}
	owners := rotated[:min(l.rate.Count, len(rotated))]
	home := l.position.Index % max(len(owners), 1)
	l.links.setOwners(slices.Concat(owners[home:], owners[:home]))
	d := &l.division
	switch fingerprint := ComputeFingerprint(members.Names...); {
	case d.Fingerprint == 0:
		*d = record.RateDivision{Fingerprint: fingerprint, Positions: []record.SharePosition{{}}}
	case d.Fingerprint != fingerprint:
		d.Fingerprint, d.IsConfirmed, d.HasChanged, l.confirmation = fingerprint, false, true, nil
		if !slices.Contains(d.Positions, l.position) {
			d.Positions = append(d.Positions, l.position)
		}
	}
	l.updateShare()
}

func (l *Limiter) updateShare() {
	share := l.rate.Count
	for _, position := range l.division.Positions {
		share = min(share, computeShare(l.rate.Count, position))
	}
	l.owner.share = share
	l.owner.pacer.setRate(share, l.rate.Period, slackPercent-1)
}

// advanceConfirmation returns when it has to be repeated, or 0. It asks nobody before the share is needed.
func (l *Limiter) advanceConfirmation() (wakeAt time.Duration) {
	switch {
	case l.division.IsConfirmed:
		return 0
	case !l.members.CanExchange || l.members.IsFixed && !l.division.HasChanged:
		l.confirmDivision(l.division.HasChanged)
		return 0
	case !l.owner.hasDemand():
		return 0
	case l.confirmation == nil:
		l.confirmation = &confirmation{
			nonce: l.random.Uint64(), startedAt: l.now, queriedAt: map[string]time.Duration{}, hasChanged: l.division.HasChanged,
		}
		for _, name := range l.members.Names {
			l.confirmation.queriedAt[name] = 0
		}
		delete(l.confirmation.queriedAt, l.self)
	}
	c := l.confirmation
	if len(c.queriedAt) == 0 {
		l.confirmDivision(c.hasChanged)
		return 0
	}
	for _, name := range l.members.Names {
		if queriedAt, isAwaited := c.queriedAt[name]; isAwaited && (queriedAt == 0 || l.now-queriedAt >= queryInterval) && l.getSession(name) != 0 {
			if c.queriedAt[name] = l.now; queriedAt != 0 {
				l.host.NoteMissingAnswer(name)
			}
			l.send(name, &wire.ShareQuery{Limit: l.name, Nonce: c.nonce, Fingerprint: l.division.Fingerprint})
		}
	}
	return l.now + maxAskDelay/2
}

// confirmDivision raises the share. hasChanged says that other instances may have used the additional permits until now.
func (l *Limiter) confirmDivision(hasChanged bool) {
	previousShare := l.owner.share
	l.division.Positions, l.division.IsConfirmed, l.confirmation = []record.SharePosition{l.position}, true, nil
	if l.updateShare(); hasChanged {
		l.chargeUnknownUses(l.owner.share - previousShare)
	}
}

// chargeUnknownUses treats count permits as if they had just been granted.
func (l *Limiter) chargeUnknownUses(count int) {
	l.owner.charges.add(l.now+wire.MaxPermitValidity+l.rate.getMargin()+l.rate.getCooldown(), count, l.rate)
}

func (l *Limiter) receiveShareQuery(instance string, query *wire.ShareQuery) {
	if query.Fingerprint == l.division.Fingerprint {
		l.needsSave = true
		l.send(instance, &wire.ShareReport{Limit: l.name, Nonce: query.Nonce, HasChanged: l.division.HasChanged})
	}
}

func (l *Limiter) receiveShareReport(instance string, report *wire.ShareReport) {
	if c := l.confirmation; c != nil && c.nonce == report.Nonce {
		delete(c.queriedAt, instance)
		c.hasChanged = c.hasChanged || report.HasChanged
	}
}

// listUnconfirmedInstances returns those whose answer the share waits for, once that has taken longer than a repeated query.
func (l *Limiter) listUnconfirmedInstances() []string {
	if l.confirmation == nil || l.now-l.confirmation.startedAt < 2*queryInterval {
		return nil
	}
	return slices.Sorted(maps.Keys(l.confirmation.queriedAt))
}
