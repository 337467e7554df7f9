package node

import (
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// hasUnfinishedAttempts reports whether a stopped engine of the instance has an attempt that has not returned.
func (i *instance) hasUnfinishedAttempts() bool {
	i.stoppedEngines = slices.DeleteFunc(i.stoppedEngines, func(stopped *engine.Engine) bool { return !stopped.HasUnfinishedAttempts() })
	return len(i.stoppedEngines) > 0
}

// listUnfinishedAttempts returns report.UnfinishedAttempts.
func (n *Node) listUnfinishedAttempts() (names []string) {
	for name, known := range n.instances {
		if known.hasUnfinishedAttempts() {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// findOtherAttempts returns a node on which an earlier engine of running may have an attempt, or "". It takes the mutex.
//
// A closed connection can come from a firewall or a proxy. So a process counts as ended only once another one reports under its
// name, or if it has disconnected in a shutdown after it had given the instance up.
func (n *Node) findOtherAttempts(running *instance) string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if running.hasUnfinishedAttempts() {
		return n.options.Self.Name
	}
	for _, name := range slices.Sorted(maps.Keys(n.members.byName)) {
		m := n.members.byName[name]
		isRunning := slices.ContainsFunc(m.report.Running, func(run runReport) bool { return run.Instance == running.name })
		hasExited := m.report.IsLeaving && !n.members.isConnected(name)
		isUnfinished := slices.Contains(m.report.UnfinishedAttempts, running.name) && !hasExited
		if (isRunning || isUnfinished) && n.getTime()-m.lastReceivedAt < protocol.MaxAbortDelay {
			return name
		}
	}
	return n.findUnknownReplica(running.name)
}

// findUnknownReplica returns a node of the instance's group from which this process has had no report, or "". It can have been the
// leader before this process started, so it counts for as long as one whose last report arrived then.
func (n *Node) findUnknownReplica(instanceName string) string {
	if n.getTime()-n.startTime >= protocol.MaxAbortDelay {
		return ""
	}
	for _, replica := range n.statuses[instanceName].Members {
		if replica.Node != n.options.Self.Name && n.members.byName[replica.Node] == nil {
			return replica.Node
		}
	}
	return ""
}
