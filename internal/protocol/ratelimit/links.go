package ratelimit

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	// askInterval is the time after which a demand that is still open is repeated.
	askInterval = time.Second
	// maxReportDelay bounds how long a report waits for a demand.
	maxReportDelay = 250 * time.Millisecond
	// reportResolution is the difference between ends of use up to which they share a report.
	reportResolution = 2 * time.Millisecond
	// Apart from its home, a borrower asks the next minLenderCount owners, and lenderGrowth more for each that has lent recently. So a
	// single busy instance reaches all owners, while the instances of a large, saturated service each have few sessions.
	minLenderCount = 16
	lenderGrowth   = 4
	// maxAskDelay bounds the time until a borrower that lacks permits notices a new session.
	maxAskDelay = 100 * time.Millisecond
	minValidity = time.Second
)

// link is what a borrower knows of one owner.
type link struct {
	instance string
	// session is the result of Host.GetSession for which id was drawn.
	session, id           uint64
	lastNumber, lastGrant uint64
	// askedCount is what the grants have left of the latest demand, which was sent at askedAt.
	askedCount, askedPriority, askedKeyCount int
	askedAt                                  time.Duration
	// unansweredCount is the number of demands that have timed out since the owner's latest message.
	unansweredCount int
	lentAt          time.Duration
	reports         []pendingReport
	reportAt        time.Duration
}

// addReport sends report by dueAt, unless the session of the grant has ended.
func (g grantReference) addReport(report pendingReport, dueAt time.Duration) {
	k := g.link
	if k.id != g.linkID {
		return
	}
	report.grant, k.reportAt = g.number, base.PickEarliest(k.reportAt, dueAt)
	if len(k.reports) > 0 {
		last := &k.reports[len(k.reports)-1]
		if last.grant == report.grant && last.isUnused == report.isUnused && report.endedAt/reportResolution == last.endedAt/reportResolution {
			last.count, last.endedAt = last.count+report.count, max(last.endedAt, report.endedAt)
			return
		}
	}
	k.reports = append(k.reports, report)
}

// isAsked reports whether the owner has a current demand. One stays current until the keys have grown by half, which saves most messages.
func (k *link) isAsked(now time.Duration, load *Load, rate Rate) bool {
	age, fitsLoad := now-k.askedAt, k.askedPriority == load.Priority && 2*load.KeyCount < 3*max(k.askedKeyCount, 1)
	return k.askedCount > 0 && age < askInterval && (fitsLoad || age < rate.getTick())
}

// linkTable has the links of a borrower.
type linkTable struct {
	// links has one element for each owner, starting with the home.
	links []*link
	// cursor is the index of the lender that was asked last.
	cursor int
	// shortSince is when the borrower began to lack permits, or 0.
	shortSince time.Duration
}

func (t *linkTable) setOwners(owners []string) {
	known := make(map[string]*link, len(t.links))
	for _, k := range t.links {
		known[k.instance] = k
	}
	t.links = make([]*link, len(owners))
	for index, name := range owners {
		if t.links[index] = known[name]; t.links[index] == nil {
			t.links[index] = &link{instance: name}
		}
	}
}

func (t *linkTable) findLink(instance string) *link {
	for _, k := range t.links {
		if k.instance == instance {
			return k
		}
	}
	return nil
}

// listLenders returns the owners that the borrower may ask apart from its home.
func (t *linkTable) listLenders(now time.Duration, rate Rate) []*link {
	count := minLenderCount
	for _, k := range t.links[1:] {
		if k.lentAt != 0 && now-k.lentAt < 2*max(rate.Period, askInterval) {
			count += lenderGrowth
		}
	}
	return t.links[1:min(1+count, len(t.links))]
}

// askHome keeps a demand for missingCount permits at the first owner.
func (l *Limiter) askHome(missingCount int) {
	if home := l.links.links[0]; l.connect(home) && (!home.isAsked(l.now, &l.load, l.rate) || 2*home.askedCount <= missingCount) {
		l.sendDemand(home, missingCount)
	}
}

// askLenders asks one owner for each missing permit, and twice as many with each tick for which permits have been missing.
func (l *Limiter) askLenders(missingCount int) {
	t := &l.links
	lenders := t.listLenders(l.now, l.rate)
	doublingCount := min(int((l.now-t.shortSince)/l.rate.getTick()), 20)
	targetCount := min(missingCount<<doublingCount, len(lenders))
	askedCount := 0
	for _, k := range lenders {
		if k.askedCount > 0 && l.connect(k) && k.isAsked(l.now, &l.load, l.rate) {
			askedCount++
		}
	}
	for range lenders {
		if askedCount >= targetCount {
			return
		}
		t.cursor = (t.cursor + 1) % len(lenders)
		if k := lenders[t.cursor]; !k.isAsked(l.now, &l.load, l.rate) && l.connect(k) {
			askedCount++
			l.sendDemand(k, (missingCount+targetCount-1)/targetCount)
		}
	}
}

// connect reports whether k has a session. A new one starts without a demand.
func (l *Limiter) connect(k *link) bool {
	if session := l.getSession(k.instance); session != k.session {
		*k = link{instance: k.instance, session: session, id: l.random.Uint64(), lentAt: k.lentAt}
	}
	return k.session != 0
}

// sendReports sends those that are due, and returns when the next one is, or 0.
func (l *Limiter) sendReports(isShort bool) (wakeAt time.Duration) {
	for _, k := range l.links.links {
		if k.reportAt != 0 && k.reportAt <= l.now && l.connect(k) {
			count := 0
			if isShort {
				count = k.askedCount
			}
			l.sendDemand(k, count)
		}
		wakeAt = base.PickEarliest(wakeAt, k.reportAt)
	}
	return wakeAt
}

func (l *Limiter) sendDemand(k *link, count int) {
	if k.askedCount > 0 && l.now-k.askedAt >= askInterval {
		if k.unansweredCount++; k.unansweredCount > 1 {
			l.host.NoteMissingAnswer(k.instance)
		}
	}
	k.lastNumber++
	demand := &wire.PermitDemand{
		Limit: l.name, LinkID: k.id, Number: k.lastNumber, SentAt: l.now, Count: count, LastGrant: k.lastGrant,
		Priority: l.load.Priority, KeyCount: l.load.KeyCount,
		Validity: min(minValidity+4*l.load.CommitDuration, wire.MaxPermitValidity), IsHome: k == l.links.links[0], NeedsReply: k.unansweredCount > 0,
	}
	for _, report := range k.reports {
		demand.Reports = append(demand.Reports, report.encode(l.now))
	}
	k.askedCount, k.askedPriority, k.askedKeyCount, k.askedAt = count, demand.Priority, demand.KeyCount, l.now
	k.reports, k.reportAt = k.reports[:0], 0
	l.send(k.instance, demand)
}

func (l *Limiter) receiveGrant(instance string, grant *wire.PermitGrant) {
	k := l.links.findLink(instance)
	if k == nil || k.session == 0 || grant.LinkID != k.id {
		return
	}
	if k.unansweredCount = 0; grant.Number <= k.lastGrant || grant.Count == 0 {
		return
	}
	k.lastGrant, k.askedCount, k.lentAt = grant.Number, max(k.askedCount-grant.Count, 0), l.now
	reference := grantReference{link: k, linkID: k.id, number: grant.Number, expiresAt: grant.ExpiresAt}
	l.borrower.addLot(reference, grant.Count, l.now, instance == l.self)
}
