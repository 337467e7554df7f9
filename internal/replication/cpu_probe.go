package replication

import (
	"slices"
	"time"
)

// Late ticks show that a node waits for a processor, but not whether another node would wait less. One that runs no instance needs so
// little CPU that its ticks are on time even under a tight limit, so a starved node would also look recovered. A probe therefore measures
// how long the process waits while it uses cpuProbeWork. A node probes while it waits longer than its peers, while it is slow for that
// reason, and while a peer is.
const (
	// cpuProbeWork exceeds any quota of less than half a core in the usual period of 100 ms.
	cpuProbeWork    = 50 * time.Millisecond
	cpuProbeTimeout = 250 * time.Millisecond
	// A node needs two probes to count a wait against itself, so the first long one is repeated after cpuProbeRetryDelay.
	cpuProbeInterval   = 10 * time.Second
	cpuProbeRetryDelay = 500 * time.Millisecond
	// minSuspiciousWait is slownessMargin for the delays that start a probe.
	minSuspiciousWait = 10 * time.Millisecond
	// For cpuProbeBackoff after a probe, only a delay that makes the node slow by itself starts another. On saturated hosts, the noise of
	// shorter ones would keep a third of the nodes probing.
	cpuProbeBackoff = 2 * time.Minute
)

// cpuProbe has the results of the latest two probes, newest first.
type cpuProbe struct {
	waits [2]time.Duration
	// dueAt is the monotonic time from which the next one may start.
	dueAt     time.Duration
	isRunning bool
	// isRequested says that waits for a processor can explain why this node is slow. wasRequested stays set until health.slowTime is 0.
	isRequested, wasRequested bool
	// isForPeer says that only a peer needs the probes. They then start no suspicion here, which would spread through a busy service.
	isForPeer bool
}

// getOwnWait deducts slownessMargin, so that a share of 0.3 cores or more makes no node slow by itself.
func (p *cpuProbe) getOwnWait() time.Duration {
	if p.isForPeer {
		return 0
	}
	return min(p.waits[0], p.waits[1]) - slownessMargin
}

// tickCPUProbe takes whether the score is much longer than its reference.
func (n *Node) tickCPUProbe(now time.Duration, isSlower bool) {
	h, probe, measureWait := &n.health, &n.health.cpuProbe, n.options.Environment.MeasureCPUWait
	cpuDelay := processorWaitsPerCommit * h.tickDelays.getMedian()
	if slices.ContainsFunc(n.groups, func(g *group) bool { return g.writer != nil }) { // Received frames wait behind the instances' work.
		cpuDelay += h.RoundTrip
	}
	probe.isRequested = isSlower && max(h.CPUQueueing, probe.waits[0]-slownessMargin) > h.Score/4
	probe.wasRequested = probe.isRequested || probe.wasRequested && h.slowTime > 0
	if measureWait == nil || probe.isRunning || now < probe.dueAt {
		return
	}
	isSuspicious := h.ReferenceScore > 0 && cpuDelay > slownessFactor*h.ReferenceScore+minSuspiciousWait &&
		(probe.dueAt == 0 || now > probe.dueAt+cpuProbeBackoff || IsMuchLonger(cpuDelay, h.ReferenceScore))
	needsRepetition := !probe.isForPeer && probe.waits[0] > 2*slownessMargin && probe.waits[1] == 0
	probe.isForPeer = !isSuspicious && !needsRepetition && !probe.wasRequested
	if probe.isForPeer && !slices.ContainsFunc(n.peers, func(p *peer) bool { return n.hasCurrentScore(p) && p.needsCPUProbes }) {
		probe.waits = [2]time.Duration{}
		return
	}
	probe.isRunning = true
	n.startTask(func() {
		n.unlock()
		wait := max(measureWait(cpuProbeWork, cpuProbeTimeout), 1)
		n.mutex.Lock()
		delay := cpuProbeInterval
		if wait > 2*slownessMargin && probe.waits[0] <= 2*slownessMargin && !probe.isForPeer {
			delay, probe.waits[0] = cpuProbeRetryDelay, 0
		}
		probe.waits, probe.dueAt, probe.isRunning = [2]time.Duration{wait, probe.waits[0]}, n.scheduler.Now().Monotonic+delay, false
	})
}
