package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// ConfirmInstance declares that the single copy of instance, which this node runs, was not rolled back. It waits until that is active.
func (n *Node) ConfirmInstance(ctx context.Context, instance string) error {
	var refusal error
	err := n.waitUntil(ctx, &n.waiters, func() bool {
		known := n.instances[instance]
		switch {
		case !n.statuses[instance].HasData && !n.statuses[instance].IsOpening && (known == nil || known.engine == nil):
			refusal = base.Errorf(base.CodeInvalidArgument, "node %s has no replica of instance %q", n.options.Self.Name, instance)
		case known != nil && known.engine == nil && known.wasFenced():
			refusal = known.problem
		case known != nil && known.engine != nil && known.engine.IsUnconfirmed():
			known.engine.DeclareCurrent()
		}
		return refusal != nil || n.findConfirmedInstances()[instance]
	})
	if err != nil {
		return fmt.Errorf("confirm instance %s: %w%s", instance, err, n.describeProblem())
	}
	return refusal
}

// findConfirmedInstances returns the instances that some node has just run on a confirmed database.
func (n *Node) findConfirmedInstances() map[string]bool {
	isConfirmed := map[string]bool{}
	for _, running := range n.listRunningInstances() {
		isVerified := running.isReady() || n.isPinned() && n.pinned.current.Load() == running.engine
		isConfirmed[running.name] = isVerified && !running.engine.IsUnconfirmed()
	}
	for _, m := range n.members.listMembers(responseTimeout) {
		for _, run := range m.report.Running {
			isConfirmed[run.Instance] = isConfirmed[run.Instance] || run.IsReady && !run.IsUnconfirmed
		}
	}
	return isConfirmed
}

// isRecoveredInOwnGroup reports whether another node has recovered the database of which this node has a replica. The successor of
// a replaced group has another leader, and leaves that database fenced.
func (n *Node) isRecoveredInOwnGroup(instance string) bool {
	isInOtherGroup := func(m *member) bool {
		return m.report.Node != n.statuses[instance].Leader &&
			slices.ContainsFunc(m.report.Running, func(run runReport) bool { return run.Instance == instance })
	}
	return n.findConfirmedInstances()[instance] && !slices.ContainsFunc(n.members.listMembers(responseTimeout), isInOtherGroup)
}
