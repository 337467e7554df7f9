package node

import (
	"context"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/replication"
)

// A planned move first gives the running attempts Limits.ShutdownGracePeriod to return. The kernel starts no further attempt
// meanwhile, but serves everything else. A move that a fault causes does not wait.

// slowHandOverTimeout bounds the wait of a slow node for the final commit, which follows all work that its writer has queued.
const slowHandOverTimeout = 1500 * time.Millisecond

// gracePhase is the progress of that wait.
type gracePhase int

const (
	graceNotBegun gracePhase = iota
	graceRunning
	graceEnded
)

// advanceHandOver moves running towards the stop of its engine with cause. A handover that has begun continues even if its reason
// disappears, since the engine starts no attempt again.
func (n *Node) advanceHandOver(running *instance, cause error) {
	running.handOverCause = cause
	switch current := running.engine; {
	case running.grace == graceEnded || !running.isStarted || !n.isMovePlanned(running, n.statuses[running.name]):
		running.isStopping, running.grace, running.stopRequestTime = true, graceEnded, n.getTime()
		current.HandOver(cause)
	case running.grace == graceNotBegun:
		running.grace = graceRunning
		current.FinishAttempts(func() { n.update(func() { running.grace, running.graceEndTime = graceEnded, n.getTime() }) })
	}
}

// isHandOverOverdue reports whether the successor should take running over without that commit, as after a failover.
func (n *Node) isHandOverOverdue(running *instance) bool {
	return running.stopRequestTime != 0 && n.getTime()-running.stopRequestTime > slowHandOverTimeout &&
		n.health.slowScore.IsSlow && n.health.report.Penalty > 0
}

// isMovePlanned reports whether the node could serve running well for the grace period.
func (n *Node) isMovePlanned(running *instance, status replication.Status) bool {
	_, isListed := n.options.GetDirectory().GetInstance(running.name)
	hasFault := n.stopCause != nil || status.HasLocalFault || n.health.report.getPenalty(running.name) > 0
	return !hasFault && (n.isDeparting || !isListed || n.canRun(running))
}

// waitForHandOvers is the wait of a shutdown for other nodes to take its instances. A grace period extends it.
func (n *Node) waitForHandOvers(ctx context.Context, isAlone func() bool) {
	isDone := func() bool { return len(n.listRunningInstances()) == 0 || isAlone() }
	n.waitAtMost(ctx, handOverTimeout, isDone)
	n.waitAtMost(ctx, n.options.Limits.ShutdownGracePeriod, func() bool {
		return isAlone() || !slices.ContainsFunc(n.listRunningInstances(), func(running *instance) bool {
			return running.grace != graceNotBegun && !running.isStopping
		})
	})
}
