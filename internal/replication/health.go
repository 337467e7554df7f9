package replication

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A node's score estimates the time that its disk, network and processor add to a commit (journal/health-score.md). Nodes that share a
// group send each other their scores. A node is slow if, in most of its active groups, a majority of the voters is much faster.
//
// Invariants:
//   - The verdict is relative, so a uniformly slow service has no slow node. Neither has a group whose majority needs that node.
//   - A node advertises a slowdown before it counts it against itself, and a recovery afterwards. Nodes that sync at different rates
//     therefore do not look different while all disks change their speed.
//   - A peer that sends no score, as b445def9, is never faster.
const (
	// A delay is much longer than another if it exceeds slownessFactor times that one by slownessMargin. On saturated hosts, where
	// every delay is long, it suffices to exceed twice that one by saturatedMargin.
	slownessFactor  = 3
	slownessMargin  = 60 * time.Millisecond
	saturatedMargin = 250 * time.Millisecond
	// slownessTimeout is how long a node must be slow before the verdict, and at most how long the verdict outlasts the cause.
	slownessTimeout = 3 * time.Second
	// That time counts twice while the waits for the network and the processor exceed their threshold by queueFactor. Such a queue
	// keeps growing, and delays the handover itself.
	queueFactor = 4
	// A tick in which the round trip has grown by 1/growthDivisor counts growthWeight times more. The link's queue will soon overflow, and
	// the handover would then wait for retransmissions.
	growthDivisor = 8
	growthWeight  = 3
	// A tick that is minInterruption late, a stalled log and a failover are interruptions. They count once two are less than
	// interruptionMemory apart, with the length of the shorter one divided by interruptionDivisor.
	minInterruption     = 500 * time.Millisecond
	interruptionMemory  = 16 * time.Second
	interruptionDivisor = 4
)

// IsMuchLonger reports whether the difference between delay and reference is worth a move.
func IsMuchLonger(delay, reference time.Duration) bool {
	return delay > min(slownessFactor*reference+slownessMargin, 2*reference+saturatedMargin)
}

// delaySamples holds the latest samples of a delay, newest first.
type delaySamples [5]time.Duration

func (s *delaySamples) add(sample time.Duration) {
	copy(s[1:], s[:])
	s[0] = max(sample, 0)
}

func (s *delaySamples) getMedian() time.Duration {
	sorted := *s
	slices.Sort(sorted[:])
	return sorted[len(sorted)/2]
}

// delays is the content of a kindDelays.
type delays struct {
	// SentAt is the sender's monotonic time. EchoedAt is the receiver's latest SentAt plus the time since that arrived, or 0.
	SentAt, EchoedAt time.Duration
	Score            time.Duration
	NeedsCPUProbes   bool
}

// peerHealth belongs to the peer's present process.
type peerHealth struct {
	// acceptsDelays says that the peer has offered delaysVersion. hasScore says that a kindDelays has arrived.
	acceptsDelays, hasScore bool
	needsCPUProbes          bool
	score                   time.Duration
	// echoOffset is the latest SentAt minus the monotonic time of its arrival.
	echoOffset time.Duration
	roundTrips delaySamples
	// delaysSentAt is on Node.clock.
	delaysSentAt time.Duration
	transferBackoff
}

// groupHealth is what a group contributes to the verdict.
type groupHealth struct {
	// activeAt is the latest tick after a commit, or the latest read, on Node.clock. tickCommitIndex is that of the latest tick.
	activeAt        time.Duration
	tickCommitIndex uint64
	// mayFailOver says that this replica was the latest leader, and has not transferred its leadership.
	mayFailOver bool
}

// health is the state of the node's score. Its times are monotonic.
type health struct {
	base.HealthStats
	advertisedScore time.Duration
	// syncs has the mean of each tick interval with a sync, and tickDelays the lateness of each tick.
	syncs, tickDelays delaySamples
	// syncCount and syncDuration are the Counters at the latest tick.
	syncCount    uint64
	syncDuration time.Duration
	// interruptions has the lengths of the latest one, which ended at interruptedAt, and of the one shortly before it, or 0.
	interruptions [2]time.Duration
	interruptedAt time.Duration
	// slowTime rises while the node is slow and falls otherwise, between 0 and slownessTimeout.
	slowTime time.Duration
	// peakRoundTrip is the latest RoundTrip that has counted as growth. It is 0 while slowTime is.
	peakRoundTrip time.Duration
	cpuProbe      cpuProbe
}

// GetHealth returns the node's score and the verdict, as of the latest tick.
func (n *Node) GetHealth() base.HealthStats {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.health.HealthStats
}

// recordInterruption takes one that ends now. One fault can be noticed several times, as a pause and then as a failover.
func (h *health) recordInterruption(now, length time.Duration) {
	switch gap := now - length - h.interruptedAt; {
	case h.interruptedAt == 0 || gap >= interruptionMemory:
		h.interruptions = [2]time.Duration{length, 0}
	case gap >= minInterruption:
		h.interruptions = [2]time.Duration{length, h.interruptions[0]}
		h.slowTime = max(h.slowTime, slownessTimeout/2) // The verdict must precede the return of the instances.
	default:
		h.interruptions[0] = max(h.interruptions[0], length)
	}
	h.interruptedAt = now
}

// recordOutage takes a stalled log or a failover. One that a full disk causes is no interruption: that fault moves the instances by
// itself, and says nothing about the node's speed once it has space again.
func (n *Node) recordOutage(now time.Duration) {
	if !n.isLogFull() {
		n.health.recordInterruption(now, n.limits.ElectionTimeout)
	}
}

// tickHealth takes the lateness of the tick.
func (n *Node) tickHealth(now, tickDelay time.Duration) {
	h := &n.health
	if h.tickDelays.add(tickDelay); tickDelay >= minInterruption {
		h.recordInterruption(now, tickDelay)
	} else if n.isLogStalled() {
		n.recordOutage(now)
	}
	if count := n.counters.LogSyncs - h.syncCount; count > 0 {
		h.syncs.add((n.counters.LogSyncDuration - h.syncDuration) / time.Duration(count))
		h.syncCount, h.syncDuration = n.counters.LogSyncs, n.counters.LogSyncDuration
	}
	n.updateScore(now)

	h.ReferenceScore = n.computeReferenceScore()
	isSlower, step := h.ReferenceScore > 0 && IsMuchLonger(h.Score, h.ReferenceScore), n.getTickInterval()+min(tickDelay, minInterruption)
	if !isSlower {
		step = -step
	} else if IsMuchLonger((h.RoundTrip+h.CPUQueueing)/queueFactor, h.ReferenceScore) {
		step += n.getTickInterval()
	}
	if isSlower && h.recordRoundTripGrowth() {
		step += growthWeight * n.getTickInterval()
	}
	if h.slowTime = min(max(h.slowTime+step, 0), slownessTimeout); h.slowTime == 0 {
		h.peakRoundTrip = 0
	}
	h.IsSlow = h.slowTime == slownessTimeout || h.IsSlow && h.slowTime > 0
	n.tickCPUProbe(now, isSlower)
}

// recordRoundTripGrowth reports whether the queue of the node's link has grown again. One step, as from a changed route, is no growth.
func (h *health) recordRoundTripGrowth() bool {
	previous := h.peakRoundTrip
	if h.RoundTrip <= previous+previous/growthDivisor || h.RoundTrip < h.Score*3/4 {
		return false
	}
	h.peakRoundTrip = h.RoundTrip
	return previous != 0
}

func (n *Node) updateScore(now time.Duration) {
	h := &n.health
	queueing := processorWaitsPerCommit * h.tickDelays.getMedian()
	h.SyncTime, h.RoundTrip = min(h.syncs.getMedian(), h.syncs[0]), n.getNearestRoundTrip()
	h.CPUQueueing, h.Interruptions = max(queueing, h.cpuProbe.getOwnWait()), 0
	if now-h.interruptedAt < interruptionMemory {
		h.Interruptions = min(h.interruptions[0], h.interruptions[1]) / interruptionDivisor
	}
	h.Score = h.SyncTime + h.RoundTrip + h.CPUQueueing + h.Interruptions
	h.advertisedScore = max(h.syncs.getMedian(), h.syncs[0]) + h.RoundTrip + max(queueing, h.cpuProbe.waits[0]) + h.Interruptions
}

// getNearestRoundTrip returns the shortest round trip to a peer, since a slow link of one peer lengthens only that one.
func (n *Node) getNearestRoundTrip() (nearest time.Duration) {
	isFirst := true
	for _, p := range n.peers {
		if roundTrip := p.roundTrips.getMedian(); n.hasCurrentScore(p) && (isFirst || roundTrip < nearest) {
			nearest, isFirst = roundTrip, false
		}
	}
	return nearest
}

func (n *Node) hasCurrentScore(p *peer) bool {
	return p != nil && p.hasScore && p.isConnected() && n.clock-p.lastReceivedAt <= n.limits.DemotionTimeout/2
}

// computeReferenceScore returns the median, over the active groups, of the score that a majority of the voters reaches without this node.
// Without such a group it returns 0.
func (n *Node) computeReferenceScore() time.Duration {
	var references, scores []time.Duration
	activeTimeout := min(slownessTimeout+10*n.health.CPUQueueing, n.limits.DemotionTimeout) // A starved leader commits rarely.
	for _, g := range n.groups {
		if g.commitIndex != g.tickCommitIndex {
			g.activeAt, g.tickCommitIndex = n.clock, g.commitIndex
		}
		if n.clock-g.activeAt >= activeTimeout {
			continue
		}
		scores = scores[:0]
		for _, m := range g.Configuration.Members {
			if p := n.peersByID[getRaftID(m.Node)]; m.IsVoter && n.hasCurrentScore(p) {
				scores = append(scores, p.score)
			}
		}
		if majority := getMajority(g.Configuration.countVoters()); len(scores) >= majority {
			slices.Sort(scores)
			references = append(references, scores[majority-1])
		}
	}
	if len(references) == 0 {
		return 0
	}
	slices.Sort(references)
	return max(references[len(references)/2], 1)
}

// appendDueDelays adds a kindDelays to a frame that is about to leave, unless p has had one in this tick interval.
func (n *Node) appendDueDelays(p *peer) {
	if !p.acceptsDelays || p.delaysSentAt == n.clock {
		return
	}
	p.delaysSentAt = n.clock
	due := delays{SentAt: n.scheduler.Now().Monotonic, Score: n.health.advertisedScore, NeedsCPUProbes: n.health.cpuProbe.isRequested}
	if p.hasScore {
		due.EchoedAt = due.SentAt + p.echoOffset
	}
	n.appendMessage(p, &message{Kind: kindDelays, Delays: due})
}

func (h *peerHealth) recordDelays(received delays, now time.Duration) {
	h.hasScore, h.score, h.echoOffset = true, min(max(received.Score, 0), time.Hour), received.SentAt-now
	if h.needsCPUProbes = received.NeedsCPUProbes; received.EchoedAt != 0 {
		h.roundTrips.add(min(now-received.EchoedAt, time.Hour))
	}
}
