package replication

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// timeouts are those that a node applies to one peer. All are measured on Node.clock.
type timeouts struct {
	// congestion is Limits.ElectionTimeout, extended by the queueing delays of both nodes and by their round trip.
	congestion time.Duration
	// response is the time without a frame after which the peer counts as unreachable.
	response time.Duration
	// progress is the time without a response after which a leader gives up a majority or a snapshot.
	progress time.Duration
	// hello and disconnection close a connection that is unresponsive before or after its hello.
	hello, disconnection time.Duration
	// demotion applies to an unresponsive voter unless provedDemotion does, and to a node that has no replica.
	demotion, provedDemotion time.Duration
	// replacement is the time without a response after which another node gets a copy in place of the peer. crashReplacement applies instead to
	// one of Placement.CrashedNodes.
	replacement, crashReplacement time.Duration
	// move is how long a leader keeps an instance that the peer should rather run.
	move time.Duration
}

// getTimeouts returns the timeouts for p, or with a nil p those that this node's own delays explain.
func (n *Node) getTimeouts(p *peer) timeouts {
	if p == nil {
		return n.computeTimeouts(peerDelays{}, false)
	}
	return n.computeTimeouts(p.peerDelays, n.hasExtendedTimeout(p))
}

// getLeaderTimeout returns the time without a heartbeat after which a follower replaces leader. Congestion extends it for a process
// that is starved, but the host of such a process still acknowledges packets (journal/unreachable-hosts.md).
func (n *Node) getLeaderTimeout(leader *peer) time.Duration {
	timeout := n.getTimeouts(leader).response
	minTimeout := max(n.limits.ElectionTimeout, time.Duration(n.limits.TimeoutPerRoundTrip)*leader.roundTrip)
	isOverdue := n.clock-leader.lastReceivedAt >= minTimeout-n.limits.HeartbeatInterval && !n.hasExtendedTimeout(leader)
	if l := n.chooseLink(leader); timeout > minTimeout && isOverdue && l != nil && base.IsHostUnreachable(l.conn) {
		return minTimeout
	}
	return timeout
}

// computeTimeouts derives every timeout from the limits, this node's congestion and the measured delays of a peer.
func (n *Node) computeTimeouts(measured peerDelays, isQuiescent bool) (t timeouts) {
	limits := &n.limits
	queueingDelay := max(n.congestion.commitDelay, processorWaitsPerCommit*n.congestion.tickDelay)
	roundTripTimeout := min(limits.DemotionTimeout, time.Duration(limits.TimeoutPerRoundTrip)*measured.roundTrip)
	t.congestion = min(limits.DemotionTimeout, max(limits.ElectionTimeout, measured.reportedTimeout,
		time.Duration(limits.TimeoutPerQueueingDelay)*queueingDelay, roundTripTimeout))
	// Every failover waits for this, and the measured unresponsive periods extend it, so queueing counts half (journal/fleet-failovers.md).
	electionTimeout := max(limits.ElectionTimeout, t.congestion/2, roundTripTimeout)
	t.response = max(electionTimeout, min(2*measured.longestFrameGap, limits.DemotionTimeout/2))
	if isQuiescent { // A response can wait for one long tick on each node.
		t.response = max(t.response, electionTimeout+2*limits.ElectionTimeout-limits.HeartbeatInterval)
	}
	t.progress = 2 * max(t.response, t.congestion)
	t.hello = max(t.progress, min(2*measured.longestHelloWait, 2*limits.DemotionTimeout))
	factor := int64(t.congestion / limits.ElectionTimeout)
	t.demotion = limits.DemotionTimeout * time.Duration(factor)
	t.disconnection = max(t.hello, t.demotion/2)
	t.provedDemotion = max(t.demotion, limits.ProvedDemotionTimeout)
	t.replacement = max(t.provedDemotion, limits.ReplacementTimeout)
	t.crashReplacement = min(t.replacement, max(t.demotion, limits.CrashReplacementTimeout))
	if t.congestion > 2*limits.ElectionTimeout {
		t.move = time.Duration(limits.TimeoutsPerMove) * max(2*limits.ElectionTimeout, electionTimeout)
	}
	return t
}

// GetTimeoutFactor returns by how much its congestion, or its round trips, have lengthened this node's timeouts. It is at least 1.
func (n *Node) GetTimeoutFactor() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var nearest *peer // One distant peer must not slow the detection of the others' faults.
	for _, p := range n.peers {
		if p.isConnected() && (nearest == nil || p.roundTrip < nearest.roundTrip) {
			nearest = p
		}
	}
	var measured peerDelays
	if nearest != nil {
		measured.roundTrip = nearest.roundTrip
	}
	return int(n.computeTimeouts(measured, false).congestion / n.limits.ElectionTimeout)
}
