package replication

import (
	"context"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// shutdownTimeouts bounds PrepareShutdown: one timeout to notice an unresponsive voter, and two for an election and the demotion.
const shutdownTimeouts = 3

// PrepareShutdown has the unresponsive voters of this node's groups demoted at once. Without a restart proof, as after a reboot,
// the node's next start would otherwise wait for them. It returns when no such voter remains, ctx ends or a few
// election timeouts have passed.
//
// A voter whose host runs keeps its vote, since its process is expected to return. After all nodes have stopped in turn,
// any majority can then continue.
func (n *Node) PrepareShutdown(ctx context.Context) {
	n.mutex.Lock()
	defer n.unlock()
	if n.isClosed {
		return
	}
	n.isStopping = true
	n.noteActivity()
	ctx, cancel := base.WithTimeout(ctx, n.scheduler, shutdownTimeouts*n.getTimeouts(nil).response)
	defer cancel()
	for _, g := range n.groups {
		g.sendReport()
		g.maintainLeadership()
	}
	for ctx.Err() == nil && !n.isClosed && slices.ContainsFunc(n.groups, (*group).awaitsDemotion) {
		n.unlock()
		interval, stop := base.WithTimeout(ctx, n.scheduler, n.limits.CampaignJitter)
		_ = n.scheduler.NewSignal().Wait(interval) // It ends only with interval.
		stop()
		n.mutex.Lock()
	}
}

// awaitsDemotion reports whether the group has an unresponsive voter, and can demote it.
func (g *group) awaitsDemotion() bool {
	n, c := g.node, &g.Configuration
	isResponding := func(node string) bool {
		if node == n.options.Name {
			return true
		}
		p := n.findPeer(node)
		respondedAt := p.lastReceivedAt
		if since, isUnresponsive := g.unresponsiveMembers.find(node); isUnresponsive {
			respondedAt = since
		}
		return p.isConnected() && n.clock-min(respondedAt, p.lastReceivedAt) <= n.getTimeouts(p).response
	}
	return g.raft != nil && c.hasVoter(n.options.Name) && c.hasQuorum(isResponding) &&
		(c.isJoint() || c.countVoters() > getMajority(g.getReplicaCount())) &&
		slices.ContainsFunc(c.Members, func(m member) bool {
			return m.hasVote() && !isResponding(m.Node) && (!n.log.hasRestartProof() || !n.findPeer(m.Node).hasExited)
		})
}
