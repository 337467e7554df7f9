package replication

import (
	"fmt"
	"slices"
	"strings"
)

// In a cold start, no voter of a group runs or has a restart proof. The voters can then only confirm each other, although their disks may
// predate the promotion of another node, which has later commits. So a cold start needs every copy: the replies of as many members as the
// replica count, learners included. A group with fewer members also needs those of the nodes that are to get the missing copies.
// hasTrustworthyReplies decides whether a voter that replies without its log can be spared.

func (g *group) isColdStart() bool {
	c := &g.confirmation.configuration
	return c.isKnown() && !c.IsForming && !c.isSoleVoter(g.node.options.Name) && !g.IsConfirmed && !g.hasConfirmedVoter()
}

// listMissingCopies returns the nodes for which a cold start waits, and the number of copies that no node is placed for.
func (g *group) listMissingCopies() (nodes []string, unplacedCount int) {
	self, members, placement := g.node.options.Name, g.confirmation.configuration.Members, g.settings.placement
	for _, m := range members {
		if m.Node != self && g.getReply(m.Node) == nil {
			nodes = append(nodes, m.Node)
		}
	}
	if len(members)-len(nodes) >= placement.ReplicaCount {
		return nil, 0
	}
	if len(members) >= placement.ReplicaCount {
		return nodes, 0
	}
	placed := placement.Nodes[:min(len(placement.Nodes), placement.ReplicaCount)]
	for _, name := range placed {
		if name != self && g.getReply(name) == nil && !slices.Contains(nodes, name) {
			nodes = append(nodes, name)
		}
	}
	return nodes, placement.ReplicaCount - len(placed)
}

// awaitsCopies reports whether the replica is in a cold start that lacks a copy, or its placement.
func (g *group) awaitsCopies() bool {
	if !g.isColdStart() {
		return false
	}
	nodes, unplacedCount := g.listMissingCopies()
	return len(g.settings.placement.Nodes) == 0 || len(nodes) > 0 || unplacedCount > 0
}

func (g *group) describeColdStart() string {
	nodes, _ := g.listMissingCopies()
	replicaCount := g.settings.placement.ReplicaCount
	cause := fmt.Sprintf("No voter has a restart proof, so the start needs all %d copies.", replicaCount)
	if len(nodes) == 0 {
		return fmt.Sprintf(`%s The service has only %d nodes, and a missing one may have a later copy. Start or add that node, lower "replicas", `+
			`or run "callkernel force %s".`, cause, len(g.settings.placement.Nodes), g.instance)
	}
	return fmt.Sprintf(`%s The known ones could be outdated, and %s may have a later one. Start each such node with its disk, or repair the network. `+
		`If they are gone for good, run "callkernel force %s".`, cause, strings.Join(nodes, " or "), g.instance)
}
