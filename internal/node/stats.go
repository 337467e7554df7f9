package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

// GetStats describes the node. It waits for no engine and no other node.
func (n *Node) GetStats() base.NodeStats {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	stats := base.NodeStats{Node: n.options.Self.Name, Service: n.options.Self.Service, Takeovers: n.takeoverCount}
	stats.Problem = cmp.Or(n.explainRefusedNodes(), n.explainMembership(), n.explainUnusedFiles(), n.explainFailingDisk(), n.explainHealth(),
		n.describeFirstStart())
	stats.Problem = cmp.Or(stats.Problem, n.options.Credentials.ExplainProblem(n.scheduler.Now().Wall.Time()))
	stats.Membership = n.getMembershipStats()
	if n.archiver != nil {
		stats.Archive = new(n.archiver.GetStats())
	}
	if stats.Health = n.getHealthStats(); stats.Health.IsSlow { // A slow node can miss the reports that the other problems depend on.
		stats.Problem = n.explainHealth()
	}
	if n.replicas == nil {
		own := n.getInstance(stats.Node)
		stats.Replicas = []base.ReplicaStats{{
			Instance: own.name, Leader: stats.Node, Running: own.engine != nil, Copies: 1, DesiredCopies: 1, HasData: true,
			Problem: n.explainRefusal(own),
		}}
		return stats
	}
	counters := n.replicas.GetCounters()
	stats.Failovers, stats.LatestFailovers = n.failoverCount, slices.Clone(n.latestFailovers)
	stats.Syncs = counters.LogSyncs + counters.DatabaseSyncs
	for _, status := range n.replicas.ListStatuses() {
		known := n.getInstance(status.Instance)
		replica := base.ReplicaStats{
			Instance: status.Instance, Leader: status.Leader, Term: status.Term, Running: known.writer != nil, Copies: status.Copies,
			DesiredCopies: status.DesiredCopies, CommitIndex: status.CommitIndex, AppliedIndex: status.AppliedIndex, Problem: n.explainReplica(&status),
			HasData: status.HasData, LastTerm: status.LastTerm, LastIndex: status.LastIndex, HasUnreachableFork: status.HasUnreachableFork,
			HasRestoredFile: n.hasRestoredFile(status.Instance) || n.hasLatestRewrittenFile(status.Instance),
		}
		replica.Archive = known.getArchiveStats()
		replica.PreviousLeader, replica.IsFailover = known.predecessor.node, known.predecessor.isServing
		for _, member := range status.Members {
			replica.Members = append(replica.Members, base.MemberStats{
				Node: member.Node, Voter: member.IsVoter, Responding: member.IsResponding, LagEntries: member.LagEntries, LagUnknown: member.IsLagUnknown,
			})
		}
		stats.Replicas = append(stats.Replicas, replica)
	}
	return stats
}

// getEngineStats describes an engine of the node, unless that waits for a majority.
func (n *Node) getEngineStats(ctx context.Context, running *engine.Engine) (stats base.Stats, isWaiting bool, err error) {
	const pollInterval = 100 * time.Millisecond
	readCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var cancelIfWaiting func()
	cancelIfWaiting = func() {
		if running.IsWaitingForMajority() {
			cancel()
		} else if readCtx.Err() == nil {
			n.scheduler.AfterFunc(pollInterval, cancelIfWaiting)
		}
	}
	if n.getReplicas() != nil {
		cancelIfWaiting()
	}
	if stats, err = running.GetStats(readCtx); err != nil && readCtx.Err() != nil && ctx.Err() == nil {
		return stats, true, nil
	}
	return stats, false, err
}
