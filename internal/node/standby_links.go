package node

import (
	"context"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/mux"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// maintainLinks runs on each tick. It keeps the links that a takeover would need, and closes idle ones.
func (n *Node) maintainLinks() {
	members := make(map[string][]string, len(n.statuses))
	for name, status := range n.statuses {
		members[name] = make([]string, 0, len(status.Members))
		for _, member := range status.Members {
			members[name] = append(members[name], member.Node)
		}
	}
	n.mux.MaintainLinks(members)
}

// announceLeader tells the peers of a started engine where it runs. One whose stream to an unresponsive leader is still open would
// otherwise wait for its timeout.
func announceLeader(ctx context.Context, started *engine.Engine, endpoint *mux.Endpoint) error {
	return started.Read(ctx, func(machine *protocol.Machine) { endpoint.Announce(machine.ListUninformedPeers()) })
}

// awaitsStandbyLinks reports whether this node keeps an instance that it can run well, until order[0] has dialed its peers.
func (n *Node) awaitsStandbyLinks(name string, order []string) bool {
	index := slices.Index(order, n.options.Self.Name)
	return 0 < index && index < n.targets.replicaCount && !n.isLeaving && !n.members.isPinned(order[0]) &&
		n.health.report.getPenalty(name) == 0 && !n.mux.HasStandbyLinks(name, order[0])
}
