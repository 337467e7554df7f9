package node

import (
	"slices"
	"time"
)

const (
	// A node is isolated after isolatedTicks without a frame of another service, while another node has had one
	// within reachableTicks. The gap keeps the end of all callers from looking like the isolation of one node.
	reachableTicks = 2
	isolatedTicks  = 5
)

// checkContact runs on each tick.
func (n *Node) checkContact() {
	if n.replicas == nil || n.isPinned() || n.mux.TakeContact() {
		n.silentTicks, n.hadContact = 0, true
		return
	}
	n.silentTicks++
	isRecent := n.silentTicks <= 2*isolatedTicks
	n.mux.ProbeOtherServices(n.silentTicks >= reachableTicks && (isRecent || n.silentTicks%isolatedTicks == 0))
}

// isIsolated reports whether other services reach another node of this one, but not this node.
func (n *Node) isIsolated() bool {
	return n.silentTicks >= isolatedTicks*max(n.timeoutFactor, 1) &&
		slices.ContainsFunc(n.members.listAvailable(), func(m *member) bool { return m.report.IsReachable })
}

func (n *Node) scaleTimeout(timeout time.Duration) time.Duration {
	return timeout * time.Duration(max(n.timeoutFactor, 1))
}
