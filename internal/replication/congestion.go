package replication

import "time"

const (
	// timeoutPerQueueingDelay relates the longest silences on an overloaded host to its mean queueing delay. At 50 ms, one-core
	// hosts had silences of several seconds (journal/replication.md).
	timeoutPerQueueingDelay = 150
	// processorWaitsPerCommit is how many waits for a processor one commit has, on the leader and its follower.
	processorWaitsPerCommit = 4
	timeoutsPerMove         = 6
	// congestionDecayTicks is the number of ticks in which the estimates fall by a factor of e without new samples.
	congestionDecayTicks = 64
)

// congestion estimates how overloaded this node's processor, disk and network are. A failover or a snapshot would add to
// that load, so the node's timeouts grow with it, and so do those that its peers apply to it.
//
// The estimates are means of bounded samples. One pause or partition, however long, therefore hardly changes them.
type congestion struct {
	// fastestCommit is the part of a commit's duration that is not queueing.
	fastestCommit          time.Duration
	commitDelay, tickDelay time.Duration
	// tickDueAt is a monotonic time.
	tickDueAt time.Duration
}

func addSample(mean *time.Duration, sample time.Duration) {
	*mean += (min(max(sample, 0), 4**mean+minHedgeDelay) - *mean) / 16
}

func (c *congestion) recordCommit(duration time.Duration) {
	if c.fastestCommit == 0 || duration < c.fastestCommit {
		c.fastestCommit = duration
	}
	addSample(&c.commitDelay, duration-2*c.fastestCommit)
}

func (c *congestion) recordTick(now, interval time.Duration) {
	if c.tickDueAt != 0 {
		addSample(&c.tickDelay, now-c.tickDueAt)
	}
	c.tickDueAt = now + interval
	c.commitDelay -= c.commitDelay / congestionDecayTicks
	c.fastestCommit += c.fastestCommit / (16 * congestionDecayTicks)
}

// getOwnTimeout is Limits.ElectionTimeout unless this node is congested.
func (n *Node) getOwnTimeout() time.Duration {
	delay := max(n.congestion.commitDelay, processorWaitsPerCommit*n.congestion.tickDelay)
	return min(max(n.limits.ElectionTimeout, timeoutPerQueueingDelay*delay), n.limits.DemotionTimeout)
}

// GetTimeoutFactor returns by how much congestion has lengthened this node's timeouts. It is at least 1.
func (n *Node) GetTimeoutFactor() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return int(n.getOwnTimeout() / n.limits.ElectionTimeout)
}

// getSharedTimeout is Limits.ElectionTimeout unless this node or p is congested.
func (n *Node) getSharedTimeout(p *peer) time.Duration {
	return min(max(n.getOwnTimeout(), p.reportedTimeout), n.limits.DemotionTimeout)
}

// getMoveDelay returns how long a leader keeps an instance that p should rather run.
func (n *Node) getMoveDelay(p *peer) time.Duration {
	if timeout := n.getSharedTimeout(p); timeout > 2*n.limits.ElectionTimeout {
		return timeoutsPerMove * timeout
	}
	return 0
}

// getTimeout returns the silence after which p counts as unreachable.
func (n *Node) getTimeout(p *peer) time.Duration {
	return max(n.getSharedTimeout(p), min(2*p.longestSilence, n.limits.DemotionTimeout/2))
}

// getDemotionTimeout returns the silence after which p's replicas are demoted and replaced.
func (n *Node) getDemotionTimeout(p *peer) time.Duration {
	factor := int64(n.getSharedTimeout(p) / n.limits.ElectionTimeout)
	return n.limits.DemotionTimeout * time.Duration(factor)
}
