package mux

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A stale DNS record can lead to a node of another deployment, which would run this node's calls. So while no id is known for a
// service, a link to an address from DNS carries no stream until other addresses have been dialed, and their nodes agree with its id.
// Of two deployments, the one whose directory is closer to this node's wins. Their numbers of addresses decide nothing.

// confirmationDialCount is the number of those other addresses, and mismatchDialCount that for a node whose directory differs.
const confirmationDialCount, mismatchDialCount = 2, 16

// linkConfirmation is the state of that check for one link.
type linkConfirmation struct {
	isStarted, isConfirmed, hasDialedOthers bool
	digests                                 directoryDigests
	// otherLinks are the links that were dialed for it.
	otherLinks []*link
}

func (m *Mux) needsConfirmation(l *link) bool {
	return !m.options.UsesLocks && !l.isConfirmed && l.deployment != 0 && l.service != m.options.Service && base.IsAddress(l.dialedTarget)
}

// confirmDeployment reports whether l may carry streams. It closes l if other nodes of its service contradict its id.
func (m *Mux) confirmDeployment(l *link, due *events) bool {
	if !m.needsConfirmation(l) {
		return true
	}
	refused := []*link{l}
	if expected := m.findDeployment(l.service); expected != 0 {
		l.isConfirmed = expected == l.deployment
	} else {
		if l.isStarted = true; l.digests.isIncomplete() {
			return false
		}
		mismatchCount := m.countMismatches(l)
		agreeingCount, rivals := m.compareDialedLinks(l)
		isUndisputed := mismatchCount == 0 && agreeingCount > 1 && len(rivals) == 0
		if !isUndisputed && mismatchCount < linkEndCount && m.awaitsOtherLinks(l) {
			return false
		}
		l.isConfirmed = mismatchCount < linkEndCount
		for _, rival := range rivals {
			l.isConfirmed = l.isConfirmed && m.countMismatches(rival) > mismatchCount
			if m.countMismatches(rival) == mismatchCount { // Whichever link stayed open would then be undisputed.
				_, allies := m.compareDialedLinks(rival)
				refused = slices.Concat(allies, rivals)
			}
		}
	}
	if l.otherLinks = nil; !l.isConfirmed {
		m.refuseLinks(refused, due)
	}
	return l.isConfirmed
}

func (m *Mux) refuseLinks(links []*link, due *events) {
	for _, l := range links {
		l.isStarted = false // closeLink resumes the other confirmations.
	}
	for _, l := range links {
		m.closeLink(l, base.Errorf(base.CodePermissionDenied, "%w of service %q than its DNS answer or the directory suggests: %016x",
			ErrOtherDeployment, l.service, l.deployment), due)
	}
}

// compareDialedLinks counts the dialed nodes of the service of l that have its id, including its own, and lists the links with another one.
func (m *Mux) compareDialedLinks(l *link) (agreeingCount int, rivals []*link) {
	agreeing := map[string]bool{}
	for _, other := range m.openLinks {
		switch {
		case other.service != l.service || other.deployment == 0 || other.dialedTarget == "":
		case other.deployment == l.deployment:
			agreeing[other.node] = true
		default:
			rivals = append(rivals, other)
		}
	}
	slices.SortFunc(rivals, func(a, b *link) int { return cmp.Compare(a.number, b.number) })
	return len(agreeing), rivals
}

// awaitsOtherLinks dials other addresses once, and reports whether one of them has neither answered nor failed.
func (m *Mux) awaitsOtherLinks(l *link) bool {
	if !l.hasDialedOthers {
		l.hasDialedOthers = true
		service, _ := m.options.GetDirectory().GetService(l.service)
		targets, _ := m.listTargets(service, m.options.Node) // A failed lookup keeps the last answer.
		targets = slices.DeleteFunc(targets, l.leadsTo)
		dialCount := confirmationDialCount
		if m.countMismatches(l) > 0 {
			dialCount = mismatchDialCount
		}
		for range min(dialCount, len(targets)) {
			m.searchCount++
			if other, err := m.getLink(linkKey{target: targets[m.searchCount%len(targets)]}, l.service); err == nil {
				l.otherLinks = append(l.otherLinks, other)
			}
		}
	}
	return slices.ContainsFunc(l.otherLinks, func(other *link) bool {
		return !other.isClosed && (!other.isMultiplexed || other.digests.isIncomplete())
	})
}

// resumeConfirmations follows the greeting or the close of changed, which other links may have waited for.
func (m *Mux) resumeConfirmations(changed *link, due *events) {
	if !base.IsAddress(changed.dialedTarget) || changed.service == m.options.Service {
		return
	}
	waiting := slices.DeleteFunc(slices.Collect(maps.Values(m.openLinks)), func(l *link) bool {
		return l.service != changed.service || !l.isStarted || l.isConfirmed
	})
	slices.SortFunc(waiting, func(a, b *link) int { return cmp.Compare(a.number, b.number) })
	for _, l := range waiting {
		if l.isClosed || l.isConfirmed || !m.confirmDeployment(l, due) {
			continue
		}
		for _, s := range l.listStreams() {
			if !s.isOpen {
				m.sendOpen(s, due)
			}
		}
	}
}
