package node

import (
	"runtime"
	"time"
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
