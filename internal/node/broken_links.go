package node

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/mux"
)

// A starved peer answers some nodes seconds later than others, and so fails their tests as if those links were broken. The node that
// took their instances would fare no better (journal/moves-on-busy-hosts.md). So under congestion a link must stay broken for a time that
// grows with the number of nodes that miss the peer, and shrinks with the number of peers that this node misses.
//
// linkDelayPerFactor is that time for one such node and one such peer, for each timeout factor above 1.
const linkDelayPerFactor = 3 * time.Second

// A move delays the calls of all peers, and an idle link can take seconds for its first packet. So a link must also stay broken for
// linkDelayPerLink for each of the node's links beyond maxPromptLinks, up to maxLinkCountDelay.
const (
	linkDelayPerLink  = 25 * time.Millisecond
	maxPromptLinks    = 100
	maxLinkCountDelay = 10 * time.Second
)

// failedLink is a link that has failed its test, and has had no answer since.
type failedLink struct {
	peer     mux.Peer
	failedAt time.Duration
	// timeoutFactor and reporterCount are the highest since then. The count includes this node.
	timeoutFactor, reporterCount int
}

// computeDelay returns for how long the link must stay broken, on a node with linkCount links of which failedCount have failed.
func (l failedLink) computeDelay(failedCount, linkCount int) time.Duration {
	return linkDelayPerFactor*time.Duration((l.timeoutFactor-1)*l.reporterCount)/time.Duration(failedCount) +
		min(linkDelayPerLink*time.Duration(max(linkCount-maxPromptLinks, 0)), maxLinkCountDelay)
}

// linkState holds the results of the tests of links. Node.mutex guards it.
type linkState struct {
	failedLinks []failedLink
	// brokenLinks lists the peers that another node of the service reaches, and this one does not.
	brokenLinks []mux.Peer
	// hasUncongestedBrokenLink says that no load explains one of them.
	hasUncongestedBrokenLink bool
}

// checkLinks runs on each tick.
func (n *Node) checkLinks() {
	h, now, self := &n.health, n.getTime(), mux.Peer{Service: n.options.Self.Service, Target: n.options.Self.Name}
	var reports []mux.ContactReport
	sharesGroup := map[string]bool{}
	h.report.IsReceivingSnapshot = false
	for _, status := range n.statuses {
		h.report.IsReceivingSnapshot = h.report.IsReceivingSnapshot || status.IsReceivingSnapshot
		for _, member := range status.Members {
			sharesGroup[member.Node] = true
		}
	}
	overdue := n.replicas.ListOverduePeers()
	for _, m := range n.members.listMembers(n.scaleTimeout(absenceTimeout)) {
		isUnresponsive := now-m.lastReceivedAt > n.scaleTimeout(suspicionTimeout)
		if contacts := m.report.Contacts; !isUnresponsive {
			contacts.SharesNoGroup = !sharesGroup[m.report.Node]
			reports = append(reports, contacts)
		}
		isOverdue := n.timeoutFactor <= 1 && slices.Contains(overdue, m.report.Node)
		if m.report.IsMovable && !m.report.IsLeaving && (isUnresponsive || isOverdue || slices.Contains(m.report.Contacts.Unresponsive, self)) {
			n.mux.SuspectNode(m.report.Node)
		}
	}
	for _, node := range n.record.ListNodes(membership.Active) { // A link can be broken before this process has had a report of its node.
		if watch := n.entries.watches[node.Name]; watch != nil && n.members.byName[node.Name] == nil {
			if unresponsiveDuration := now - watch.aliveTime; unresponsiveDuration > n.scaleTimeout(suspicionTimeout) &&
				unresponsiveDuration <= n.scaleTimeout(absenceTimeout) {
				n.mux.SuspectNode(node.Name)
			}
		}
	}
	var failedPeers []mux.Peer
	n.mux.SetSlow(h.delaysFrames)
	h.report.Contacts, failedPeers = n.mux.CheckContacts(reports, max(n.timeoutFactor, 1), n.isQuiescent)
	failedPeers = slices.DeleteFunc(slices.Clone(failedPeers), func(peer mux.Peer) bool { // Its probes wait behind the pieces.
		m := n.members.findReporting(peer.Target)
		return peer.Service == self.Service && m != nil && m.report.IsReceivingSnapshot && len(m.report.Running) == 0
	})
	h.failedLinks = slices.DeleteFunc(h.failedLinks, func(link failedLink) bool { return !slices.Contains(h.report.Contacts.Unresponsive, link.peer) })
	h.brokenLinks, h.hasUncongestedBrokenLink = nil, false
	for _, peer := range failedPeers {
		link := n.recordFailedLink(peer, reports)
		if now-link.failedAt >= link.computeDelay(len(failedPeers), n.mux.CountLinks()) {
			h.brokenLinks, h.hasUncongestedBrokenLink = append(h.brokenLinks, peer), h.hasUncongestedBrokenLink || link.timeoutFactor == 1
		}
	}
}

// recordFailedLink takes the reports of the other nodes.
func (n *Node) recordFailedLink(peer mux.Peer, reports []mux.ContactReport) failedLink {
	s, reporterCount := &n.health.linkState, 1
	index := slices.IndexFunc(s.failedLinks, func(link failedLink) bool { return link.peer == peer })
	if index < 0 {
		index, s.failedLinks = len(s.failedLinks), append(s.failedLinks, failedLink{peer: peer, failedAt: n.getTime()})
	}
	for _, report := range reports {
		if slices.Contains(report.Unresponsive, peer) {
			reporterCount++
		}
	}
	link := &s.failedLinks[index]
	link.timeoutFactor, link.reporterCount = max(link.timeoutFactor, n.mux.GetLinkTimeoutFactor(peer)), max(link.reporterCount, reporterCount)
	return *link
}
