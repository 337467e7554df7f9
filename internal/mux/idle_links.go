package mux

import (
	"errors"
	"time"
)

// A link closes once neither end has needed it for idleCheckInterval. Each end sends kindIdle when it stops needing the link, and the
// end that receives it second closes the link. Internal links stay open, as does one whose kindIdle was lost or goes to b445def9.
const idleCheckInterval = 5 * time.Second

var errIdle = errors.New("the connection was closed because neither node had used it")

// linkUse is the state of a link's idle checks.
type linkUse struct {
	// isUnused says that the link was not needed at the latest check or since. isIdle says the same of the latest two checks.
	isUnused, isIdle bool
}

func (u *linkUse) noteUse() { *u = linkUse{} }

// reportIdleLinks sends kindIdle on each link that has become idle.
func (m *Mux) reportIdleLinks(now time.Duration) {
	if now < m.nextIdleCheckAt {
		return
	}
	m.nextIdleCheckAt = now + idleCheckInterval
	isNeeded, links := m.findNeededLinks(), m.listOpenLinks()
	for _, l := range links {
		switch {
		case isNeeded[l] || !m.canBeIdle(l):
			l.noteUse()
		case !l.isUnused:
			l.isUnused = true
		case !l.isIdle:
			l.isIdle = true
			l.sendControl(controlFrame{kind: kindIdle})
		}
	}
}

func (m *Mux) canBeIdle(l *link) bool {
	return l.isMultiplexed && l.usesLocks && !l.isInternal && len(l.streams) == 0
}

// findNeededLinks returns one link to each node that a standby list names or that is watched. Both ends choose the same of several.
func (m *Mux) findNeededLinks() map[*link]bool {
	isNeededNode := map[string]bool{}
	for _, list := range m.standby {
		for _, peer := range list.peers {
			isNeededNode[peer.node] = true
		}
	}
	for _, w := range m.contacts.watches {
		isNeededNode[w.Target] = true
	}
	best := map[Peer]*link{}
	for _, l := range m.listOpenLinks() {
		if !l.isMultiplexed || l.isInternal || !isNeededNode[l.node] && !isNeededNode[l.dialedTarget] {
			continue
		}
		if peer := (Peer{l.service, l.node}); best[peer] == nil || m.rankLink(l) >= m.rankLink(best[peer]) {
			best[peer] = l
		}
	}
	isNeeded := map[*link]bool{}
	for _, l := range best {
		isNeeded[l] = true
	}
	return isNeeded
}

// rankLink prefers a link that has streams, and then the one that the node with the lower name has dialed.
func (m *Mux) rankLink(l *link) (rank int) {
	if len(l.streams) > 0 {
		rank += 2
	}
	if l.conn.IsOutbound() == (m.options.Node < l.node) {
		rank++
	}
	return rank
}

// receiveIdle closes l unless this end needs it. A pinned node has no checks, and needs only the links that have streams.
func (m *Mux) receiveIdle(l *link, due *events) {
	if m.canBeIdle(l) && (l.isIdle || m.nextIdleCheckAt == 0) {
		l.isIdle = true
		m.closeLink(l, errIdle, due)
	}
}

// shareRemainingLink replaces closed, if that was idle, with another link to its node.
func (m *Mux) shareRemainingLink(closed *link) {
	if !closed.isIdle || m.sharedLinks[linkKey{target: closed.node}] != nil {
		return
	}
	for _, l := range m.listOpenLinks() {
		if l.isMultiplexed && !l.isInternal && l.node == closed.node && l.service == closed.service {
			m.shareLink(l)
		}
	}
}
