package node

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// getMaxDatabaseFormat returns the latest format that every node of the service is known to read. It takes the mutex.
func (n *Node) getMaxDatabaseFormat() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return min(max(n.record.DatabaseFormat, record.Format7), record.FormatVersion)
}

// hasFormat reports whether every node of the service is known to read the database format version. It requires the mutex.
func (n *Node) hasFormat(version int) bool { return n.record.DatabaseFormat >= version }

// getReadableFormat returns the latest database format that the node reports to read.
func (n *Node) getReadableFormat() int {
	return cmp.Or(n.options.Environment.ReportedDatabaseFormat, record.FormatVersion)
}

// limitFormat returns the latest database format to which a node lets its service rise.
func limitFormat(readableFormat int, keepsOldFormats bool) int {
	if keepsOldFormats {
		return record.Format7
	}
	return readableFormat
}

// findCommonFormat returns the latest database format that this node and all members allow.
func (n *Node) findCommonFormat() int {
	format := limitFormat(n.getReadableFormat(), n.options.KeepsOldFormats)
	for _, m := range n.members.listMembers(responseTimeout) {
		format = min(format, limitFormat(m.report.DatabaseFormat, m.report.KeepsOldFormats))
	}
	return format
}

// raiseDatabaseFormat opens the format gate: it writes findCommonFormat into the record once every node that is not dead has reported.
// Without its lock the service runs nothing, so the earlier release must still be able to return.
func (n *Node) raiseDatabaseFormat() {
	// The CLI that recovers a database can be of a later release than its service.
	if n.options.isRecovery || !n.isGateOpener() || n.checkDiskID() != nil {
		return
	}
	isNotAnswering := func(m *member) bool { return m == nil }
	if format := n.findCommonFormat(); !n.hasFormat(format) && n.members.hasReportsOfAllNodes() && !n.hasLiveNode(isNotAnswering) &&
		!n.needsDeadNodes() {
		n.setRecord(n.record.Merge(membership.Record{DatabaseFormat: format}))
	}
}

// isGateOpener reports whether the record lacks this release's database format, and this node has to raise it.
func (n *Node) isGateOpener() bool {
	return n.record.Deployment != 0 && !n.hasFormat(record.FormatVersion) && n.findFirstLiveNode() == n.options.Self.Name
}

// findFirstLiveNode returns the first node of the record that is not dead, which opens the gate, or "".
func (n *Node) findFirstLiveNode() string {
	if index := slices.IndexFunc(n.record.Nodes, func(node membership.Node) bool { return node.State != membership.Dead }); index >= 0 {
		return n.record.Nodes[index].Name
	}
	return ""
}

// awaitsFormatFrom reports whether this node needs a connection to node to learn that the gate has opened. A single copy has no
// neighbor that would tell it, and the first node stops dialing at that moment.
func (n *Node) awaitsFormatFrom(node string) bool {
	return !n.hasFormat(record.FormatVersion) && node == n.findFirstLiveNode()
}

// needsDeadNodes reports whether the service has yet to replace its dead nodes, which may return with an earlier release.
func (n *Node) needsDeadNodes() bool {
	if len(n.record.ListNodes(membership.Dead)) == 0 {
		return false
	}
	for _, status := range n.statuses {
		for _, m := range status.Members {
			_, isListed := n.options.GetDirectory().GetInstance(status.Instance)
			if entry, _ := n.record.FindNode(m.Node); isListed && entry.State == membership.Dead {
				return true
			}
		}
	}
	return len(n.record.ListNodes(membership.Active)) < n.getReplicaCount() || n.getService().Instances > 0 && len(n.listMissingInstances()) > 0
}

// isOutdatedNode reports whether node runs a release that cannot read the service's databases, as after a rollback.
func (n *Node) isOutdatedNode(node string) bool {
	m := n.members.byName[node]
	return m != nil && m.report.DatabaseFormat < n.record.DatabaseFormat
}

// explainOutdatedNodes names the responding ones of those nodes, which do not know that themselves, or returns "".
func (n *Node) explainOutdatedNodes() string {
	var names []string
	for _, m := range n.members.listResponding() {
		if n.isOutdatedNode(m.report.Node) {
			names = append(names, m.report.Node)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("These nodes cannot read database format %d, so they can run no instance: %s. Upgrade them.",
		n.record.DatabaseFormat, formatNames(names))
}
