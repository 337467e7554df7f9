package node

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/placement"
)

// listCrashedNodes returns the placed nodes that have reported to this process, and that have since stopped alone and without a Shutdown.
// Nodes that stop together, or with their whole zone, indicate an outage that ends with their disks intact. They do not all return
// at once, so each gets the whole CrashReplacementTimeout after the others.
func (n *Node) listCrashedNodes() (crashed []string) {
	var stopped []*member
	for _, node := range n.targets.nodes {
		if m := n.members.byName[node.Name]; m != nil && !n.members.isReporting(node.Name) {
			stopped = append(stopped, m)
		}
	}
	for _, m := range stopped {
		hasStoppedTogether := slices.ContainsFunc(stopped, func(other *member) bool {
			return other != m && (other.lastReceivedAt-m.lastReceivedAt).Abs() <= responseTimeout
		})
		if hasStoppedTogether || !n.isZoneRunning(m.report.Node) {
			m.outageEnd = n.getTime() + n.options.Limits.Replication.CrashReplacementTimeout
		} else if !m.report.IsLeaving && n.getTime() >= m.outageEnd {
			crashed = append(crashed, m.report.Node)
		}
	}
	return crashed
}

// isZoneRunning reports whether node has no zone, or some node of its zone reports.
func (n *Node) isZoneRunning(node string) bool {
	entry, _ := n.record.FindNode(node)
	return entry.Zone == "" ||
		slices.ContainsFunc(n.targets.nodes, func(other placement.Node) bool { return other.Zone == entry.Zone && n.members.isReporting(other.Name) })
}
