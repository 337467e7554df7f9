package replication

import "time"

// timeouts are those that a node applies to one peer. All are measured on Node.clock.
type timeouts struct {
	// congestion is Limits.ElectionTimeout, extended by the queueing delays of both nodes and by their round trip.
	congestion time.Duration
	// silence is the time without a frame after which the peer counts as unreachable.
	silence time.Duration
	// progress is the time without a response after which a leader gives up a majority or a snapshot.
	progress time.Duration
	// hello and disconnection close a connection that is silent before or after its hello.
	hello, disconnection time.Duration
	// demotion applies to a silent voter unless provedDemotion does, and to a node that has no replica.
	demotion, provedDemotion time.Duration
	// replacement is the silence after which another node gets a copy in place of the peer.
	replacement time.Duration
	// move is how long a leader keeps an instance that the peer should rather run.
	move time.Duration
}

// getTimeouts derives every timeout from the limits and the measured delays. With a nil p, it uses this node's delays only.
func (n *Node) getTimeouts(p *peer) (t timeouts) {
	limits, measured := &n.limits, peerDelays{}
	if p != nil {
		measured = p.peerDelays
	}
	queueingDelay := max(n.congestion.commitDelay, processorWaitsPerCommit*n.congestion.tickDelay)
	t.congestion = min(limits.DemotionTimeout, max(limits.ElectionTimeout, measured.reportedTimeout,
		time.Duration(limits.TimeoutPerQueueingDelay)*queueingDelay, time.Duration(limits.TimeoutPerRoundTrip)*measured.roundTrip))
	t.silence = max(t.congestion, min(2*measured.longestSilence, limits.DemotionTimeout/2))
	t.progress = 2 * t.silence
	t.hello = max(t.progress, min(2*measured.longestHelloWait, 2*limits.DemotionTimeout))
	t.demotion = limits.DemotionTimeout * (t.congestion / limits.ElectionTimeout)
	t.disconnection = max(t.hello, t.demotion/2)
	t.provedDemotion = max(t.demotion, limits.ProvedDemotionTimeout)
	t.replacement = max(t.provedDemotion, limits.ReplacementTimeout)
	if t.congestion > 2*limits.ElectionTimeout {
		t.move = time.Duration(limits.TimeoutsPerMove) * t.congestion
	}
	return t
}

// GetTimeoutFactor returns by how much congestion has lengthened this node's timeouts. It is at least 1.
func (n *Node) GetTimeoutFactor() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return int(n.getTimeouts(nil).congestion / n.limits.ElectionTimeout)
}
