package node

import "slices"

func (n *Node) isMember() bool { return n.getService().Instances == 0 || n.isFormed }
func (n *Node) awaitsInit() bool {
	return !n.isMember() && n.getService().DNS != "" && n.hasHeardAllNodes() && len(n.targets.candidates) >= n.getService().Replicas
}
func (n *Node) listPlacedInstances() (names []string) {
	for name, order := range n.targets.orders {
		if slices.Contains(order[:min(len(order), n.getService().Replicas)], n.options.Self.Name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
