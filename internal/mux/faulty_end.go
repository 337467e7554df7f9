package mux

import (
	"slices"
	"time"
)

// Both ends of a broken link notice it, but one move avoids it, and a faulty host has hundreds of peers (journal/fleet-10x.md).
// So a node leaves the move to a peer that has more broken links:
//
//  1. The peer's handshake replies carry its LinkHealth, which the nodes that reach it add to their reports. A callee notices its
//     broken links later than its callers, so the number of nodes that report the peer as unresponsive counts too.
//  2. The node ignores the link for peerMoveTests times the length of a test, in which the peer hands its instances over.
//  3. That timeout restarts while the peer is vacated. It therefore also covers the time until a repaired link is probed again.
//
// With equal counts, or a peer or reporter that sends none, both ends move at once. They also do within one service, since a
// vacated node still forwards requests.
const (
	peerMoveTests = 3
	// blockedQueryHold is how long a node is not vacated after one of its queries has waited for an unresponsive peer.
	blockedQueryHold = time.Minute
)

// LinkHealth is what the far end of a broken link needs to know about a node.
type LinkHealth struct {
	// CanHandOver says that the node checks its links, which a pinned node or a single copy does not.
	CanHandOver bool `json:"can_hand_over,omitempty"`
	// BrokenLinkCount includes the links whose test is still in progress.
	BrokenLinkCount uint64 `json:"broken_link_count,omitempty"`
	// IsVacated says that a node with broken links needs none of them: it runs no instance, and has no blocked query.
	IsVacated bool `json:"is_vacated,omitempty"`
}

func (m *Mux) getLinkHealth() LinkHealth {
	health := LinkHealth{CanHandOver: m.contacts.tick > 0}
	for _, w := range m.contacts.watches {
		if w.isBroken || w.reachedFactor > 0 && m.isUnresponsive(w) {
			health.BrokenLinkCount++
		}
	}
	if health.BrokenLinkCount == 0 || m.options.Scheduler.Now().Monotonic < m.contacts.blockedQueryEnd {
		return health
	}
	health.IsVacated = true
	for _, endpoint := range m.endpoints {
		health.IsVacated = health.IsVacated && !endpoint.isInstance
	}
	return health
}

// noteUnansweredStream takes a stream or a dial whose instance does not answer.
func (m *Mux) noteUnansweredStream(s *stream) {
	blocksStream := func(w *watch) bool {
		return m.isUnresponsive(w) && (s.link.leadsTo(w.Target) || s.link.getTarget() == m.addresses[w.Target])
	}
	if s.endpoint.name == queryEndpointName && slices.ContainsFunc(m.contacts.watches, blocksStream) {
		m.contacts.blockedQueryEnd = m.options.Scheduler.Now().Monotonic + blockedQueryHold
	}
}

// leaveLinkToPeer starts or restarts the timeout of the peer's move, and reports whether the broken link of w is still ignored.
func (m *Mux) leaveLinkToPeer(w *watch, others []ContactReport) bool {
	if w.Service == m.options.Service {
		return false
	}
	var peer LinkHealth
	ownCount, reporterCount := m.getLinkHealth().BrokenLinkCount, uint64(1)
	for _, other := range others {
		if slices.Contains(other.Unresponsive, w.Peer) {
			reporterCount++
		}
		for _, reached := range other.Reached {
			if reached.Peer == w.Peer && reached.CanHandOver && reached.BrokenLinkCount >= peer.BrokenLinkCount {
				peer = reached.LinkHealth
			}
		}
	}
	startsTimeout := w.peerMoveEnd == 0 && max(peer.BrokenLinkCount, reporterCount) > ownCount
	if peer.CanHandOver && (startsTimeout || peer.IsVacated && peer.BrokenLinkCount > ownCount) {
		w.peerMoveEnd = m.contacts.tick + peerMoveTests*m.getTestTicks(w)
	}
	return m.contacts.tick < w.peerMoveEnd
}
