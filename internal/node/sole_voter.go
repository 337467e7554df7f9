package node

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/membership"
)

// The disk of a sole voter without a restart proof can be an image from before its group grew, onto any nodes. The nodes that it
// reaches in a partition declare the others dead and get their placement, so neither the placement nor the present record says whom to ask.

// updateBaseRecord follows the record for as long as no sole voter waits.
func (n *Node) updateBaseRecord() {
	for _, status := range n.statuses {
		if status.IsUnconfirmedSoleVoter {
			return
		}
	}
	n.record.base, n.record.baseDigest = n.record.Record, n.record.digest
}

// hasDepartedSinceBase includes a node that had departed before, unless its entry shows that it has not returned in between.
func (n *Node) hasDepartedSinceBase(node membership.Node) bool {
	before, _ := n.record.base.FindNode(node.Name)
	isSameDeparture := node.Version == before.Version || node.DepartureVersion != 0 && node.DepartureVersion == before.DepartureVersion
	return node.HasDeparted() && (!before.HasDeparted() || !isSameDeparture)
}

// awaitsDepartedNode reports whether the next process, if it loaded the present record, would ask too few nodes.
func (n *Node) awaitsDepartedNode() bool {
	return n.record.baseDigest != n.record.digest && slices.ContainsFunc(n.record.Nodes, n.hasDepartedSinceBase)
}

// listPossibleVoters returns the other nodes to which the group of instance may have grown, and how many of them include a voter for certain.
func (n *Node) listPossibleVoters(instance string) (names []string, requiredCount int) {
	service, replicaCount := n.getService(), max(n.targets.replicaCount, n.getReplicaCount())
	if replicaCount == 1 && service.Instances == 0 && !n.statuses[instance].HasGrown { // The only copy of a listed instance never leaves its node.
		return nil, 0
	}
	order := n.targets.orders[instance]
	if replicaCount == 1 {
		order = n.targets.ownOrder[:min(len(n.targets.ownOrder), directory.DefaultReplicas)]
	}
	for _, node := range n.record.Nodes {
		isPossible := n.isListed(node) && (service.Instances > 0 || slices.Contains(order, node.Name))
		if service.DNS != "" {
			isPossible = !node.HasDeparted() || n.hasDepartedSinceBase(node)
		}
		if isPossible && node.Name != n.options.Self.Name {
			names = append(names, node.Name)
		}
	}
	if replicaCount == 2 || len(names) < 2 {
		return names, len(names)
	}
	return names, len(names) - 1
}
