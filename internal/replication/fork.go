package replication

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

var errForked = fmt.Errorf("%w: another replica has a different history", ErrNotCommitted)

// forkEvidence says that a peer of the same group has committed entries that this replica's history lacks. Both histories can have
// confirmed commits, so neither replaces the other, and neither runs until an operator has chosen. Each heartbeat renews the evidence.
// It expires only while its source replies without renewing it, so neither a partition nor a restart ends it (fork_file.go).
type forkEvidence struct {
	peer      string
	expiresAt time.Duration
	// witness is the latest Placement.ForkWitness. reportExpiresAt bridges a restart of that node.
	witness         string
	reportExpiresAt time.Duration
	// leader has sent entries that conflict with committed ones in leaderTerm, or is "".
	leader     string
	leaderTerm uint64
	// peerRepliedAt and witnessRepliedAt are on Node.clock.
	peerRepliedAt, witnessRepliedAt time.Duration
}

func (g *group) isForked() bool {
	return g.node.clock < g.fork.expiresAt || g.hasForkReport()
}

func (g *group) hasForkReport() bool {
	return g.node.clock < g.fork.reportExpiresAt || g.settings.placement.ForkWitness != ""
}

// noteForkReply takes each reply, before its content can renew the evidence.
func (g *group) noteForkReply(p *peer) {
	if p.name == g.fork.peer {
		g.fork.peerRepliedAt = g.node.clock
	}
	if p.name == g.fork.witness {
		g.fork.witnessRepliedAt = g.node.clock
	}
}

func (g *group) isForkPeerUnresponsive() bool {
	return g.node.clock < g.fork.expiresAt && g.node.clock-g.fork.peerRepliedAt > 2*g.node.limits.ElectionTimeout
}

func (g *group) isForkWitnessUnresponsive() bool {
	return g.node.clock < g.fork.reportExpiresAt && g.node.clock-g.fork.witnessRepliedAt > 2*g.node.limits.ElectionTimeout
}

func (g *group) hasUnreachableFork() bool {
	return g.isForkPeerUnresponsive() || g.isForkWitnessUnresponsive()
}

// applyForkWitness follows a change of the placement, whose ForkWitness was previous.
func (g *group) applyForkWitness(previous string) {
	if witness := cmp.Or(g.settings.placement.ForkWitness, previous); witness != "" {
		g.fork.witness, g.fork.reportExpiresAt = witness, g.node.clock+g.node.limits.DemotionTimeout
		g.fork.witnessRepliedAt = g.node.clock
		g.abandonWriter(errForked)
	}
}

func (g *group) recordFork(p *peer) {
	wasForked := g.isForked()
	g.fork.peerRepliedAt = g.node.clock
	if g.fork.peer, g.fork.expiresAt = p.name, g.node.clock+g.node.limits.DemotionTimeout; wasForked {
		return
	}
	g.node.options.Logger.Error("the instance stops, because its replicas have two histories", "replica", g.instance, "peer", p.name)
	g.abandonWriter(errForked)
	g.wakeDatabaseTask()
	g.node.options.Notify()
}

// renewForkEvidence queries the peer with the other history. It may be a member of no configuration that would send it heartbeats.
// It also queries the witness, and the members, one of which an operator may have forced to continue.
func (g *group) renewForkEvidence() {
	n := g.node
	if g.isForkPeerUnresponsive() {
		g.fork.expiresAt = n.clock + n.limits.DemotionTimeout
	}
	if g.isForkWitnessUnresponsive() {
		g.fork.reportExpiresAt = n.clock + n.limits.DemotionTimeout
	}
	if !g.isForked() || !n.isElectionTimeoutTick() {
		return
	}
	names := append(g.Configuration.listNodes(true), g.fork.peer, g.fork.witness)
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if name != "" && name != n.options.Name {
			g.send(n.getPeer(name), &message{Kind: kindQuery})
		}
	}
}

// isForkedLeader reports whether p leads another history in the present term. This replica's history can have a leader in that term too.
func (g *group) isForkedLeader(p *peer) bool {
	return g.fork.leader == p.name && g.fork.leaderTerm == g.Term
}

// lacksCommittedEntry reports whether the sender of received has committed an entry that the leader's log does not have.
func (l *leadership) lacksCommittedEntry(received report) bool {
	last := received.Last
	return received.HasData && (received.CommitIndex > l.log.getLastIndex() ||
		l.log.base.Index <= last.Index && last.Index <= received.CommitIndex && !l.log.contains(last))
}

func (g *group) describeFork() string {
	if !g.hasUnreachableFork() {
		return g.describeForkSource()
	}
	return fmt.Sprintf(`%s That node does not answer now. Only if the nodes of the other history are gone for good, run "callkernel force %s".`,
		g.describeForkSource(), g.instance)
}

func (g *group) describeForkSource() string {
	if g.node.clock >= g.fork.expiresAt {
		return fmt.Sprintf("The instance has two histories, and each of the two has commits that the other lacks. "+
			`Replace no disk before you have read the problem of node %s in "callkernel nodes".`, g.fork.witness)
	}
	return fmt.Sprintf("Node %s has a replica from another deployment or history, and each of the two has commits that the other lacks. "+
		"Back up both, choose one, and give the nodes of the other one empty disks.", g.fork.peer)
}
