package node

import (
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// getMaxDatabaseFormat returns the latest format that every node of the service is known to read. It takes the mutex.
func (n *Node) getMaxDatabaseFormat() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return min(max(n.record.DatabaseFormat, record.DecisionFormat), record.FormatVersion)
}

// hasFormat reports whether every node of the service is known to read the database format version. It requires the mutex.
func (n *Node) hasFormat(version int) bool { return n.record.DatabaseFormat >= version }

// raiseDatabaseFormat writes this release's format into the record once every node that is not dead has reported it. An
// earlier release drops that field, so its digest would differ from then on.
func (n *Node) raiseDatabaseFormat() {
	if n.isRecovering { // The CLI that recovers a database can be of a later release than its service.
		return
	}
	if n.record.Deployment != 0 && !n.hasFormat(record.FormatVersion) && n.isRecordChooser() && n.members.hasHeardAllNodes() &&
		!slices.ContainsFunc(n.members.listMembers(responseTimeout), mayHaveOlderFormat) && !n.hasLiveNode(mayHaveOlderFormat) && !n.needsDeadNodes() {
		n.setRecord(n.record.Merge(membership.Record{DatabaseFormat: record.FormatVersion}))
	}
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

func mayHaveOlderFormat(m *member) bool {
	return m == nil || m.report.DatabaseFormat < record.FormatVersion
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
