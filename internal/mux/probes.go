package mux

import (
	"slices"
	"sync/atomic"
	"time"
)

// A probe is an offer, which the peer answers with a handshake reply, so a fault in either direction leaves it unanswered. Probes
// only select the peers to watch (contact.go). Their number per tick does not grow with the number of links.
const (
	// suspiciousSends is the number of frames without any in return after which a link is probed out of turn. The protocol
	// repeats a call or a result that gets no answer.
	suspiciousSends = 2
	// maxSuspiciousProbes bounds those probes on one tick.
	maxSuspiciousProbes = 2
	// A node with more than wideLinkCount links, whose rotation takes many seconds anyway, advances it on one tick in wideRotationDivisor.
	// Each probe costs three packets, and a link that carries calls is probed out of turn.
	wideLinkCount       = 25
	wideRotationDivisor = 5
	// quiescentRotationTicks is the shortest time in which a quiescent node probes all its links.
	quiescentRotationTicks = 50
	// A peer that asks suspiciousLocates times within locateCountTime for the instances of one node seems not to reach it.
	suspiciousLocates = 4
	locateCountTime   = 5 * time.Second
)

// linkContact is the state of a link's probes.
type linkContact struct {
	// unansweredSendCount counts the frames that streams have sent since the link last received one or was probed.
	unansweredSendCount atomic.Int32
	// wasSuspicious says that it had reached suspiciousSends at the previous tick, so the peer has had a tick to answer.
	wasSuspicious bool
	// probeAge is the number of ticks since the oldest unanswered probe plus 1, or 0.
	probeAge int
	// receiveTick is the tick in which the latest frame arrived.
	receiveTick int
	// answerFactor is the timeout factor in the peer's latest handshake reply.
	answerFactor int
	// health is from that handshake reply too.
	health LinkHealth
	// locateCount counts, until locateCountEnd, the peer's requests for the locations of instances that missedNode leads.
	locateCount    int
	locateCountEnd time.Duration
	missedNode     string
}

func (l *link) sendProbe() {
	l.probeAge = max(l.probeAge, 1)
	l.unansweredSendCount.Store(0)
	l.sendOffer()
}

// noteLocate watches a peer that seems not to reach the leader for which it searches. One search is enough if it follows an unanswered
// dial and neither end is congested. The leader may then have no link that it could probe.
func (m *Mux) noteLocate(l *link, locate controlFrame) {
	node, _ := m.options.FindLeader(locate.to)
	if node == "" || node == m.options.Node {
		return
	}
	if now := m.options.Scheduler.Now().Monotonic; now >= l.locateCountEnd {
		l.locateCount, l.locateCountEnd, l.missedNode = 0, now+locateCountTime, node
	}
	if node != l.missedNode {
		return
	}
	l.locateCount++
	hasMissedDial := locate.target != "" && (locate.target == node || locate.target == m.addresses[node]) && max(l.answerFactor, m.timeoutFactor) == 1
	if l.locateCount < suspiciousLocates && !hasMissedDial || l.service == m.options.Service || m.options.IsPinned {
		return
	}
	if w := m.contacts.addWatch(Peer{l.service, l.node}); w != nil {
		w.searchEnd, w.missedNode = m.contacts.tick+watchTicks, node
		if hasMissedDial && w.probedAt == 0 { // The search stands for the answer to a first probe.
			w.answerFactor, w.answerHealth = l.answerFactor, l.health
			if m.options.NoteSuspicion != nil {
				m.options.NoteSuspicion()
			}
		}
	}
}

// probeLinks probes the next link to another service and the suspicious ones, and watches the peers that have not answered.
func (m *Mux) probeLinks(isQuiescent bool) {
	t := &m.contacts
	links := slices.DeleteFunc(m.listOpenLinks(), func(l *link) bool { return !l.isMultiplexed || l.isInternal || l.service == m.options.Service })
	probedCount := 0
	for index := range links {
		l := links[(t.tick+index)%len(links)]
		switch {
		case l.pausedCount > 0: // This node does not read the answer.
			l.probeAge = 0
			t.notePause()
		case l.probeAge >= unresponsiveTicks*m.getAnswerTicks(l.answerFactor):
			t.suspect(Peer{l.service, l.node}, unresponsiveTicks)
		case l.probeAge > 0:
			l.probeAge++
		case probedCount < maxSuspiciousProbes && l.wasSuspicious && l.unansweredSendCount.Load() >= suspiciousSends:
			probedCount++
			l.sendProbe()
		}
		l.wasSuspicious = l.unansweredSendCount.Load() >= suspiciousSends
	}
	if isRotationDue(t.tick, len(links), isQuiescent) {
		t.probeCount++
		if l := links[t.probeCount%len(links)]; !m.isProbedByOwnWatch(l) {
			l.sendProbe()
		}
	}
}

func isRotationDue(tick, linkCount int, isQuiescent bool) bool {
	if isQuiescent {
		return tick*linkCount%quiescentRotationTicks < linkCount
	}
	return linkCount > 0 && (linkCount <= wideLinkCount || tick%wideRotationDivisor == 0)
}

// isProbedByOwnWatch reports whether a further probe of l could change nothing. A watch that another node has requested reports no
// unresponsiveness until such a probe has failed, and no watch probes a second link to its peer.
func (m *Mux) isProbedByOwnWatch(l *link) bool {
	w := m.contacts.findWatch(Peer{l.service, l.node})
	return w != nil && w.isOwn && l == m.sharedLinks[linkKey{target: w.Target}]
}
