package mux

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A stale DNS record can lead to a node of another deployment, which would run this node's calls. So while no id is known for a
// service, a link to an address from DNS opens no stream until other addresses have been dialed, and their nodes agree with its id.

// confirmationDialCount is the number of those other addresses.
const confirmationDialCount = 2

// linkConfirmation is the state of that check for one link.
type linkConfirmation struct {
	isConfirmed, hasDialedOthers bool
	// otherLinks are the links that were dialed for it.
	otherLinks []*link
}

func (m *Mux) needsConfirmation(l *link) bool {
	return !l.isConfirmed && l.deployment != 0 && l.service != m.options.Service && base.IsAddress(l.dialedTarget)
}

// confirmDeployment reports whether l may open streams. It closes l if other nodes of its service contradict its id.
func (m *Mux) confirmDeployment(l *link, due *events) bool {
	if !m.needsConfirmation(l) {
		return true
	}
	expected := m.findDeployment(l.service)
	if expected == 0 {
		agreeingCount, disagreeingCount := m.countVotes(l)
		switch {
		case agreeingCount > 1 && agreeingCount > disagreeingCount:
			expected = l.deployment
		case m.awaitsOtherLinks(l):
			return false
		case disagreeingCount == 0:
			expected = l.deployment
		}
	}
	if l.isConfirmed, l.otherLinks = expected == l.deployment, nil; !l.isConfirmed {
		m.closeLink(l, base.Errorf(base.CodePermissionDenied, "%w of service %q than other nodes in its DNS answer: %016x",
			ErrOtherDeployment, l.service, l.deployment), due)
	}
	return l.isConfirmed
}

// countVotes counts the dialed nodes of the service of l that have its id, including its own, and those that have another one.
func (m *Mux) countVotes(l *link) (agreeingCount, disagreeingCount int) {
	agreeing, disagreeing := map[string]bool{}, map[string]bool{}
	for _, other := range m.openLinks {
		switch {
		case other.service != l.service || other.deployment == 0 || other.dialedTarget == "":
		case other.deployment == l.deployment:
			agreeing[other.node] = true
		default:
			disagreeing[other.node] = true
		}
	}
	return len(agreeing), len(disagreeing)
}

// awaitsOtherLinks dials other addresses once, and reports whether one of them has neither answered nor failed.
func (m *Mux) awaitsOtherLinks(l *link) bool {
	if !l.hasDialedOthers {
		l.hasDialedOthers = true
		service, _ := m.options.GetDirectory().GetService(l.service)
		targets, _ := m.listTargets(service, m.options.Node) // A failed lookup keeps the last answer.
		targets = slices.DeleteFunc(targets, l.leadsTo)
		for range min(confirmationDialCount, len(targets)) {
			m.searchCount++
			if other, err := m.getLink(linkKey{target: targets[m.searchCount%len(targets)]}, l.service); err == nil {
				l.otherLinks = append(l.otherLinks, other)
			}
		}
	}
	return slices.ContainsFunc(l.otherLinks, func(other *link) bool { return !other.isClosed && !other.isMultiplexed })
}

// resumeConfirmations follows the greeting or the close of changed, which other links may have waited for.
func (m *Mux) resumeConfirmations(changed *link, due *events) {
	if !base.IsAddress(changed.dialedTarget) || changed.service == m.options.Service {
		return
	}
	waiting := slices.DeleteFunc(slices.Collect(maps.Values(m.openLinks)), func(l *link) bool {
		return l.service != changed.service || !l.hasDialedOthers || l.isConfirmed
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
