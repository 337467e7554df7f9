package node

import (
	"slices"
	"time"
)

// quiescence lets an idle node wake only once a second, at the ticks of its quiescent replicas (journal/idle-nodes.md).
// Node.mutex guards it.
//
// Invariant: Node.tickAlarm is pending unless isQuiescent.
type quiescence struct {
	isQuiescent bool
	// quiescentTick is the latest result of replication.Node.GetQuiescentTick.
	quiescentTick uint64
	// eventTime is that of the latest reconcile that no tick has caused.
	eventTime time.Duration
}

// followQuiescentTick precedes the work of a tick in a reconcile.
func (n *Node) followQuiescentTick() {
	previous := n.quiescentTick
	if n.replicas != nil {
		n.quiescentTick = n.replicas.GetQuiescentTick()
	}
	if n.quiescentTick != previous {
		n.isTickDue = n.isTickDue || n.isQuiescent
	} else if !n.isTickDue {
		n.eventTime = n.getTime()
	}
}

// updateQuiescence ends a reconcile. The node is quiescent only if no timeout of less than a few seconds can be running.
func (n *Node) updateQuiescence() {
	wasQuiescent := n.isQuiescent
	isUnsettled := func(running *instance) bool { return !running.isReady() || running.stalledTime > 0 }
	n.isQuiescent = n.quiescentTick != 0 && n.getTime()-n.eventTime >= n.options.Limits.Replication.QuiescenceTimeout &&
		!n.isLeaving && len(n.init.calls) == 0 && !n.health.hasPenalties &&
		!n.mux.HasSuspicions() && !slices.ContainsFunc(n.listRunningInstances(), isUnsettled)
	if alarm := n.tickAlarm; wasQuiescent && !n.isQuiescent {
		n.scheduler.Go(func() { alarm.Reset(tickInterval) }) // The simulator's alarm can take the mutex.
	}
}
