package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

const (
	// evacuationTimeout bounds the time for which Shutdown waits without one more of its replicas becoming dispensable.
	evacuationTimeout = 5 * time.Minute
	// removalTimeout bounds its wait for the leaders' DNS answers to omit the node, as its own does, and for those of other nodes to list them again.
	removalTimeout = 20 * time.Second
)

// isLeavingForGood reports whether the node shuts down and may never return: it is from DNS, or its entry was removed.
func (n *Node) isLeavingForGood() bool {
	_, isListed := n.options.GetDirectory().GetNode(n.options.Self.Name)
	return n.isDeparting && !n.isRestarting && !isListed
}

// isEvacuating reports whether Shutdown moves the node's replicas. A sole copy is moved because its instance would have to wait.
func (n *Node) isEvacuating() bool {
	return n.isLeavingForGood() || n.isDeparting && !n.isRestarting && n.getService().Instances > 0 && n.getReplicaCount() == 1
}

// isRemoved reports whether the node shuts down, and the directory or DNS no longer lists it. DNS can also list a node
// until it has exited, and its removal is then indistinguishable from a restart.
func (n *Node) isRemoved() bool {
	own, _ := n.record.FindNode(n.options.Self.Name)
	return n.isLeavingForGood() && n.isOmitted(own)
}

func (n *Node) hasTooFewNodes() bool { return len(n.targets.nodes) < n.targets.replicaCount }

// listIrreplaceableNodes returns the nodes that leave while the service has too few others to take their copies. A removed node
// must not stay a voter: it would block every start without a proof once its disk is gone. A departing one may be restarting,
// and without its vote it could not complete a majority on its return. One DNS answer can be partial, so a removal needs this node's too.
func (n *Node) listIrreplaceableNodes() (removed, departing []string) {
	if !n.hasTooFewNodes() {
		return nil, nil
	}
	for _, node := range n.record.ListNodes(membership.Leaving) {
		switch m := n.members.findReporting(node.Name); {
		case node.IsRestarting:
		case m != nil && m.report.IsRemoved && (n.getService().DNS == "" || n.isOmitted(node)), node.Name == n.options.Self.Name && n.isRemoved():
			removed = append(removed, node.Name)
		case n.isDepartureConfirmed(node):
			departing = append(departing, node.Name)
		}
	}
	return removed, departing
}

// isDepartureConfirmed reports whether a leaving node was seen to shut down, or this node's directory or DNS answer omits it too.
// Otherwise only its own answer may have been partial, and its unresponsiveness is then an ordinary crash.
func (n *Node) isDepartureConfirmed(node membership.Node) bool {
	m := n.members.byName[node.Name]
	return m != nil && m.report.IsLeaving || n.isOmitted(node)
}

// isOmitted reports whether this node has a directory or a DNS answer without node.
func (n *Node) isOmitted(node membership.Node) bool {
	return (n.getService().DNS == "" || len(n.members.addresses) > 0) && !n.isListed(node)
}

// replicaNeed says how an instance depends on the replica of a node that shuts down.
type replicaNeed struct {
	// isNeeded says that the instance would lose its majority without this disk.
	isNeeded bool
	// isChanging says that running nodes are about to make the instance safer.
	isChanging bool
}

// departure assesses the replicas of a node that shuts down, from the state at one moment.
type departure struct {
	*Node
	// running holds the other nodes that respond.
	running map[string]*member
	// hasJoiningNode says that a node runs that is about to become active.
	hasJoiningNode bool
	// absentCount counts the nodes that stopped shortly before this one began to, and may be restarting.
	absentCount int
}

func (n *Node) assessReplicas() map[string]replicaNeed {
	d := departure{Node: n, running: map[string]*member{}}
	for _, m := range n.members.listMembers(n.scaleTimeout(responseTimeout)) {
		if n.members.isConnected(m.report.Node) {
			entry, _ := n.record.FindNode(m.report.Node)
			hasReturned := entry.State != membership.Active && !m.report.IsLeaving && n.getTime()-m.firstReceivedAt < absenceTimeout
			// A node that only its own DNS answer omits becomes active again with its next complete answer.
			mayReturn := entry.State == membership.Leaving && n.getService().DNS != "" && !n.isDepartureConfirmed(entry) &&
				n.getTime()-n.departureTime < removalTimeout
			d.running[m.report.Node] = m
			d.hasJoiningNode = d.hasJoiningNode || entry.State == membership.Joining || entry.State == "" || hasReturned || mayReturn
		}
	}
	d.hasJoiningNode = d.hasJoiningNode || slices.ContainsFunc(n.members.conns, func(conn *reportConn) bool {
		return conn.report.RecordDigest != 0 && conn.report.Formation == membership.Unformed && n.getTime()-conn.openTime < joinTimeout
	})
	d.hasJoiningNode = d.hasJoiningNode || n.getTime()-n.departureTime < responseTimeout && n.hasUnmetNode()
	for _, m := range n.members.listMembers(absenceTimeout) {
		if d.running[m.report.Node] == nil && m.lastReceivedAt < n.departureTime { // Nodes that leave together do not wait for each other.
			d.absentCount++
		}
	}
	needs := map[string]replicaNeed{}
	for name, status := range n.statuses {
		_, isListed := n.options.GetDirectory().GetInstance(name)
		isMember := slices.ContainsFunc(status.Members, func(m replication.MemberStatus) bool { return m.Node == n.options.Self.Name })
		switch {
		case !isListed && (name == n.options.Self.Name || !n.keepsUnlistedInstances()):
		case !isMember || !status.HasData || status.IsForming:
		case n.isEvacuating():
			needs[name] = d.assessEvacuation(status)
		default:
			needs[name] = d.assessRestart(status)
		}
	}
	return needs
}

// hasUnmetNode reports whether the directory or DNS has a node of which this process has no report, and that it may be about to connect to.
func (n *Node) hasUnmetNode() bool {
	isMet := map[string]bool{}
	for _, node := range n.record.Nodes {
		if node.Name == n.options.Self.Name || n.members.byName[node.Name] != nil {
			for _, target := range append([]string{node.Name}, node.Addresses...) {
				isMet[target] = true
			}
		}
	}
	return slices.ContainsFunc(n.members.listTargets(), func(target string) bool { return !isMet[target] })
}

// isStaying reports whether node runs, does not shut down, and can read the databases.
func (d departure) isStaying(node string) bool {
	return d.running[node] != nil && !d.running[node].report.IsLeaving && !d.isOutdatedNode(node)
}

// holdsVotingCopy reports whether node runs, has a copy of the instance, and votes according to this node's replica.
func (d departure) holdsVotingCopy(node string, status replication.Status) bool {
	if d.running[node] == nil {
		return false
	}
	_, isHeld := slices.BinarySearch(d.running[node].report.Held, status.Instance)
	return isHeld && slices.ContainsFunc(status.Members, func(m replication.MemberStatus) bool { return m.Node == node && m.IsVoter })
}

// assessEvacuation counts only the copies of nodes that stay although they know that this one leaves. Of two nodes that leave
// together, at least one therefore sees the other.
func (d departure) assessEvacuation(status replication.Status) (need replicaNeed) {
	own, _ := d.record.FindNode(d.options.Self.Name)
	voterCount, copyCount, isUninformed := 0, 0, false
	for _, m := range status.Members {
		if m.IsVoter {
			voterCount++
		}
		if !d.isStaying(m.Node) || !d.holdsVotingCopy(m.Node, status) {
			continue
		}
		if other := d.running[m.Node]; own.State == membership.Leaving && other.knownOwnVersion >= own.Version {
			copyCount++
		} else {
			isUninformed = true
		}
	}
	need.isNeeded = d.isLeavingForGood() && (status.IsJoint || 2*copyCount <= max(voterCount, d.getReplicaCount()))
	stayingNodes := slices.DeleteFunc(slices.Clone(d.targets.orders[status.Instance]), func(node string) bool { return !d.isStaying(node) })
	expectsNode := d.hasJoiningNode || len(stayingNodes)+d.absentCount >= d.getReplicaCount()
	hasSurplusVoter := voterCount > d.getReplicaCount() && copyCount > 0 && status.IsVoter // It stays until the new copies are verified.
	need.isChanging = d.targets.isOutdated || status.IsJoint || hasSurplusVoter || need.isNeeded && (isUninformed || expectsNode) ||
		len(stayingNodes) >= d.getReplicaCount() || slices.ContainsFunc(d.targets.listPlacedNodes(status.Instance), func(node string) bool {
		return d.isStaying(node) && !d.holdsVotingCopy(node, status)
	})
	// The copies suffice, but a start without a proof would wait for this voter.
	if d.isLeavingForGood() && !need.isNeeded && status.IsVoter {
		need.isNeeded, need.isChanging = true, need.isChanging || expectsNode || d.awaitsDemotion(status)
	}
	return need
}

// awaitsDemotion reports whether the group can be expected to give up this node's vote.
func (d departure) awaitsDemotion(status replication.Status) bool {
	moving := d.getInstance(status.Instance)
	switch elapsed := d.getTime() - max(d.departureTime, moving.graceEndTime); {
	case moving.grace == graceRunning:
		return true
	case d.hasTooFewNodes() && (!d.isRemoved() || d.getService().DNS != "" && elapsed >= d.scaleTimeout(removalTimeout)):
		return false
	default:
		return !status.IsLeader || elapsed < d.scaleTimeout(absenceTimeout)
	}
}

// assessRestart presumes that an unresponsive member returns with its copy, as this node will. Only a running node is known to lack one.
func (d departure) assessRestart(status replication.Status) replicaNeed {
	copyCount, isCatchingUp := 0, false
	for _, m := range status.Members {
		switch {
		case m.Node == d.options.Self.Name:
		case !d.isStaying(m.Node) || d.holdsVotingCopy(m.Node, status):
			copyCount++
		default:
			isCatchingUp = true
		}
	}
	count := d.getReplicaCount()
	isNeeded := isCatchingUp && copyCount < min(count/2+1, count-1)
	return replicaNeed{isNeeded: isNeeded, isChanging: isNeeded || status.IsJoint} // The former voters may have no majority without it.
}

// waitForReplicas returns once waiting makes no instance safer, or ctx has ended. mayRunInstances enables mustKeepRunning meanwhile.
func (n *Node) waitForReplicas(ctx context.Context, mayRunInstances bool) (isNeeded bool) {
	startTime := n.getTime()
	// A group without a leader changes no member. An election or a transfer interrupts that only briefly.
	lastQuorumTimes := map[string]time.Duration{}
	fewestCount, progressTime := 0, startTime
	_ = n.waitUntil(ctx, &n.waiters, func() bool { // The caller assesses the replicas either way.
		now, changingCount := n.getTime(), 0
		for name, need := range n.assessReplicas() {
			status := n.statuses[name]
			hasLeader := status.HasQuorum || (*n.leaders.Load())[name].isReady // A removed replica gets no heartbeat.
			if hasLeader {
				lastQuorumTimes[name] = now
			}
			if need.isChanging && (hasLeader || n.hasRunningMajority(status)) && now-max(startTime, lastQuorumTimes[name]) < n.scaleTimeout(absenceTimeout) {
				changingCount++
			}
		}
		if changingCount < fewestCount || fewestCount == 0 {
			fewestCount, progressTime = changingCount, now
		}
		isWaiting := changingCount > 0 && now-progressTime <= evacuationTimeout
		n.isAwaitingCopies = isWaiting && mayRunInstances
		return !isWaiting
	})
	n.update(func() { n.isAwaitingCopies, isNeeded = false, n.hasNeededReplica() })
	return isNeeded
}

// mustKeepRunning reports whether a node that waits for copies should run instance meanwhile, because no voter that stays can.
func (n *Node) mustKeepRunning(instance string) bool {
	isStayingVoter := func(m replication.MemberStatus) bool {
		other := n.members.findReporting(m.Node)
		return m.IsVoter && other != nil && !other.report.IsLeaving && n.members.isConnected(m.Node)
	}
	return n.isAwaitingCopies && n.stopCause == nil && (n.isPinned() || !slices.ContainsFunc(n.statuses[instance].Members, isStayingVoter))
}

func (n *Node) hasRunningMajority(status replication.Status) bool {
	voterCount, runningCount := 0, 0
	for _, m := range status.Members {
		if !m.IsVoter {
			continue
		}
		if voterCount++; m.Node == n.options.Self.Name || n.members.isConnected(m.Node) {
			runningCount++
		}
	}
	return 2*runningCount > voterCount
}

func (n *Node) hasNeededReplica() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(n.assessReplicas())), func(need replicaNeed) bool { return need.isNeeded })
}

// checkReplicasAreDispensable returns CodeReplicasNeeded if an instance depends on this node's disk.
func (n *Node) checkReplicasAreDispensable() error {
	needs := n.assessReplicas()
	if held := slices.Sorted(maps.Keys(needs)); len(held) > 0 && n.isLeavingForGood() {
		n.logger.Warn("the node shuts down with replicas that no other node has taken over", "instances", formatNames(held))
	}
	maps.DeleteFunc(needs, func(_ string, need replicaNeed) bool { return !need.isNeeded })
	if len(needs) == 0 {
		return nil
	}
	return base.Errorf(base.CodeReplicasNeeded, "node %s has shut down, but the remaining nodes cannot do without its copies of %s; "+
		"keep %s, and start the node again; before you remove it, add a node, set fewer replicas in every directory, or take it out of DNS",
		n.options.Self.Name, formatNames(slices.Sorted(maps.Keys(needs))), n.getReplicaDirectory())
}
