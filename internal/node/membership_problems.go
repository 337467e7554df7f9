package node

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/membership"
)

// explainMembership says what the service lacks according to this node's record, and what to do about it, or returns "".
func (n *Node) explainMembership() string {
	if !n.hasRecord() && !n.options.IsObserver {
		return ""
	}
	if n.usesLocks {
		return cmp.Or(n.explainCreation(), n.explainOwnLock(), n.explainForeignNodes(), n.explainOutdatedNodes(), n.explainLostInstances(),
			n.explainNodeShortage(), n.explainLockErrors(), n.explainUnlockedServices())
	}
	if !n.isFormed() {
		return n.explainFormation()
	}
	return cmp.Or(n.explainForeignNodes(), n.explainOutdatedNodes(), n.explainLostInstances(), n.explainNodeShortage())
}

func (n *Node) explainFormation() string {
	service, silent := n.getService(), n.members.listSilentTargets()
	nodeCount := len(n.members.listMembers(responseTimeout))
	if !n.options.IsObserver {
		nodeCount++
	}
	isForeign := func(conn *reportConn) bool { return conn.report.Formation != membership.Unformed && conn.IsOutbound() }
	switch {
	case n.members.lookupErr != nil:
		return fmt.Sprintf("The nodes at %s are not known: %v.", service.DNS, n.members.lookupErr)
	case n.record.Formation == membership.Forming:
		return n.explainFounders()
	case len(n.listJoinableDeployments()) > 1:
		return "The nodes of the service belong to several deployments, so this node joins none. Correct the directory or DNS."
	case !n.options.IsObserver && slices.ContainsFunc(n.members.conns, isForeign):
		return "The service exists. This node joins it once the other nodes find it in DNS."
	case n.findWitness() != "":
		return n.explainWitness(n.findWitness())
	case len(n.findSilentServices()) > 0:
		return fmt.Sprintf("No node has a record of service %s, and these services have yet to say whether it has run before: %s. If it has, "+
			`start its nodes with their disks. Otherwise start those services, or run "callkernel init %[1]s --force".`,
			service.Name, formatNames(n.findSilentServices()))
	case len(silent) > 0:
		return fmt.Sprintf("Not all instances exist yet, and not all nodes answer with the same settings: %s.", formatNames(silent))
	case len(n.listUnheardRemovedNodes()) > 0:
		return fmt.Sprintf("These nodes left the directory before this one had joined them: %s. List them again until it has. "+
			"If they have never run, restart this node.", formatNames(n.listUnheardRemovedNodes()))
	case slices.ContainsFunc(n.members.listMembers(responseTimeout), func(m *member) bool { return m.report.AwaitsNodes }):
		return "Not all instances exist yet, because other nodes wait for further ones. Their problems name those."
	case nodeCount < service.Replicas:
		return fmt.Sprintf("The service needs %d nodes to start, but has %d.", service.Replicas, nodeCount)
	case service.DNS != "" && !n.options.IsObserver:
		return `No node in DNS knows the service. If it has run before, start its nodes with their disks. For a new service, run "callkernel init" once.`
	}
	return "The instances are being created."
}

func (n *Node) explainWitness(witness string) string {
	return fmt.Sprintf("Service %s has run before, as node %s knows, so its instances are not created again. Start its nodes with their disks. "+
		"If all are lost, restore a backup of each instance, or an empty file in its place.", n.options.Self.Service, witness)
}

func (n *Node) explainFounders() string {
	var silent []string
	for _, node := range n.record.Nodes {
		if !n.members.isHeard(node.Name) {
			silent = append(silent, node.Name)
		}
	}
	if len(silent) == 0 {
		return "The instances are being created."
	}
	return fmt.Sprintf("The creation of the instances was interrupted, and continues once these nodes run again: %s.", formatNames(silent))
}

func (n *Node) explainForeignNodes() string {
	if len(n.members.foreignTargets) == 0 {
		return ""
	}
	foreign := formatNames(slices.Sorted(maps.Keys(n.members.foreignTargets)))
	if n.isIsolated {
		return fmt.Sprintf("Most instances of deployment %016x are fenced, and these nodes belong to another deployment: %s. This node "+
			"therefore refuses all other services. If those nodes have the service's data, restart all nodes of this deployment with empty "+
			"disks, and recover nothing. Otherwise correct the directory or DNS.", n.record.Deployment, foreign)
	}
	return fmt.Sprintf("These nodes belong to another deployment than %016x, and are refused: %s. Correct the directory or DNS, "+
		"or give each node a disk of this deployment or an empty one.", n.record.Deployment, foreign)
}

func (n *Node) explainLostInstances() string {
	self, isCounted := n.options.Self.Name, n.getService().Instances > 0
	if !isCounted && n.formation.ownCreation == 0 || isCounted && n.getTime()-n.startTime < responseTimeout {
		return ""
	}
	missing := n.listMissingInstances()
	if !isCounted {
		if missing = slices.DeleteFunc(missing, func(name string) bool { return name != self }); len(missing) > 0 {
			if awaited := n.listAwaitedNodes(); len(awaited) > 0 {
				return fmt.Sprintf("The node has no replica of instance %s, and waits until %s can say whether the instance exists.", self, formatNames(awaited))
			} else if n.mayCreateOwnGroup() {
				return ""
			}
		}
	}
	if len(missing) == 0 {
		return ""
	}
	return fmt.Sprintf("No node that responds has a replica of %s. Start the nodes that have one. If every replica is lost, restore a backup, "+
		"or an empty file in its place.", formatNames(missing))
}

func (n *Node) explainNodeShortage() string {
	count, activeCount := n.getReplicaCount(), len(n.record.ListNodes(membership.Active))
	if activeCount >= count || n.isLeaving {
		return ""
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
