package node

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// A new leader announces itself to every peer in its channel table, since a peer may still have a stream to the previous one. A
// handover closes those streams, and a peer dials again when it has a call. The announcement is then postponed, which saves a
// handshake with each peer that has nothing open (journal/fleet-10x.md).
//
// A close can be lost with its node or its link. So the announcement still follows if a node of the group shows a fault within
// lostCloseTimeout, which covers the detection of a broken link between idle nodes.
const lostCloseTimeout = 2 * time.Minute

// postponeAnnouncement reports whether the announcement of opened is left to checkAnnouncements.
func (n *Node) postponeAnnouncement(started *instance, opened *engine.Engine) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if started.engine != opened || n.mayHaveStaleStreams(started) {
		return false
	}
	started.postponementEnd = n.getTime() + n.scaleTimeout(lostCloseTimeout)
	return true
}

// checkAnnouncements runs on each tick.
func (n *Node) checkAnnouncements() {
	for _, running := range n.listRunningInstances() {
		if opened := running.engine; n.getTime() < running.postponementEnd && n.mayHaveStaleStreams(running) {
			running.postponementEnd = 0
			n.scheduler.Go(func() { _ = opened.Announce(n.lifetime) }) // If the engine has stopped, its successor sees the fault too.
		}
	}
}

// mayHaveStaleStreams reports whether a peer may still have an open stream to an earlier leader of running.
func (n *Node) mayHaveStaleStreams(running *instance) bool {
	isSuspect := func(node string) bool {
		m := n.members.byName[node]
		return n.findHealthReport(node).hasPenalty() || node != n.options.Self.Name && (!n.members.isResponding(m) || m.report.IsLeaving ||
			slices.ContainsFunc(m.report.Running, func(run runReport) bool { return run.Instance == running.name }))
	}
	previous := running.predecessor
	return !previous.isHandingOver || previous.term+1 != running.getTerm() || !n.members.isAlive(previous) || isSuspect(previous.node) ||
		slices.ContainsFunc(n.statuses[running.name].Members, func(m replication.MemberStatus) bool { return !m.IsResponding || isSuspect(m.Node) })
}
