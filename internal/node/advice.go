package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/fencing"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// slowStartTime is the time after which a kernel that has not started is a problem.
const slowStartTime = 2 * time.Second

// explainReplica returns ReplicaStats.Problem: why the instance waits or lacks copies, and what to do.
func (n *Node) explainReplica(status *replication.Status) string {
	known := n.getInstance(status.Instance)
	switch refusal := n.explainRefusal(known); {
	case status.HasConflict:
		return status.Problem + " " + n.suggestConflictRepair(status)
	case status.HasLocalFault:
		return status.Problem
	case !status.HasData && n.hasAnyRewrittenFile(status.Instance) && !n.isHeldElsewhere(status.Instance):
		return fmt.Sprintf("No replica that responds continues its log, because another program has rewritten the files, as VACUUM does. "+
			`Start every node, and then run "callkernel force %s" to continue from the latest file.`, status.Instance)
	case !status.HasQuorum && n.findOtherRunner(status.Instance) != "":
		return fmt.Sprintf("Node %s runs the instance without this replica. If that lasts, check the network between the two nodes, "+
			"or finish their upgrade.", n.findOtherRunner(status.Instance))
	case !status.HasQuorum:
		return n.explainMissingMajority(status)
	case status.IsLeader:
		return cmp.Or(refusal, n.explainIdleLeader(known, status), n.explainMissingCopies(status), explainSharedHost(&n.record.Record, status))
	case n.isPinned() && known.name == n.options.Self.Name && status.BlockingReason != "":
		return cmp.Or(status.Problem,
			fmt.Sprintf("This node cannot run its instance yet, because %s. The instance starts when that has ended.", status.BlockingReason))
	default:
		return cmp.Or(status.Problem, refusal)
	}
}

// suggestConflictRepair says which of two groups of an instance to give up. It names one only while the other alone runs the instance.
func (n *Node) suggestConflictRepair(status *replication.Status) string {
	var runners []string
	if known := n.getInstance(status.Instance); known.isReady() && !known.engine.IsUnconfirmed() {
		runners = append(runners, n.options.Self.Name)
	}
	isActive := func(run runReport) bool { return run.Instance == status.Instance && run.IsReady && !run.IsUnconfirmed }
	for _, m := range n.members.listResponding() {
		if slices.ContainsFunc(m.report.Running, isActive) {
			runners = append(runners, m.report.Node)
		}
	}
	switch {
	case len(runners) != 1:
		return "Keep both disks until exactly one of the two histories runs the instance. Stop the nodes of the one that you know to be outdated."
	case slices.ContainsFunc(status.Members, func(m replication.MemberStatus) bool { return m.IsVoter && m.Node == runners[0] }):
		return "Give that node its own disk, or an empty one."
	}
	return fmt.Sprintf("Node %s runs the instance without this replica. If a restore has replaced it, restart node %s with an empty disk.",
		runners[0], n.options.Self.Name)
}

// explainRefusal says why the node does not run an instance if it leads it, or returns "".
func (n *Node) explainRefusal(known *instance) string {
	switch now := n.getTime(); {
	case known.crashIsolation.excludesOtherNodes(now):
		return fmt.Sprintf("Only node %s runs the instance, until the function that kills its process is found. Restart that node whenever it exits.",
			known.crashIsolation.node)
	case known.schemaVersion > n.options.SchemaVersion:
		return fmt.Sprintf("The instance has schema version %d, but this node has %d. Deploy a build with SchemaVersion %[1]d or higher, "+
			"also if it rolls the code back.", known.schemaVersion, n.options.SchemaVersion)
	case known.stall != nil:
		return fmt.Sprintf("The kernel does not work, and no other node can run the instance: %v. A goroutine dump shows where it waits.", known.stall)
	case known.problem != nil && (now < known.backoffEnd || (n.replicas == nil || n.statuses[known.name].IsLeader) && !known.isReady()):
		return fmt.Sprintf("The instance failed on this node: %v. %s", known.problem, suggestRepair(known.name, known.problem))
	}
	return n.explainStart(known)
}

func suggestRepair(instance string, failure error) string {
	switch base.GetCode(failure) {
	case base.CodeFenced:
		if errors.Is(failure, fencing.ErrNewDatabase) {
			return fmt.Sprintf(`Without the disks or a backup, "callkernel recover %s" continues with no rows.`, instance)
		}
		return fmt.Sprintf(`Run "callkernel recover %s".`, instance)
	case base.CodeDiskFull:
		return "Free space on its disk."
	case base.CodeCorrupt, base.CodeStorageFailed, base.CodeSyncFailed:
		return "If that repeats, check its disk."
	case base.CodeUnsupportedVersion:
		return "Deploy a build that supports its database."
	default:
		return "Fix that cause; the nodes keep trying."
	}
}

// explainStart says what a kernel that is slow to start waits for, or returns "".
func (n *Node) explainStart(known *instance) string {
	switch {
	case known.engine == nil || known.isStarted || n.isPinned() || n.getTime()-known.openedAt < slowStartTime:
		return ""
	case known.phase == phaseLoading:
		return "The kernel is loading its database. If that lasts, check the node's disk."
	case known.phase == phaseConfirming:
		return fmt.Sprintf(`The database is quarantined until its peers confirm that it lacks no commit. Start every service that it has `+
			`exchanged calls with, or run "callkernel recover %s" if one is gone for good.`, known.name)
	case known.setupKernel.migrationCount.Load() > 0:
		return "NodeConfig.Setup is migrating the database. The instance starts when that has finished."
	}
	return "NodeConfig.Setup has not returned. A goroutine dump shows where it waits."
}

// explainIdleLeader says why a leader has no kernel although it has no failure, or returns "".
func (n *Node) explainIdleLeader(known *instance, status *replication.Status) string {
	switch {
	case known.isRecovering:
		return "The instance is being recovered, and starts afterwards."
	case known.engine != nil && !known.isAborted || status.Successor != "":
		return ""
	case known.name != n.options.Self.Name && (n.isPinned() || n.members.isPinned(known.name)):
		return fmt.Sprintf("Only node %s runs the instance, because it uses Open. Start that node, or check its problems.", known.name)
	case status.BlockingReason != "":
		return fmt.Sprintf("No other node can run the instance, and this one cannot yet, because %s. The instance starts when that has ended.",
			status.BlockingReason)
	case n.isLeaving:
		return "This node is shutting down, and no other node can run the instance. Start one."
	}
	return ""
}

func (n *Node) explainMissingCopies(status *replication.Status) string {
	var unresponsive []string
	for _, m := range status.Members {
		if !m.IsResponding {
			unresponsive = append(unresponsive, m.Node)
		}
	}
	if status.Problem == "" || len(unresponsive) == 0 {
		return status.Problem
	}
	return fmt.Sprintf("%s No response from %s: start or replace that node, or check its disk and network.", status.Problem, joinNames(unresponsive))
}

// classifyVoters compares the voters of a group with what their nodes report.
func (n *Node) classifyVoters(status *replication.Status) (intact, empty, unresponsive []string) {
	for _, voter := range status.Members {
		m := n.members.byName[voter.Node]
		switch isSelf := voter.Node == n.options.Self.Name; {
		case !voter.IsVoter:
		case !isSelf && !n.members.isResponding(m):
			unresponsive = append(unresponsive, voter.Node)
		case isSelf && status.HasData || !isSelf && slices.Contains(m.report.Held, status.Instance):
			intact = append(intact, voter.Node)
		default:
			empty = append(empty, voter.Node)
		}
	}
	return intact, empty, unresponsive
}

// explainMissingMajority says why a group has no leader.
func (n *Node) explainMissingMajority(status *replication.Status) string {
	intact, empty, unresponsive := n.classifyVoters(status)
	majority, force := (len(intact)+len(empty)+len(unresponsive))/2+1, fmt.Sprintf(`run "callkernel force %s"`, status.Instance)
	var lost string
	if len(empty) > 0 {
		lost = fmt.Sprintf("The data on %s is lost. ", joinNames(empty))
	}
	switch {
	case len(unresponsive) > 0 && len(intact)+len(unresponsive) >= majority:
		return fmt.Sprintf("%s%s No answer from %s. Start each with its disk, or repair the network. If a disk is gone for good, %s.",
			lost, status.Problem, joinNames(unresponsive), force)
	case len(unresponsive) > 0:
		return fmt.Sprintf("%sNo majority has the instance any more. Start %s if possible, and then %s.", lost, joinNames(unresponsive), force)
	case len(empty) > 0 && len(intact) == 0:
		return lost + "No replica is left. Restore a backup, and recover it."
	case len(empty) > 0 && (len(intact) < majority || status.NeedsForce):
		return fmt.Sprintf("%sWaiting or restarting does not help. To continue from the best copy on %s, %s.", lost, joinNames(intact), force)
	case status.NeedsForce:
		return fmt.Sprintf("%s To do that, %s.", status.Problem, force)
	case status.AwaitsCopies && len(n.members.listUnresponsiveTargets()) > 0: // An outdated record lacks the nodes that have joined since.
		return fmt.Sprintf("%s No answer from %s.", status.Problem, joinNames(n.members.listUnresponsiveTargets()))
	}
	return status.Problem
}

func joinNames(names []string) string {
	return strings.Join(slices.Sorted(slices.Values(names)), " and ")
}
