package node

import (
	"net"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/placement"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// targetCache holds the latest placement with its inputs.
type targetCache struct {
	snapshot   *directory.Snapshot
	candidates []placement.Node
	spares     []string
	// orders holds, for each instance, its placed nodes and then a few others.
	orders map[string][]string
	// neighbors holds the nodes in the orders that include this node, and in those of the instances that it has sent requests to.
	neighbors map[string]bool
}

// isEvacuated reports whether the replicas of a node of service are moved when it shuts down. A node from DNS may be gone for
// good, and so may the next one a second later. A sole copy would make its instance wait.
func isEvacuated(service directory.Service) bool {
	return service.DNS != "" || service.Instances > 0 && service.Replicas == 1
}

// listPlacementNodes returns the nodes that should hold replicas, and those that may if the first do not suffice.
func (n *Node) listPlacementNodes(service directory.Service) (candidates []placement.Node, spares []string) {
	self, members := n.options.Self.Name, &n.members
	addCandidate := func(node placement.Node, isCandidate bool) {
		if isCandidate {
			candidates = append(candidates, node)
		} else {
			spares = append(spares, node.Name)
		}
	}
	isSelfStaying, others := !n.isLeaving || !isEvacuated(service), members.listCandidates(service)
	for _, listed := range n.options.GetDirectory().ListNodes(service.Name) {
		host, _, _ := net.SplitHostPort(listed.Address) // The directory has validated it.
		isUnheard := members.byName[listed.Name] == nil && n.getTime()-n.startTime < absenceTimeout
		isPresent := listed.Name == self && isSelfStaying || listed.Name != self && (isUnheard || slices.Contains(others, members.byName[listed.Name]))
		addCandidate(placement.Node{Name: listed.Name, Host: host, Zone: listed.Zone}, isPresent || service.Instances == 0)
	}
	if service.DNS == "" {
		return candidates, spares
	}
	for _, m := range members.listMembers(n.scaleTimeout(absenceTimeout)) {
		addCandidate(placement.Node{Name: m.report.Node, Host: m.getHost(), Zone: m.report.Zone}, slices.Contains(others, m))
	}
	if m := members.byName[self]; m != nil && isSelfStaying && slices.Contains(members.addresses, m.address) {
		return append(candidates, placement.Node{Name: self, Host: m.getHost(), Zone: m.report.Zone}), spares
	}
	return candidates, append(spares, self)
}

// updatePlacements tells the replicas where they belong.
func (n *Node) updatePlacements() {
	if n.replicas == nil && (n.isPinned() || n.options.IsObserver) {
		return
	}
	service, snapshot, cache := n.getService(), n.options.GetDirectory(), &n.targets
	// A node that has just started must not move replicas because it has yet to hear from the others.
	if service.DNS != "" && n.getTime()-n.startTime < settleTime && !n.hasHeardAllNodes() {
		return
	}
	candidates, spares := n.listPlacementNodes(service)
	if cache.snapshot != snapshot || !slices.Equal(cache.candidates, candidates) || !slices.Equal(cache.spares, spares) {
		*cache = targetCache{snapshot: snapshot, candidates: candidates, spares: spares, neighbors: map[string]bool{}}
		cache.computeOrders(service)
		for name, order := range cache.orders {
			if slices.Contains(order, n.options.Self.Name) || n.requests.usedInstances[name] {
				cache.addNeighbors(name)
			}
		}
	}
	if n.replicas == nil {
		return
	}
	var settled []string
	for _, m := range n.members.listAvailable() {
		if n.getTime()-m.firstHeard >= settleTime {
			settled = append(settled, m.report.Node)
		}
	}
	for _, name := range snapshot.ListServiceNames(service.Name) {
		n.replicas.SetPlacement(name, replication.Placement{Nodes: n.adjustOrder(name, service, settled), ReplicaCount: service.Replicas})
	}
}

func (c *targetCache) computeOrders(service directory.Service) {
	c.orders = placement.Compute(c.snapshot.ListServiceNames(service.Name), c.candidates, service.Replicas)
	for _, instance := range c.snapshot.ListServiceNames(service.Name) {
		order := slices.Concat(c.orders[instance], directory.Rank(instance, c.spares))
		if service.Instances == 0 && service.Replicas == 1 {
			order = order[:1] // The single copy of a listed instance belongs to its node.
		}
		c.orders[instance] = order[:min(len(order), service.Replicas+placement.SpareCount)]
	}
}

func (c *targetCache) addNeighbors(instance string) {
	for _, node := range c.orders[instance] {
		c.neighbors[node] = true
	}
}

// adjustOrder returns the nodes for an instance, in the order in which this node prefers them if it leads.
func (n *Node) adjustOrder(name string, service directory.Service, settled []string) []string {
	self, order := n.options.Self.Name, n.targets.orders[name]
	moveToFront := func(node string, nodes []string) []string {
		return append([]string{node}, slices.DeleteFunc(slices.Clone(nodes), func(other string) bool { return other == node })...)
	}
	if known := n.instances[name]; known != nil && n.getTime() < known.confinement.expiry {
		var current []string
		for _, member := range n.statuses[name].Members {
			current = append(current, member.Node)
		}
		return moveToFront(known.confinement.node, current)
	}
	// A leader keeps its instance while the preferred node is down or has only just returned, which saves a second move.
	index := slices.Index(order, self)
	if !n.isPinned() && 0 < index && index < service.Replicas && !slices.Contains(settled, order[0]) && !n.members.isPinned(order[0]) {
		order = moveToFront(self, order)
	}
	return n.sortByPenalty(name, order, service.Replicas)
}
