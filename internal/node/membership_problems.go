package node

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/membership"
)

// explainMembership says what the service lacks according to this node's record, and what to do about it, or returns "".
func (n *Node) explainMembership() string {
	if !n.hasRecord() {
		return ""
	}
	return cmp.Or(n.explainFormation(), n.explainOwnLock(), n.explainForeignNodes(), n.explainOutdatedNodes(), n.explainLostInstances(),
		n.explainNodeShortage(), n.explainLockErrors(), n.explainUnlockedServices())
}

// explainFormation says why the node belongs to no complete service, or returns "".
func (n *Node) explainFormation() string {
	service, lock, isRequested := n.getService(), n.getBindingLock(), n.init.initializer != ""
	isForeign := func(conn *reportConn) bool { return conn.report.Formation != membership.Unformed && conn.IsOutbound() }
	switch unresponsive, nodeCount := n.members.listUnresponsiveTargets(), len(n.members.listMembers(responseTimeout))+1; {
	case n.isFormed():
		return ""
	case n.members.lookupErr != nil:
		return fmt.Sprintf("The nodes at %s are not known: %v.", service.DNS, n.members.lookupErr)
	case n.record.Formation == membership.Forming && n.options.IsDevelopment:
		return n.explainFounders()
	case n.record.Formation == membership.Forming && !isRequested:
		return fmt.Sprintf(`The creation of the instances was interrupted. Run "callkernel init %s" again.`, service.Name)
	case len(n.listJoinableDeployments()) > 1:
		return "The nodes of the service have several ids, so this node joins none. Correct the directory or DNS."
	case n.record.Formation == membership.Unformed && slices.ContainsFunc(n.members.conns, isForeign):
		return cmp.Or(n.explainRefusedID(), "The service exists. This node joins it once the other nodes find it in DNS.")
	case lock != nil && !n.options.IsDevelopment:
		return fmt.Sprintf("No node that responds has a disk of service %s with id %s. Start its nodes with their disks. If all are lost, "+
			`restore the backups (from an archive: "callkernel restore -s %[1]s --in-place"), `+
			`or run "callkernel init %[1]s --replace %[2]s" to continue without rows.`, service.Name, lock.ID)
	case !isRequested:
		return fmt.Sprintf(`No node that responds knows service %s. If it is new, run "callkernel init %[1]s". Otherwise start its nodes `+
			"with their disks and its lock.", service.Name)
	case len(unresponsive) > 0:
		return fmt.Sprintf("The instances are created once these nodes answer with the same settings: %s.", formatNames(unresponsive))
	case nodeCount < service.Replicas:
		return fmt.Sprintf("The service needs %d nodes to start, but has %d.", service.Replicas, nodeCount)
	}
	return "The instances are being created."
}

// explainRefusedID describes a dialed node whose id keeps this one from joining it, or returns "".
func (n *Node) explainRefusedID() string {
	for _, conn := range n.members.conns {
		if id := directory.ServiceID(conn.report.Deployment); conn.IsOutbound() && id != 0 && !n.isDiscarded(id) && !n.mayJoin(id) {
			return fmt.Sprintf("Node %s has id %s, which differs from this node's lock or its Development setting. Correct that, or the directory or DNS.",
				conn.report.Node, id)
		}
	}
	return ""
}

func (n *Node) explainFounders() string {
	var unresponsive []string
	for _, node := range n.record.Nodes {
		if !n.members.isReporting(node.Name) {
			unresponsive = append(unresponsive, node.Name)
		}
	}
	if len(unresponsive) == 0 {
		return "The instances are being created."
	}
	return fmt.Sprintf("The creation of the instances was interrupted, and continues once these nodes run again: %s.", formatNames(unresponsive))
}

func (n *Node) explainForeignNodes() string {
	if len(n.members.foreignTargets) == 0 {
		return ""
	}
	foreign := formatNames(slices.Sorted(maps.Keys(n.members.foreignTargets)))
	return fmt.Sprintf("These nodes belong to another deployment than the one with id %016x, and are refused: %s. Correct the directory or DNS, "+
		"or give each node a disk of this deployment or an empty one.", n.record.Deployment, foreign)
}

func (n *Node) explainLostInstances() string {
	self, isCounted := n.options.Self.Name, n.getService().Instances > 0
	if !isCounted && n.formation.ownCreation == 0 || isCounted && n.getTime()-n.startTime < responseTimeout {
		return ""
	}
	missing := slices.DeleteFunc(n.listMissingInstances(), func(name string) bool {
		return !isCounted && name != self || n.hasAnyRewrittenFile(name) // The problem of such a replica names the way forward.
	})
	if !isCounted && len(missing) > 0 {
		if awaited := n.listAwaitedNodes(); len(awaited) > 0 {
			return fmt.Sprintf("The node has no replica of instance %s, and waits until %s can say whether the instance exists.", self, formatNames(awaited))
		} else if n.mayCreateOwnGroup() {
			return ""
		}
	}
	if len(missing) == 0 {
		return ""
	}
	if isCounted && !slices.ContainsFunc(missing, n.lacksRestoredFile) {
		return fmt.Sprintf("The restored files of %s are used once every node in the directory or DNS responds, and at least %d do. "+
			"Start the missing nodes, with empty disks if theirs are lost, or replace them with new ones.", formatNames(missing), n.getReplicaCount())
	}
	return fmt.Sprintf("No node that responds has a replica of %s. Start the nodes that have one. If every replica is lost, restore a backup, "+
		`or an empty file in its place on a node with an empty disk, or run "callkernel retire".`, formatNames(missing))
}

// lacksRestoredFile reports whether no node that responds has a file from which it would create the group of instance.
func (n *Node) lacksRestoredFile(instance string) bool {
	return !slices.Contains(n.formation.restored, instance) &&
		!slices.ContainsFunc(n.members.listMembers(responseTimeout), func(m *member) bool { return slices.Contains(m.report.Restored, instance) })
}

func (n *Node) explainNodeShortage() string {
	count, activeCount := n.getReplicaCount(), len(n.record.ListNodes(membership.Active))
	if activeCount >= count || n.isLeaving {
		return ""
	}
	var absent []string
	for _, node := range n.record.Nodes {
		if node.State != membership.Active {
			absent = append(absent, node.Name)
		}
	}
	if len(absent) > 0 {
		return fmt.Sprintf(`The service keeps %d copies of each instance, but has %d nodes. Start %s again. For a node that is gone for good, `+
			`add another, or lower "replicas" in the directory.`, count, activeCount, formatNames(absent))
	}
	return fmt.Sprintf(`The service keeps %d copies of each instance, but has %d nodes. Add a node, or lower "replicas" in the directory.`,
		count, activeCount)
}

// describeProblem returns a suffix for an error message.
func (n *Node) describeProblem() string {
	stats := n.GetStats()
	problems := []string{stats.Problem}
	for _, replica := range stats.Replicas {
		problems = append(problems, replica.Problem)
	}
	if index := slices.IndexFunc(problems, func(problem string) bool { return problem != "" }); index >= 0 {
		return "; " + problems[index]
	}
	return ""
}

// formatNames lists the first few of names.
func formatNames(names []string) string {
	const maxNames = 8
	if len(names) > maxNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNames], ", "), len(names)-maxNames)
	}
	return strings.Join(names, ", ")
}
