package node

import (
	"maps"
	"slices"
)

// isAlive reports whether the process has not been seen to end. A pause or a partition closes no connection.
func (t *memberTable) isAlive(process runner) bool {
	m := t.byName[process.node]
	return process.processID == t.node.processID || m != nil && m.report.ProcessID == process.processID && t.isConnected(process.node)
}

// isRunning reports whether the latest known runner of the instance still says that it runs it.
func (t *memberTable) isRunning(known *instance) bool {
	_, isListed := t.findRun(known)
	return known.engine != nil || isListed
}

func (t *memberTable) findRun(known *instance) (runReport, bool) {
	if m := t.byName[known.runner.node]; m != nil && known.runner.processID != t.node.processID && t.isAlive(known.runner) {
		if index := slices.IndexFunc(m.report.Running, func(run runReport) bool { return run.Instance == known.name }); index >= 0 {
			return m.report.Running[index], true
		}
	}
	return runReport{}, false
}

// updateLeaders publishes where each instance runs. A node that is only the Raft leader may be about to run it.
func (n *Node) updateLeaders() {
	leaders := map[string]leader{}
	for name, status := range n.statuses {
		if status.Leader != "" {
			leaders[name] = leader{node: status.Leader, term: status.Term}
		}
	}
	for name, known := range n.instances {
		if run, ok := n.members.findRun(known); ok && (run.Term >= leaders[name].term || leaders[name].node == known.runner.node) {
			leaders[name] = leader{known.runner.node, run.Term, run.IsReady}
		}
		// A Writer outlasts the term of a runner that has committed nothing.
		if known.engine != nil && (known.getTerm() >= known.runner.term || n.statuses[name].IsLeader) {
			leaders[name] = leader{n.options.Self.Name, known.getTerm(), known.isReady()}
		}
	}
	if !maps.Equal(leaders, *n.leaders.Load()) {
		n.leaders.Store(&leaders)
		n.Forwarder.NoteLeaderChange()
	}
}
