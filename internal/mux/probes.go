package mux

import (
	"slices"
	"sync/atomic"
)

// A probe is an offer, which the peer answers with a greeting, so a fault in either direction leaves it unanswered. Probes
// only select the peers to watch (contact.go). Their number per tick does not grow with the number of links.
const (
	// suspiciousSends is the number of frames without any in return after which a link is probed out of turn. The protocol
	// repeats a call or a result that gets no answer.
	suspiciousSends = 2
	// maxSuspiciousProbes bounds those probes on one tick.
	maxSuspiciousProbes = 2
	// quiescentRotationTicks is the shortest time in which a quiescent node probes all its links.
	quiescentRotationTicks = 50
	// suspiciousLocates is the number of recent requests for locations which suggests that a peer cannot reach a node of this service.
	suspiciousLocates = 4
)

// linkContact is the state of a link's probes.
type linkContact struct {
	// unansweredSendCount counts the frames that streams have sent since the link last received one or was probed.
	unansweredSendCount atomic.Int32
	// wasSuspicious says that it had reached suspiciousSends at the previous tick, so the peer has had a tick to answer.
	wasSuspicious bool
	// probeAge is the number of ticks since the oldest unanswered probe plus 1, or 0.
	probeAge int
	// locateCount counts the peer's requests for locations, and decays. missedNode leads the instance of the latest.
	locateCount int
	missedNode  string
}

func (l *link) sendProbe() {
	l.probeAge = max(l.probeAge, 1)
	l.unansweredSendCount.Store(0)
	l.sendOffer()
}

func (m *Mux) noteLocate(l *link, instance string) {
	if node, _ := m.options.FindLeader(instance); node != "" && node != m.options.Node {
		l.locateCount, l.missedNode = l.locateCount+1, node
	}
}

// probeLinks probes the next link to another service and the suspicious ones, and watches the peers that have not answered.
func (m *Mux) probeLinks(isQuiescent bool) {
	t := &m.contacts
	links := slices.DeleteFunc(m.listOpenLinks(), func(l *link) bool { return !l.isMultiplexed || l.isInternal || l.service == m.options.Service })
	probedCount := 0
	for index := range links {
		l := links[(t.tick+index)%len(links)]
		peer := Peer{l.service, l.node}
		switch {
		case l.pausedCount > 0: // This node does not read the answer.
			l.probeAge = 0
			t.notePause()
		case l.probeAge >= silentTicks:
			t.suspect(peer, silentTicks)
		case l.probeAge > 0:
			l.probeAge++
		case probedCount < maxSuspiciousProbes && l.wasSuspicious && l.unansweredSendCount.Load() >= suspiciousSends:
			probedCount++
			l.sendProbe()
		}
		l.wasSuspicious = l.unansweredSendCount.Load() >= suspiciousSends
		if l.locateCount >= suspiciousLocates {
			if w := t.addWatch(peer); w != nil {
				w.searchEnd, w.missedNode = t.tick+watchTicks, l.missedNode
			}
		}
		if t.tick%watchTicks == 0 {
			l.locateCount /= 2
		}
	}
	if len(links) > 0 && (!isQuiescent || t.tick*len(links)%quiescentRotationTicks < len(links)) {
		t.probeCount++
		links[t.probeCount%len(links)].sendProbe()
	}
}
