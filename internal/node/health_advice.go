package node

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// getHealthStats returns NodeStats.Health.
func (n *Node) getHealthStats() base.HealthStats {
	stats := n.health.score
	stats.AvoidedFor = max(n.health.holdEnd-n.getTime(), 0)
	return stats
}

// explainFailingDisk names a failure to write the log or a snapshot, of which a leader sees only that a copy is missing, or returns "".
func (n *Node) explainFailingDisk() string {
	for _, name := range slices.Sorted(maps.Keys(n.statuses)) {
		switch status := n.statuses[name]; {
		case status.LogErr != nil:
			return status.Problem
		case status.IsFailingToStoreSnapshot:
			return fmt.Sprintf("Instance %s: %s", name, status.Problem)
		}
	}
	return ""
}

// explainHealth says why the node avoids running instances, or should, or returns "".
func (n *Node) explainHealth() string {
	h := &n.health
	switch fault := h.describeFault(); {
	case len(h.brokenLinks) > 0 && h.score.IsSlow: // A slow node can fail the test of a link.
		return fault + " " + describeSlowness(h.slowScore)
	case len(h.brokenLinks) > 0:
		return fault
	case fault != "" && h.report.Penalty > 0:
		return fault + " Other nodes run its instances meanwhile."
	case fault != "" && h.isSlowByItself():
		return fault + " It keeps its instances, because their own work saturates its cores."
	case fault != "" && n.keepsUpWithLoad():
		return fault + " It keeps its instances, because their calls are not much slower yet."
	case fault != "" && n.canMoveInstances():
		return fault + " It keeps its instances until the service's move budget has recovered."
	case fault != "":
		return fault + " Its instance cannot move, because it uses Open."
	case h.slowScore.IsSlow && h.report.Penalty > 0 && h.isHoldExtended && n.getTime() < h.busyHoldEnd: // Each busy moment restarts a countdown.
		return fmt.Sprintf("Other nodes run this node's instances until its host has idle CPU time for %s, because of an earlier fault. %s",
			max(h.idleDelay, minIdleDelay).Round(time.Second), describeSlowness(h.slowScore))
	case h.slowScore.IsSlow && h.report.Penalty > 0:
		return fmt.Sprintf("Other nodes run this node's instances for another %s, because of an earlier fault. %s",
			n.getHealthStats().AvoidedFor.Round(time.Second), describeSlowness(h.slowScore))
	}
	return ""
}

// describeFault returns the present cause of a penalty with its repair, or "".
func (h *health) describeFault() string {
	if len(h.brokenLinks) > 0 {
		var peers []string
		for _, peer := range h.brokenLinks {
			peers = append(peers, peer.Target)
		}
		return fmt.Sprintf("The node cannot reach %s, although other nodes can, so those run its instances. Repair the network in both directions.",
			joinNames(peers))
	}
	if !h.score.IsSlow {
		return ""
	}
	return describeSlowness(h.slowScore)
}

func describeSlowness(score base.HealthStats) string {
	round := func(delay time.Duration) time.Duration { return delay.Round(time.Millisecond) }
	var cause, repair string
	switch {
	case hasSlowDisk(score):
		cause, repair = fmt.Sprintf("its disk takes %s for a sync", round(score.SyncTime)), "Check or replace the disk."
	case score.Interruptions > score.CPUQueueing: // They lengthen round trips too.
		cause, repair = "it keeps pausing or losing its leadership", "Check its host for stalls, swapping and network outages."
	case 2*score.CPUQueueing >= score.RoundTrip: // A round trip includes waits for the processor.
		cause, repair = fmt.Sprintf("a commit waits %s for a CPU", round(score.CPUQueueing)), "Give it more CPU."
	default:
		cause, repair = fmt.Sprintf("a round trip to the nearest replica takes %s", round(score.RoundTrip)), "Check its network link and CPU."
	}
	return fmt.Sprintf("The node is slow: %s (health score %s, against %s on the other replicas). %s",
		cause, round(score.Score), round(score.ReferenceScore), repair)
}

// hasSlowDisk reports whether the syncs dominate score. Their time includes waits for the processor too.
func hasSlowDisk(score base.HealthStats) bool {
	return score.SyncTime > max(score.CPUQueueing, score.RoundTrip, score.Interruptions)
}
