package node

// findForkWitnesses returns, for each instance with two histories, another node that has met both. A replica that knows only its own
// would run the instance after the next election.
func (n *Node) findForkWitnesses() map[string]string {
	witnesses := map[string]string{}
	for _, m := range n.members.listMembers(absenceTimeout) {
		for _, instance := range m.report.Forked {
			witnesses[instance] = m.report.Node
		}
	}
	return witnesses
}
