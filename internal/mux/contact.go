package mux

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A node cannot tell a broken link from a dead peer, but its service can: the link is broken if another node reaches the
// peer. Contact is a round trip, an offer and its greeting, so a fault in either direction counts.
//
//  1. A node probes its links to other services in turn. It watches a peer that does not answer, and reports it as silent.
//  2. The other nodes then watch that peer too, and report it as reached while it answers them.
//  3. A silent peer that another node has reached is behind a broken link.
//
// The durations are numbers of the ticks that CheckContacts has not skipped, so a node that was paused blames no peer.
// Overloaded peers are silent too, and watches add to their load. A congested node, and one that has spent its budget
// on watches, therefore skips ticks, which both bounds its traffic and lengthens its timeouts (journal/idle-nodes.md).
const (
	// rotationTicks is the time in which each link to another service is probed. At least one is probed on each tick,
	// unless the node is quiescent.
	rotationTicks = 50
	// A peer is silent after silentTicks without an answer, and unreachable after unreachableTicks.
	silentTicks      = 2
	unreachableTicks = 4
	// watchTicks is how long a peer is watched without a reason, and maxWatches bounds the work that dead peers cause.
	watchTicks = 15
	maxWatches = 16
	// failureTicks is how long a node does not report a peer as reached after it has failed to reach it. A peer that restarts
	// answers some nodes earlier than others.
	failureTicks = 75
	// A watch costs 1 on each tick, and a dial costs dialCost. The budget gains budgetPerTick, up to maxBudget.
	dialCost      = 10
	budgetPerTick = 4
	maxBudget     = 200
	// redialTicks separates the dials to an unreachable peer.
	redialTicks = 2
	// suspiciousLocates is the number of recent requests for locations which suggests that a peer cannot reach a node of this service.
	suspiciousLocates = 4
	// pausedGreetingInterval is how often a link that is not read shows its peer that it is not broken. All links
	// together send at most maxPausedGreetings in that time. A peer that misses them probes the node on an internal link.
	pausedGreetingInterval = 200 * time.Millisecond
	maxPausedGreetings     = 4
)

// Peer is another node. Target is its name, or an address from DNS.
type Peer struct {
	Service string `json:"service"`
	Target  string `json:"target"`
}

// ContactReport is what a node tells the other nodes of its service about the peers that it watches.
type ContactReport struct {
	Silent  []Peer `json:"silent,omitempty"`
	Reached []Peer `json:"reached,omitempty"`
	// TimeoutFactor is that of the node if Reached is not empty. A congested node counts a slow peer as reached.
	TimeoutFactor int `json:"timeout_factor,omitempty"`
}

// contactTable holds the watched peers. Mux.mutex guards it.
type contactTable struct {
	tick    int
	watches []*watch
	// failedAt holds the tick of each peer's latest failure within failureTicks.
	failedAt map[Peer]int
	// probeCount rotates the links that are probed, and the addresses that are tried for a peer whose own is unknown.
	probeCount int
	// spentBudget is what has not been regained yet, and skippedCount counts the ticks since congestion last allowed one.
	spentBudget, skippedCount int
	// report and broken are the results of the latest tick that was not skipped.
	report ContactReport
	broken []Peer
}

// admitTick reports whether a tick is not skipped.
func (t *contactTable) admitTick(timeoutFactor int) bool {
	if t.skippedCount++; t.skippedCount < timeoutFactor {
		return false
	}
	t.skippedCount, t.spentBudget = 0, max(t.spentBudget-budgetPerTick, 0)
	return t.spentBudget <= maxBudget
}

// linkContact is the state of a link's probes.
type linkContact struct {
	// probeAge is the number of ticks since the oldest unanswered probe plus 1, or 0.
	probeAge int
	// locateCount counts the peer's requests for locations, and decays.
	locateCount int
	// hasGreetingAlarm says that greetWhilePaused is due.
	hasGreetingAlarm bool
}

type watch struct {
	Peer
	// silence counts the ticks since the latest answer.
	silence int
	// isOwn says that this node has noticed the silence itself. isTested says that it has had a link to the peer or has dialed it.
	isOwn, isTested, hasAnswered bool
	// isReachedByOthers is the state of the previous tick.
	isReachedByOthers bool
	// neededAt is the latest tick with a reason for the watch, and until searchEnd the peer seems to miss a node of this service.
	neededAt, searchEnd int
}

// addWatch returns nil if the node watches too many peers.
func (t *contactTable) addWatch(peer Peer) *watch {
	if index := slices.IndexFunc(t.watches, func(w *watch) bool { return w.Peer == peer }); index >= 0 {
		return t.watches[index]
	}
	if len(t.watches) == maxWatches {
		return nil
	}
	added := &watch{Peer: peer, neededAt: t.tick}
	t.watches = append(t.watches, added)
	return added
}

// suspect watches a peer that has not answered this node for silence ticks.
func (t *contactTable) suspect(peer Peer, silence int) {
	if w := t.addWatch(peer); w != nil && !w.isOwn {
		w.isOwn, w.isTested, w.silence = true, true, max(w.silence, silence)
	}
}

// SuspectNode watches a node of this service.
func (m *Mux) SuspectNode(node string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.contacts.suspect(Peer{m.options.Service, node}, 0)
}

// HasSuspicions reports whether a peer is watched, or a probe has been unanswered for a tick.
func (m *Mux) HasSuspicions() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.contacts.watches) > 0 || slices.ContainsFunc(m.listOpenLinks(), func(l *link) bool { return l.probeAge > 1 })
}

func (m *Mux) noteGreeting(l *link) {
	l.probeAge = 0
	for _, w := range m.contacts.watches {
		if w.Service == l.service && l.leadsTo(w.Target) {
			w.silence, w.hasAnswered = 0, true
		}
	}
}

// noteLinkLoss watches the peer of a link to another service that has closed or could not be dialed.
func (m *Mux) noteLinkLoss(l *link) {
	peer := Peer{l.service, l.getTarget()}
	if m.options.IsPinned || l.isInternal || l.service == "" || l.service == m.options.Service {
		return
	}
	if m.canDial(peer.Target) {
		m.contacts.suspect(peer, 0)
	}
}

func (m *Mux) canDial(target string) bool {
	_, isListed := m.options.GetDirectory().GetNode(target)
	return isListed || base.IsAddress(target) || m.addresses[target] != ""
}

// greetWhilePaused answers the probes that a paused link does not read, so that an overloaded node causes no move.
func (m *Mux) greetWhilePaused(l *link) {
	if l.hasGreetingAlarm {
		return
	}
	l.hasGreetingAlarm = true
	m.greetedLinkCount++
	intervalCount := m.timeoutFactor * ((m.greetedLinkCount + maxPausedGreetings - 1) / maxPausedGreetings)
	m.options.Scheduler.AfterFunc(time.Duration(intervalCount)*pausedGreetingInterval, func() {
		m.update(func(*events) {
			m.greetedLinkCount--
			if l.hasGreetingAlarm = false; l.pausedCount > 0 && l.isMultiplexed && !l.isClosed && !m.isClosed {
				m.sendGreeting(l)
				m.greetWhilePaused(l)
			}
		})
	})
}

// CheckContacts runs on each tick of a node that is not pinned. others are the reports of the other nodes of its service, and
// timeoutFactor lengthens the timeout of a congested node. It returns the node's report, and the peers behind broken links.
func (m *Mux) CheckContacts(others []ContactReport, timeoutFactor int, isQuiescent bool) (own ContactReport, broken []Peer) {
	m.update(func(due *events) {
		t := &m.contacts
		if m.timeoutFactor = timeoutFactor; !t.admitTick(timeoutFactor) {
			own, broken = t.report, t.broken
			return
		}
		t.tick++
		maps.DeleteFunc(t.failedAt, func(_ Peer, tick int) bool { return t.tick-tick > failureTicks })
		m.probeLinks(isQuiescent)
		isRequested, reachedFactors := m.watchReportedPeers(others)
		for _, w := range t.watches {
			// The peer gets as long to answer this node as it had to answer the other one.
			isReached := reachedFactors[w.Peer] > 0
			silenceLimit := max(getSilenceLimit(timeoutFactor), getSilenceLimit(reachedFactors[w.Peer])) / timeoutFactor
			// A peer that has been down for a while may only just have returned, so it gets further probes first.
			if isReached && !w.isReachedByOthers && w.silence > silenceLimit+1 {
				w.silence = silentTicks
			}
			w.isReachedByOthers = isReached
			isSilent, isUnreachable := w.isTested && w.silence >= silentTicks, w.isTested && w.silence >= silenceLimit
			if isUnreachable && isReached { // The peer is not restarting, so this node may vouch for it once the link works.
				delete(t.failedAt, w.Peer)
			} else if isUnreachable {
				t.failedAt[w.Peer] = t.tick
			}
			_, hasFailed := t.failedAt[w.Peer]
			switch {
			case isSilent && isReached:
				if w.neededAt, own.Silent = t.tick, append(own.Silent, w.Peer); isUnreachable {
					broken = append(broken, w.Peer)
				}
			case isSilent && w.isOwn:
				own.Silent = append(own.Silent, w.Peer)
			// A peer without a known address is not probed once its link has closed, so it is neither silent nor reached.
			case w.silence < silentTicks && w.hasAnswered && !hasFailed && (isRequested[w.Peer] || t.tick < w.searchEnd):
				w.neededAt, own.Reached, own.TimeoutFactor = t.tick, append(own.Reached, w.Peer), timeoutFactor
			}
		}
		t.watches = slices.DeleteFunc(t.watches, func(w *watch) bool { return !m.continueWatch(w, due) })
		t.report, t.broken, t.spentBudget = own, broken, t.spentBudget+len(t.watches)
	})
	return own, broken
}

// getSilenceLimit returns the ticks, skipped ones included, after which a node with timeoutFactor counts a peer as unreachable.
func getSilenceLimit(timeoutFactor int) int {
	return unreachableTicks * ((timeoutFactor + 1) / 2) * timeoutFactor
}

// probeLinks probes the next links to other services, and watches the peers of those that have not answered.
func (m *Mux) probeLinks(isQuiescent bool) {
	t := &m.contacts
	links := slices.DeleteFunc(m.listOpenLinks(), func(l *link) bool { return !l.isMultiplexed || l.isInternal || l.service == m.options.Service })
	for _, l := range links {
		peer := Peer{l.service, l.node}
		switch {
		case l.pausedCount > 0: // This node does not read the answer.
			l.probeAge = 0
		case l.probeAge >= silentTicks:
			t.suspect(peer, silentTicks)
		case l.probeAge > 0:
			l.probeAge++
		}
		if l.locateCount >= suspiciousLocates {
			if w := t.addWatch(peer); w != nil {
				w.searchEnd = t.tick + watchTicks
			}
		}
		if t.tick%watchTicks == 0 {
			l.locateCount /= 2
		}
	}
	remainder := rotationTicks - 1
	if isQuiescent {
		remainder = t.tick * len(links) % rotationTicks
	}
	for range (len(links) + remainder) / rotationTicks {
		t.probeCount++
		l := links[t.probeCount%len(links)]
		l.probeAge = max(l.probeAge, 1)
		l.sendOffer()
	}
}

// watchReportedPeers returns the peers that other nodes report as silent, and for each reached one the lowest TimeoutFactor of its reports.
func (m *Mux) watchReportedPeers(others []ContactReport) (isRequested map[Peer]bool, reachedFactors map[Peer]int) {
	t, self := &m.contacts, Peer{m.options.Service, m.options.Node}
	isRequested, reachedFactors = map[Peer]bool{}, map[Peer]int{}
	for _, other := range others {
		for _, peer := range other.Silent {
			if _, hasFailed := t.failedAt[peer]; peer != self && !hasFailed {
				isRequested[peer] = t.addWatch(peer) != nil
			}
		}
		for _, peer := range other.Reached {
			if factor := max(other.TimeoutFactor, 1); peer != self && t.addWatch(peer) != nil {
				reachedFactors[peer] = min(factor, cmp.Or(reachedFactors[peer], factor))
			}
		}
	}
	return isRequested, reachedFactors
}

// continueWatch probes the peer, or returns false if the watch has ended. A link that carries calls may only be congested, so
// a silent peer is also probed on an internal link.
func (m *Mux) continueWatch(w *watch, due *events) bool {
	target := w.Target
	if address := m.addresses[target]; address != "" && m.sharedLinks[linkKey{target, true}] == nil {
		target = address
	}
	shared, internal := m.sharedLinks[linkKey{target: w.Target}], m.sharedLinks[linkKey{target, true}]
	hasEnded := m.contacts.tick-w.neededAt > watchTicks
	// A connection that has been silent for long may retransmit only after a further minute.
	if internal != nil && internal.dialedTarget != "" && w.Service != m.options.Service && (hasEnded || w.silence%watchTicks == watchTicks-1) {
		m.closeLink(internal, errUnanswered, due)
		internal = nil
	}
	if hasEnded {
		return false
	}
	w.silence++
	for _, l := range []*link{shared, internal} {
		if l != nil && l.conn != nil {
			w.isTested = true
			l.sendOffer()
		}
	}
	if internal == nil && (shared == nil || w.silence > 1) && (w.silence <= unreachableTicks || w.silence%redialTicks == 0) {
		m.contacts.spentBudget += dialCost
		m.dialWatchedPeer(w)
	}
	return true
}

// dialWatchedPeer dials the peer. If that has only ever dialed this node, it tries the next address of the peer's service.
func (m *Mux) dialWatchedPeer(w *watch) {
	if m.canDial(w.Target) {
		_, err := m.getLink(linkKey{w.Target, true}, w.Service)
		w.isTested = w.isTested || err == nil
		return
	}
	service, _ := m.options.GetDirectory().GetService(w.Service)
	if service.DNS == "" {
		return
	}
	addresses, _ := m.options.ListAddresses(service) // The next tick tries again.
	known := slices.Collect(maps.Values(m.addresses))
	if addresses = slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return slices.Contains(known, address) }); len(addresses) > 0 {
		m.contacts.probeCount++
		_, _ = m.getLink(linkKey{target: addresses[m.contacts.probeCount%len(addresses)]}, w.Service) // The same.
	}
}
