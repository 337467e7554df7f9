package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/placement"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// The next node of a service may stop when all of its nodes are ready. A node is not ready for one of three kinds of reason:
//
//   - Its own: it leaves, one of its replicas does not vote with current data, it has yet to read the clock of a leader, or
//     it has yet to start an instance (first_start.go).
//   - An outage: an instance runs nowhere, or a node has yet to copy a replica that is newly placed on it.
//   - An instance lacks a copy. That holds back only a node that has never been ready, on which a rollout waits. Otherwise the
//     node with the missing copy is the one that is not ready. If that node is no longer listed, one node reports that at once.
//
// Every node sees the last two, but a load balancer must keep most of them. So only one node reports them for longer than
// outageGracePeriod: one that has never been ready if there is any, and then the first by name.

// outageGracePeriod is longer than a failover.
const outageGracePeriod = 3 * time.Second

type readinessReport struct {
	HasBeenReady bool `json:"has_been_ready,omitempty"`
	// ReportsOutage says that the node is not ready on behalf of its service.
	ReportsOutage bool `json:"reports_outage,omitempty"`
	// Degraded is an instance that the node leads and that lacks a current copy, or is empty.
	Degraded string `json:"degraded,omitempty"`
	// Unreplaced is such an instance whose missing copy belongs to no node that is expected back.
	Unreplaced string `json:"unreplaced,omitempty"`
}

// CheckReady returns nil if the node does not keep the next node of its service from stopping. It waits for nothing.
func (n *Node) CheckReady() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isLeaving {
		return cmp.Or(n.stopCause, error(errClosed))
	}
	n.readStatuses()
	if reason := n.updateReadiness(); reason != "" {
		return base.Errorf(base.CodeNotReady, "node %s: %s", n.options.Self.Name, reason)
	}
	return nil
}

// updateReadiness returns why the node is not ready, or "".
func (n *Node) updateReadiness() string {
	h, now, others := &n.health, n.getTime(), n.members.listResponding()
	h.report.Degraded, h.report.Unreplaced = n.findDegradedInstances()
	ownReason, outage := n.explainOwnReplicas(), n.explainOutage(others)
	if h.outageStart = cmp.Or(h.outageStart, now); outage == "" {
		h.outageStart = 0
	}
	isLasting := outage != "" && now-h.outageStart >= outageGracePeriod
	unreplaced := h.report.Unreplaced
	for _, m := range others {
		unreplaced = cmp.Or(unreplaced, m.report.Unreplaced)
	}
	if unreplaced != "" && !n.awaitsFirstLock() { // A report from the creation of a group can outlast "init".
		outage, isLasting = cmp.Or(outage, fmt.Sprintf("instance %s lacks a copy", unreplaced)), true
	}
	isReportedElsewhere := slices.ContainsFunc(others, func(m *member) bool {
		if m.report.HasBeenReady != h.report.HasBeenReady {
			return m.report.ReportsOutage && h.report.HasBeenReady
		}
		return m.report.ReportsOutage && m.report.Node < n.options.Self.Name
	})
	if isLasting && isReportedElsewhere || !isLasting && h.report.HasBeenReady {
		outage = ""
	}
	reason := cmp.Or(ownReason, outage)
	h.report.ReportsOutage, h.report.HasBeenReady = outage != "" && !n.isLeaving, h.report.HasBeenReady || reason == ""
	return reason
}

// findDegradedInstances returns the first instance that the node leads and that lacks a copy, and the first of those with too
// few members that are expected to run.
func (n *Node) findDegradedInstances() (degraded, unreplaced string) {
	for name, status := range n.statuses {
		if _, isListed := n.options.GetDirectory().GetInstance(name); !isListed || !status.IsLeader || status.Copies >= status.DesiredCopies {
			continue
		}
		degraded = min(cmp.Or(degraded, name), name)
		expected := slices.DeleteFunc(slices.Clone(status.Members), func(m replication.MemberStatus) bool {
			entry, _ := n.record.FindNode(m.Node)
			return m.Node != n.options.Self.Name && !m.IsResponding && !entry.IsRestarting && !n.isListed(entry)
		})
		if len(expected) < len(status.Members) { // A learner replaces the missing member only once it votes.
			expected = slices.DeleteFunc(expected, func(m replication.MemberStatus) bool { return !m.IsVoter })
		}
		if len(expected) < status.DesiredCopies {
			unreplaced = min(cmp.Or(unreplaced, name), name)
		}
	}
	return degraded, unreplaced
}

func (n *Node) explainOwnReplicas() string {
	self, hasBeenReady := n.options.Self.Name, n.health.report.HasBeenReady
	if n.awaitsFirstLock() {
		return ""
	}
	if err := n.checkDiskID(); err != nil {
		return getMessage(err)
	}
	if own := n.instances[self]; (n.isPinned() || n.replicas == nil) && (own == nil || !own.isReady()) {
		return fmt.Sprintf("instance %s has not started", self)
	}
	if n.replicas == nil {
		return ""
	}
	if !n.isMember() {
		return "it has not joined its service"
	}
	// The placement follows the record after a delay, and until then lists no instance for a node that has just joined.
	if !hasBeenReady && !slices.ContainsFunc(n.targets.nodes, func(placed placement.Node) bool { return placed.Name == self }) {
		return "its replicas have yet to be placed"
	}
	for _, name := range n.listPlacedInstances() {
		switch status := n.statuses[name]; {
		case status.IsCurrentVoter:
		case hasBeenReady && (!status.IsVoter || !status.HasQuorum): // explainOutage covers it.
		case status.HasData && status.IsVoter && !status.HasQuorum: // The same.
		default:
			return fmt.Sprintf("its replica of %s does not vote with current data yet", name)
		}
	}
	if !hasBeenReady {
		if reason := n.explainMissingClockReading(); reason != "" {
			return reason
		}
	}
	return n.awaitFirstStart()
}

func (n *Node) explainOutage(others []*member) string {
	if n.replicas == nil || n.awaitsFirstLock() {
		return ""
	}
	if outdated := n.explainOutdatedNodes(); outdated != "" {
		return outdated
	}
	placed, leaders := n.listPlacedInstances(), *n.leaders.Load()
	for _, name := range placed {
		if status := n.statuses[name]; !status.IsCurrentVoter || !status.HasQuorum {
			return fmt.Sprintf("its replica of %s does not vote in a majority", name)
		}
	}
	// The nodes of a listed service hear only their neighbors.
	names := placed
	if service := n.getService(); service.Instances > 0 {
		names = n.options.GetDirectory().ListServiceNames(service.Name)
	}
	for _, name := range names {
		// A pinned node answers for its instance itself.
		if !n.isInstanceRunning(name, leaders[name]) && !n.members.isPinned(name) {
			return fmt.Sprintf("no node runs instance %s", name)
		}
	}
	degraded := n.health.report.Degraded
	for _, m := range others {
		degraded = cmp.Or(degraded, m.report.Degraded)
	}
	if n.health.report.HasBeenReady {
		return ""
	}
	if degraded = cmp.Or(degraded, n.findGroupWithTooFewVoters()); degraded != "" {
		return fmt.Sprintf("instance %s lacks a copy", degraded)
	}
	return ""
}

// findGroupWithTooFewVoters returns the first instance of this node that has fewer voters than the replica count, or "". Its leader's
// report can predate a rise of that count.
func (n *Node) findGroupWithTooFewVoters() (instance string) {
	for name, status := range n.statuses {
		voters := slices.DeleteFunc(slices.Clone(status.Members), func(m replication.MemberStatus) bool { return !m.IsVoter })
		if _, isListed := n.options.GetDirectory().GetInstance(name); isListed && status.IsCurrentVoter && len(voters) < n.getReplicaCount() {
			instance = min(cmp.Or(instance, name), name)
		}
	}
	return instance
}

// isInstanceRunning reports whether runner runs instance. Only the runner's report says whether the instance lacks a copy, so a node
// that has never been ready needs both facts from one current report.
func (n *Node) isInstanceRunning(instance string, runner leader) bool {
	if !runner.isReady || n.health.report.HasBeenReady || runner.node == n.options.Self.Name {
		return runner.isReady
	}
	m := n.members.byName[runner.node]
	return n.members.isResponding(m) &&
		slices.ContainsFunc(m.report.Running, func(run runReport) bool { return run.Instance == instance && run.IsReady })
}
