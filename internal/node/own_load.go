package node

import (
	"runtime"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// ownLoad tells whether the node is slow because its own instances use its cores. They would then slow the next node too, so only the
// balancer moves them. Node.mutex guards it.
type ownLoad struct {
	// startCPUTime is the process's CPU time at startTime, which is 0 while the score is not above twice its reference.
	startCPUTime, startTime time.Duration
	isSelfSaturated         bool
}

// minLoadInterval is the shortest time over which the load is measured.
const minLoadInterval = time.Second

// measureOwnLoad runs on each tick.
func (n *Node) measureOwnLoad() {
	const minScore = 30 * time.Millisecond
	h, now, readTimes := &n.health, n.getTime(), n.options.Environment.ReadCPUTimes
	if !h.score.IsSlow && h.score.Score < 2*h.score.ReferenceScore+minScore {
		h.ownLoad = ownLoad{}
		return
	}
	if readTimes == nil || h.startTime != 0 && now-h.startTime < minLoadInterval {
		return
	}
	times, err := readTimes()
	if err != nil {
		return
	}
	usedCores := float64(times.Process-h.startCPUTime) / float64(now-h.startTime)
	h.isSelfSaturated = h.startTime != 0 && usedCores > 0.75*float64(min(max(times.CoreCount, 1), runtime.GOMAXPROCS(0)))
	h.startCPUTime, h.startTime = times.Process, now
}

// isSlowByItself is false for a slow disk, which no load of the processor explains.
func (h *health) isSlowByItself() bool { return h.isSelfSaturated && !hasSlowDisk(h.score) }

// A node is behind for behindHold after its inputs have waited longer than maxInputDelay.
const (
	maxInputDelay = 500 * time.Millisecond
	behindHold    = 2 * time.Second
)

// inputDelays holds, for each of the latest ticks, the longest engine.Engine.GetInputDelay of the node's instances.
type inputDelays [5]time.Duration

func (d *inputDelays) getMedian() time.Duration {
	sorted := *d
	slices.Sort(sorted[:])
	return sorted[len(sorted)/2]
}

// measureInputDelay runs on each tick.
func (n *Node) measureInputDelay() {
	delays := &n.health.inputDelays
	copy(delays[1:], delays[:])
	delays[0] = 0
	for _, running := range n.listRunningInstances() {
		delays[0] = max(delays[0], running.engine.GetInputDelay())
	}
	if delays.getMedian() > maxInputDelay {
		n.health.behindEnd = n.getTime() + behindHold
	}
}

// isBehind reports whether the inputs of an instance have lately waited long for their commit.
func (n *Node) isBehind() bool { return n.getTime() < n.health.behindEnd }

// isOverloaded reports whether an instance should not wait before it returns to its preferred node. On a busy host a process gets one share
// of the cores however many instances it runs, so together they may never catch up.
func (n *Node) isOverloaded() bool { return len(n.listRunningInstances()) > 1 && n.isBehind() }

// maxTransientQueueing is the CPUQueueing of a process that gets 5% of a core.
const maxTransientQueueing = 900 * time.Millisecond

// keepsUpWithLoad reports whether the node's instances are not much slower than they would be elsewhere, although it is short of CPU. The
// score describes a process that wants a whole core, and a lightly loaded one needs little of it (journal/moves-on-busy-hosts.md).
func (n *Node) keepsUpWithLoad() bool {
	h := &n.health
	mayBeTransient := isShortOfCPU(h.score) && h.score.CPUQueueing < maxTransientQueueing
	return mayBeTransient && len(n.listRunningInstances()) > 0 && !replication.IsMuchLonger(h.inputDelays.getMedian(), h.score.ReferenceScore)
}

// isShortOfCPU reports whether waits for a processor explain score. They also lengthen its other parts.
func isShortOfCPU(score base.HealthStats) bool {
	return !hasSlowDisk(score) && score.CPUQueueing > score.Score/4
}
