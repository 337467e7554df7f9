package node

import "time"

// firstLockTimeout is how long a node that has just got its service's first lock waits for the other nodes to get it too.
const firstLockTimeout = 10 * time.Second

// awaitsFirstLockOfLeader reports whether the node declines instance, whose preferred node leads it and is about to get the first lock.
// Otherwise the nodes that read the lock first would take every instance over, and return it within seconds.
func (n *Node) awaitsFirstLockOfLeader(instance string) bool {
	if n.locks.firstLockTime == 0 || n.getTime()-n.locks.firstLockTime >= firstLockTimeout {
		return false
	}
	order, leader := n.targets.orders[instance], n.members.byName[n.statuses[instance].Leader]
	return n.members.isResponding(leader) && len(order) > 0 && order[0] == leader.report.Node &&
		leader.report.UsesLocks && leader.report.LockID == 0 && !leader.report.IsLeaving
}
