package replication

import "time"

const (
	// processorWaitsPerCommit is how many waits for a processor one commit has, on the leader and its follower.
	processorWaitsPerCommit = 4
	// congestionDecayTicks is the number of ticks in which the estimates fall by a factor of e without new samples.
	congestionDecayTicks = 64
	peerDecayTicks       = 32
	// In baselineDriftTicks, fastestCommit rises by a factor of e, so that a lastingly slower network stops counting as congestion.
	baselineDriftTicks = 2048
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

// recordTick returns the lateness of the tick.
func (c *congestion) recordTick(now, interval time.Duration) (lateness time.Duration) {
	if c.tickDueAt != 0 {
		lateness = max(now-c.tickDueAt, 0)
		addSample(&c.tickDelay, lateness)
	}
	c.tickDueAt = now + interval
	c.commitDelay -= c.commitDelay / congestionDecayTicks
	c.fastestCommit += c.fastestCommit / baselineDriftTicks
	return lateness
}

// peerDelays are the measurements of one peer, on Node.clock.
type peerDelays struct {
	// longestFrameGap is a decaying maximum of the time between the peer's frames.
	longestFrameGap time.Duration
	// longestHelloWait is a decaying maximum of the time for which a connection has waited for the peer's hello in vain.
	longestHelloWait time.Duration
	// reportedTimeout is the latest timeouts.congestion that the peer has derived from its own delays.
	reportedTimeout time.Duration
	// roundTrip is the shorter of the last two samples, so that one pause of the peer does not change it.
	roundTrip, lastRoundTrip time.Duration
	// pingedAt is the time of the ping that measures the next sample, or 0.
	pingedAt time.Duration
}

func (d *peerDelays) decay(isConnected bool) {
	d.longestFrameGap -= d.longestFrameGap / peerDecayTicks
	if isConnected {
		d.longestHelloWait -= d.longestHelloWait / peerDecayTicks
	}
}

func (d *peerDelays) recordPong(pingedAt, receivedAt time.Duration) {
	if pingedAt != 0 && pingedAt == d.pingedAt {
		sample := max(receivedAt-pingedAt, 0)
		d.roundTrip, d.lastRoundTrip, d.pingedAt = min(sample, d.lastRoundTrip), sample, 0
	}
}
