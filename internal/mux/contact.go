package mux

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A node cannot tell a broken link from a dead peer, but its service can: the link is broken if another node reaches the peer.
//
//  1. A node watches a peer that does not answer a probe (probes.go) or whose link has closed, and reports it as unresponsive.
//  2. The nodes that could take its instances then watch that peer too, and report it as reached while it answers them.
//  3. A peer that another node has reached is behind a broken link if it fails a test (isUnreachable).
//
// The durations are numbers of the ticks that CheckContacts has not skipped, so a node that was paused blames no peer.
// Overloaded peers are unresponsive too, and watches add to their load (journal/saturated-hosts.md).
//
// Invariants:
//   - A dial in progress fails no test: a handshake can take any time on a busy host, and a connection attempt has its own timeout.
//   - A link that carries calls fails a test only if the peer, this node and the reporter are all free of congestion.
//   - A report starts a watch only on the nodes that it concerns, so watches do not spread through a service.
//   - A slow peer gets the same probes from each of its hundreds of peers, so their rate falls with its timeout factor and its unresponsiveness.
//     It gets a test dial only once nothing at all has arrived from it.
//   - A congested node, and one that has spent its budget, skips ticks, which bounds its traffic and lengthens its timeouts.
const (
	// A peer is unresponsive after unresponsiveTicks without an answer. A test takes unreachableTicks, times the highest timeout factor.
	unresponsiveTicks = 2
	unreachableTicks  = 4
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
	// maxProbeTicks bounds the backoff of unanswered probes.
	maxProbeTicks = 8
	// redialTicks separates the dials to an unreachable peer.
	redialTicks = 2
	// slowAnswerFactor is the timeout factor of a peer that may not be reading its links, and maxAnswerFactor bounds a received one.
	slowAnswerFactor = 2
	maxAnswerFactor  = 10
	// A node whose ticks have stopped for stoppedTickTime was paused, and answers its queued probes one after another.
	stoppedTickTime = time.Second
)

// Peer is another node. Target is its name, or an address from DNS.
type Peer struct {
	Service string `json:"service"`
	Target  string `json:"target"`
}

// ReachedPeer is a peer that answers the reporter.
type ReachedPeer struct {
	Peer
	// TimeoutFactor is the higher of those of the reporter and the peer. It also covers the ticks that the reporter skips, since
	// it reports a peer that has died for unresponsiveTicks more.
	TimeoutFactor int `json:"timeout_factor,omitempty"`
	// MissedNode is a node of this service for whose instance the peer keeps searching, or empty.
	MissedNode string `json:"missed_node,omitempty"`
	LinkHealth
}

// ContactReport is what a node tells the other nodes of its service about the peers that it watches.
type ContactReport struct {
	Unresponsive []Peer        `json:"silent,omitempty"`
	Reached      []ReachedPeer `json:"reached,omitempty"`
	// SharesNoGroup is set by a receiver that could not take the reporter's instances, and so does not probe its unresponsive peers.
	SharesNoGroup bool `json:"-"`
}

// contactTable holds the watched peers. Mux.mutex guards it.
type contactTable struct {
	tick    int
	watches []*watch
	// failedAt holds the tick of each peer's latest failure within failureTicks.
	failedAt map[Peer]int
	// probeCount rotates the links that are probed, and the addresses that are tried for a peer whose own is unknown.
	probeCount int
	// spentBudget is what has not been regained yet. skippedCount counts the ticks since the latest one that was not skipped, and
	// interval those between the latest two.
	spentBudget, skippedCount, interval int
	// pauseEnd is watchTicks after the latest tick in which a link was paused.
	pauseEnd int
	// isSlow is the argument of SetSlow.
	isSlow bool
	// tickDeadline is when the next tick counts as stopped, or 0 on a quiescent node.
	tickDeadline time.Duration
	// blockedQueryEnd is blockedQueryHold after a query last waited for an unresponsive peer.
	blockedQueryEnd time.Duration
	// report and broken are the results of the latest tick that was not skipped.
	report ContactReport
	broken []Peer
}

// admitTick reports whether a tick is not skipped.
func (t *contactTable) admitTick(timeoutFactor int) bool {
	if t.skippedCount++; t.skippedCount%timeoutFactor != 0 {
		return false
	}
	if t.spentBudget = max(t.spentBudget-budgetPerTick, 0); t.spentBudget > maxBudget {
		return false
	}
	t.interval, t.skippedCount = t.skippedCount, 0
	return true
}

func (t *contactTable) notePause() { t.pauseEnd = t.tick + watchTicks }

// SetSlow says whether this node's link or processor is much slower than those of its replicas. Its peers then take its unresponsiveness
// for congestion, which its own timeout factor shows only later.
func (m *Mux) SetSlow(isSlow bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.contacts.isSlow = isSlow
}

// getAnswerFactor returns by how much a peer should lengthen its wait for this node's handshake replies.
func (m *Mux) getAnswerFactor() int {
	if m.contacts.isSlow {
		return maxAnswerFactor
	}
	if m.contacts.tick < m.contacts.pauseEnd || m.hasMissedTicks() {
		return max(m.timeoutFactor, slowAnswerFactor)
	}
	return m.timeoutFactor
}

func (m *Mux) hasMissedTicks() bool {
	return m.contacts.tickDeadline != 0 && m.options.Scheduler.Now().Monotonic > m.contacts.tickDeadline
}

func (m *Mux) noteTick(isQuiescent bool) {
	t := &m.contacts
	if m.hasMissedTicks() {
		t.notePause()
	}
	if t.tickDeadline = 0; !isQuiescent {
		t.tickDeadline = m.options.Scheduler.Now().Monotonic + stoppedTickTime
	}
}

// getAnswerTicks returns how many ticks, skipped ones excluded, stand for one of a peer with answerFactor.
func (m *Mux) getAnswerTicks(answerFactor int) int { return max(answerFactor/m.timeoutFactor, 1) }

type watch struct {
	Peer
	// unansweredTicks counts the ticks since the latest answer, and the others those of them in which that link was open.
	unansweredTicks, sharedUnansweredTicks, internalUnansweredTicks int
	// firstDialFailure and lastDialFailure are the ticks in which dials have failed since that answer, or 0.
	firstDialFailure, lastDialFailure int
	// probeCount counts the probes since that answer, and probedAt is the tick of the latest probe.
	probeCount, probedAt int
	// isBroken lasts until the next answer.
	isBroken bool
	// isOwn says that this node has noticed the unresponsiveness itself.
	isOwn bool
	// answerFactor is the timeout factor in the peer's latest answer, or 0 without one.
	answerFactor int
	// peerFactor is answerFactor, or until the first answer that of the shared link. It sets both the probes' interval and the test's length.
	peerFactor int
	// reachedFactor is the lowest TimeoutFactor with which other nodes report the peer as reached, or 0 if none does.
	reachedFactor int
	// neededAt is the latest tick with a reason for the watch, and until searchEnd the peer seems not to reach missedNode.
	neededAt, searchEnd int
	missedNode          string
	// answerHealth is from the peer's latest answer.
	answerHealth LinkHealth
	// peerMoveEnd is the tick until which the broken link is left to the peer (faulty_end.go), or 0.
	peerMoveEnd int
}

// restartTest forgets all failures, apart from at most maxTicks unanswered ticks.
func (w *watch) restartTest(maxTicks int) {
	w.unansweredTicks, w.sharedUnansweredTicks, w.internalUnansweredTicks =
		min(w.unansweredTicks, maxTicks), min(w.sharedUnansweredTicks, maxTicks), min(w.internalUnansweredTicks, maxTicks)
	w.firstDialFailure, w.lastDialFailure, w.probeCount, w.isBroken = 0, 0, 0, false
}

func (t *contactTable) findWatch(peer Peer) *watch {
	if index := slices.IndexFunc(t.watches, func(w *watch) bool { return w.Peer == peer }); index >= 0 {
		return t.watches[index]
	}
	return nil
}

// addWatch returns nil if the node watches too many peers.
func (t *contactTable) addWatch(peer Peer) *watch {
	w := t.findWatch(peer)
	if w == nil && len(t.watches) < maxWatches {
		w = &watch{Peer: peer, neededAt: t.tick}
		t.watches = append(t.watches, w)
	}
	return w
}

// suspect watches a peer that has not answered on its shared link for unansweredTicks.
func (t *contactTable) suspect(peer Peer, unansweredTicks int) {
	if w := t.addWatch(peer); w != nil && !w.isOwn {
		w.isOwn, w.unansweredTicks, w.sharedUnansweredTicks = true, max(w.unansweredTicks, unansweredTicks), max(w.sharedUnansweredTicks, unansweredTicks)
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

func (m *Mux) noteHandshakeReply(l *link, handshakeReply controlFrame) {
	l.probeAge, l.answerFactor, l.health = 0, int(min(cmp.Or(handshakeReply.timeoutFactor, slowAnswerFactor), maxAnswerFactor)), handshakeReply.health
	for _, w := range m.contacts.watches {
		if w.Service == l.service && l.leadsTo(w.Target) {
			w.restartTest(0)
			w.answerFactor, w.peerFactor, w.answerHealth, w.peerMoveEnd = l.answerFactor, l.answerFactor, handshakeReply.health, 0
		}
	}
}

// noteLinkLoss watches the peer of a link to another service that has closed or could not be dialed.
func (m *Mux) noteLinkLoss(l *link) {
	peer := Peer{l.service, l.getTarget()}
	if !m.options.IsPinned && !l.isInternal && l.service != "" && l.service != m.options.Service && m.canDial(peer.Target) {
		m.contacts.suspect(peer, 0)
	}
}

// noteDialError takes a link whose dial the network has ended.
func (m *Mux) noteDialError(l *link) {
	for _, w := range m.contacts.watches {
		if !l.isClosed && w.Service == l.service && (l.dialedTarget == w.Target || l.dialedTarget == m.addresses[w.Target]) {
			w.firstDialFailure, w.lastDialFailure = cmp.Or(w.firstDialFailure, m.contacts.tick), m.contacts.tick
		}
	}
}

func (m *Mux) canDial(target string) bool {
	_, isListed := m.options.GetDirectory().GetNode(target)
	return isListed || base.IsAddress(target) || m.addresses[target] != ""
}

// CheckContacts runs on each tick of a node that is not pinned. others are the reports of the other nodes of its service, and
// timeoutFactor lengthens the timeout of a congested node. It returns the node's report, and the peers behind broken links.
// Its caller may hold a mutex that a handler takes.
func (m *Mux) CheckContacts(others []ContactReport, timeoutFactor int, isQuiescent bool) (own ContactReport, broken []Peer) {
	m.updateFromEndpoint(func(due *events) {
		t := &m.contacts
		m.noteTick(isQuiescent)
		if m.timeoutFactor = timeoutFactor; !t.admitTick(timeoutFactor) {
			if t.skippedCount > 2*max(t.interval, timeoutFactor) { // Its factors no longer cover its age.
				t.report.Reached = nil
			}
			own, broken = t.report, t.broken
			return
		}
		t.tick++
		maps.DeleteFunc(t.failedAt, func(_ Peer, tick int) bool { return t.tick-tick > failureTicks })
		m.probeLinks(isQuiescent)
		isRequested := m.watchReportedPeers(others)
		for _, w := range t.watches {
			isReached, isUnresponsive := w.reachedFactor > 0, m.isUnresponsive(w)
			if isUnreachable := m.isUnreachable(w); isUnreachable && isReached {
				w.isBroken = true
				delete(t.failedAt, w.Peer) // The peer is not restarting, so this node may vouch for it once the link works.
			} else if isUnreachable || w.isOwn && !isReached && w.unansweredTicks >= unreachableTicks*m.getAnswerTicks(w.answerFactor) {
				t.failedAt[w.Peer] = t.tick
			}
			_, hasFailed := t.failedAt[w.Peer]
			switch isMissing := t.tick < w.searchEnd; {
			case isUnresponsive && isReached:
				if w.neededAt, own.Unresponsive = t.tick, append(own.Unresponsive, w.Peer); w.isBroken && !m.leaveLinkToPeer(w, others) {
					broken = append(broken, w.Peer)
				}
			case isUnresponsive && w.isOwn:
				own.Unresponsive = append(own.Unresponsive, w.Peer)
			case !isUnresponsive && w.answerFactor > 0 && !hasFailed && (isRequested[w.Peer] || isMissing):
				reached := ReachedPeer{Peer: w.Peer, TimeoutFactor: max(timeoutFactor, w.answerFactor, t.interval), LinkHealth: w.answerHealth}
				if isMissing {
					reached.MissedNode = w.missedNode
				}
				w.neededAt, own.Reached = t.tick, append(own.Reached, reached)
			}
		}
		t.watches = slices.DeleteFunc(t.watches, func(w *watch) bool { return !m.continueWatch(w, isRequested[w.Peer], due) })
		t.report, t.broken, t.spentBudget = own, broken, t.spentBudget+len(t.watches)
	})
	return own, broken
}

func (m *Mux) isUnresponsive(w *watch) bool {
	return w.unansweredTicks >= unresponsiveTicks*m.getAnswerTicks(w.answerFactor)
}

// getTestTicks returns for how many ticks, skipped ones excluded, a link to the peer of w may leave its probes unanswered.
func (m *Mux) getTestTicks(w *watch) int {
	return unreachableTicks * max(w.reachedFactor, w.peerFactor, m.timeoutFactor) / m.timeoutFactor
}

// CountLinks returns the number of open links.
func (m *Mux) CountLinks() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.openLinks)
}

// GetLinkTimeoutFactor returns the highest timeout factor of this node, of peer and of the node that reaches it.
func (m *Mux) GetLinkTimeoutFactor(peer Peer) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if w := m.contacts.findWatch(peer); w != nil {
		return max(w.reachedFactor, w.peerFactor, m.timeoutFactor)
	}
	return m.timeoutFactor
}

// isUnreachable reports whether the peer has failed a test.
func (m *Mux) isUnreachable(w *watch) bool {
	testTicks, isCongested := m.getTestTicks(w), max(w.reachedFactor, w.peerFactor, m.timeoutFactor) > 1
	return w.internalUnansweredTicks >= testTicks || w.lastDialFailure-w.firstDialFailure >= testTicks ||
		!isCongested && w.sharedUnansweredTicks >= testTicks
}

// watchReportedPeers sets each reachedFactor, and returns the peers that other nodes report as unresponsive.
func (m *Mux) watchReportedPeers(others []ContactReport) (isRequested map[Peer]bool) {
	t, self := &m.contacts, Peer{m.options.Service, m.options.Node}
	isRequested, reachedFactors := map[Peer]bool{}, map[Peer]int{}
	for _, other := range others {
		for _, peer := range other.Unresponsive {
			if _, hasFailed := t.failedAt[peer]; peer != self && !hasFailed && !other.SharesNoGroup {
				isRequested[peer] = t.addWatch(peer) != nil
			}
		}
		for _, reached := range other.Reached {
			if reached.MissedNode == self.Target {
				t.addWatch(reached.Peer)
			}
			factor := cmp.Or(reached.TimeoutFactor, slowAnswerFactor)
			reachedFactors[reached.Peer] = min(factor, cmp.Or(reachedFactors[reached.Peer], factor))
		}
	}
	for _, w := range t.watches {
		wasReached := w.reachedFactor > 0
		w.reachedFactor = reachedFactors[w.Peer]
		switch testTicks := m.getTestTicks(w); {
		case w.reachedFactor == 0:
			w.firstDialFailure, w.lastDialFailure = 0, 0
		case wasReached: // The test continues.
		case w.unansweredTicks > testTicks+1: // A peer that has been down for a while may only just have returned.
			w.restartTest(unresponsiveTicks)
		case w.probeCount > unreachableTicks: // The latest probe may precede its return.
			w.restartTest(max(testTicks-unreachableTicks, unresponsiveTicks))
		}
	}
	return isRequested
}

// continueWatch probes the peer, or returns false if the watch has ended.
func (m *Mux) continueWatch(w *watch, isRequested bool, due *events) bool {
	target := w.Target
	if address := m.addresses[target]; address != "" && m.sharedLinks[linkKey{target, true}] == nil {
		target = address
	}
	shared, internal := m.findSharedLink(linkKey{target: w.Target}, w.Service), m.findSharedLink(linkKey{target, true}, w.Service)
	if shared != nil && shared.probeAge >= unresponsiveTicks && w.unansweredTicks < unresponsiveTicks { // A new watch would need a new internal link.
		w.neededAt = m.contacts.tick
	}
	hasEnded := m.contacts.tick-w.neededAt > watchTicks
	// A connection that has been unresponsive for long may retransmit only after a further minute.
	if internal != nil && internal.dialedTarget != "" && w.Service != m.options.Service &&
		(hasEnded || w.internalUnansweredTicks > m.getTestTicks(w)+watchTicks) {
		m.closeLink(internal, errUnanswered, due)
		internal = nil
	}
	if hasEnded {
		return false
	}
	w.unansweredTicks++
	if w.peerFactor == 0 && shared != nil {
		w.peerFactor = shared.answerFactor
	}
	sendsProbe := m.admitProbe(w)
	w.sharedUnansweredTicks, w.internalUnansweredTicks =
		probeOpenLink(shared, w.sharedUnansweredTicks, sendsProbe), probeOpenLink(internal, w.internalUnansweredTicks, sendsProbe)
	// A handshake costs a slow or restarting peer far more than a probe, so it must be able to decide something.
	needsTest := w.reachedFactor > 0 && (shared == nil || min(w.sharedUnansweredTicks, m.contacts.tick-shared.receiveTick) > m.getTestTicks(w))
	needsContact := shared == nil && !w.isOwn && (isRequested || m.contacts.tick < w.searchEnd)
	if internal == nil && (needsTest || needsContact) && (w.unansweredTicks <= unreachableTicks || w.unansweredTicks%redialTicks == 0) {
		m.contacts.spentBudget += dialCost
		m.dialWatchedPeer(w)
	}
	return true
}

// admitProbe reports whether a probe of w is due. Outside a test, the interval doubles after unreachableTicks unanswered probes.
func (m *Mux) admitProbe(w *watch) bool {
	interval := m.getAnswerTicks(w.peerFactor)
	if isTested := w.reachedFactor > 0 && !w.isBroken; !isTested && w.probeCount > unreachableTicks {
		interval = max(interval, min(1<<min(w.probeCount-unreachableTicks, maxProbeTicks), maxProbeTicks))
	}
	if w.probedAt != 0 && m.contacts.tick-w.probedAt < interval {
		return false
	}
	w.probeCount, w.probedAt = w.probeCount+1, m.contacts.tick
	return true
}

// probeOpenLink takes a link, or nil, and skips one whose answer this node cannot read. It returns the next value of the link's unansweredTicks.
func probeOpenLink(l *link, unansweredTicks int, sendsProbe bool) int {
	if l == nil || l.conn == nil || l.pausedCount > 0 {
		return 0
	}
	if sendsProbe {
		l.sendOffer()
	}
	return unansweredTicks + 1
}

// dialWatchedPeer dials the peer. If that has only ever dialed this node, it tries the next address of the peer's service.
func (m *Mux) dialWatchedPeer(w *watch) {
	if m.canDial(w.Target) {
		_, _ = m.getLink(linkKey{w.Target, true}, w.Service) // The next tick tries again.
		return
	}
	service, _ := m.options.GetDirectory().GetService(w.Service)
	if service.DNS == "" {
		return
	}
	addresses, _ := m.options.ListAddresses(service) // The same.
	known := slices.Collect(maps.Values(m.addresses))
	if addresses = slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return slices.Contains(known, address) }); len(addresses) > 0 {
		m.contacts.probeCount++
		_, _ = m.getLink(linkKey{target: addresses[m.contacts.probeCount%len(addresses)]}, w.Service) // The same.
	}
}
