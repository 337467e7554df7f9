package replication

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// election is a replica's view of who leads. Campaigns begin with Raft's pre-vote, which a replica ignores while
// it hears its leader, so a campaign that starts too early changes nothing.
type election struct {
	// leader is nil if this node leads or knows no leader.
	leader *peer
	// leaderLacksData says that the leader waits for a snapshot itself.
	leaderLacksData bool
	// leaderSeenAt and leaderTimedOutAt are on Node.clock. The latter is 0 if no leader has been unresponsive for too long.
	leaderSeenAt, leaderTimedOutAt time.Duration

	// firstCampaignAt is the monotonic time of the first attempt to campaign, or 0. hasKnownLeader includes this replica.
	firstCampaignAt time.Duration
	hasKnownLeader  bool

	campaignAlarm base.Alarm
	isCampaigning bool
	campaignCount int
	lastMove      moveHistory
	groupHealth
}

func (g *group) setLeader(p *peer) {
	if g.leader != p {
		g.leader, g.leaderLacksData = p, false
		g.node.options.Notify()
	}
	if p == nil {
		return
	}
	if g.leaderSeenAt, g.hasKnownLeader = g.node.clock, true; g.mayFailOver {
		g.mayFailOver = false
		g.node.recordOutage(g.node.scheduler.Now().Monotonic)
	}
	if g.isCampaigning {
		g.isCampaigning = false
		g.campaignAlarm.Stop()
	}
}

// isDemotedLeader reports whether p, the leader of this term, has lost its vote and so has stepped down. That happens to an
// outgoing voter that leads. Until an entry of this term is committed, the configuration can predate the promotion of p.
func (g *group) isDemotedLeader(p *peer) bool {
	return !g.Configuration.hasVoter(p.name) && g.log.getPosition(g.commitIndex).Term == g.Term
}

// replaceLeader starts an election without waiting for the leader's timeout.
func (g *group) replaceLeader() {
	g.setLeader(nil)
	g.startElection()
}

func (g *group) handleRole(role raft.StateType) {
	switch {
	case role != raft.StateLeader:
		g.endLeadership()
	case g.leadership == nil:
		g.setLeader(nil)
		g.isCampaigning, g.mayFailOver, g.hasKnownLeader = false, true, true
		g.campaignAlarm.Stop()
		g.beginLeadership()
	}
}

func (g *group) tickFollower() {
	n := g.node
	unresponsiveDuration := n.clock - g.leaderSeenAt
	if g.leader != nil && unresponsiveDuration > n.getLeaderTimeout(g.leader) {
		g.leaderTimedOutAt = n.clock
		g.setLeader(nil)
	}
	if g.leader != nil {
		return
	}
	g.startElection()
	// The replies show whether the group has removed this replica, or continues without it.
	if unresponsiveDuration >= n.limits.ElectionTimeout && n.isElectionTimeoutTick() {
		g.queryKnownNodes()
	}
}

func (g *group) queryKnownNodes() {
	for _, name := range g.listKnownNodes(&g.Configuration) {
		g.send(g.node.getPeer(name), &message{Kind: kindQuery})
	}
}

func (g *group) startElection() {
	if g.isCampaigning || g.raft == nil {
		return
	}
	g.campaignCount = 0
	delay := time.Duration(g.node.random.Int64N(int64(g.node.limits.CampaignJitter)))
	switch {
	case g.Configuration.isSoleVoter(g.node.options.Name):
		delay = 0
	case !g.canRun():
		delay += 2 * g.node.limits.CampaignJitter
	case g.node.health.IsSlow:
		delay += g.node.limits.CampaignJitter
	}
	g.scheduleCampaign(delay)
}

func (g *group) scheduleCampaign(delay time.Duration) {
	if g.leadership == nil {
		g.isCampaigning = true
		g.campaignAlarm.Reset(delay)
	}
}

// drawRetryDelay doubles with each campaign, until an election has the time to finish.
func (g *group) drawRetryDelay() time.Duration {
	n := g.node
	timeout := n.getTimeouts(nil).congestion
	for _, m := range g.Configuration.Members {
		if p := n.peersByID[getRaftID(m.Node)]; p != nil && p.isConnected() && m.hasVote() {
			timeout = max(timeout, n.getTimeouts(p).congestion)
		}
	}
	delay := min(4*n.limits.CampaignJitter<<min(g.campaignCount, 16), timeout) + 4*(n.log.meanSync+n.congestion.commitDelay)
	return delay + time.Duration(n.random.Int64N(int64(delay)))
}

func (g *group) canCampaign() bool {
	return g.Configuration.hasVoter(g.node.options.Name) && !g.log.getLast().isBefore(g.LowerBound) && !g.node.isLogStalled()
}

func (g *group) campaign() {
	if !g.isCampaigning {
		return
	}
	if g.isCampaigning = false; !g.canCampaign() {
		return
	}
	if wait := g.computeWaitForPreferredNode(); wait > 0 {
		g.scheduleCampaign(wait)
		return
	}
	g.scheduleCampaign(g.drawRetryDelay())
	g.campaignCount++
	_ = g.raft.Campaign() // It cannot be refused.
	g.handleReady()
}

// computeWaitForPreferredNode leaves the first election after a restart to the preferred node. When a whole service restarts, its first
// nodes would otherwise lead several instances each, and return them during the backlog of calls. Only a congested node waits for one
// that is not connected, since its processes start slowly. The wait is at most that of a failover, which G11 allows (journal/takeovers.md).
func (g *group) computeWaitForPreferredNode() time.Duration {
	n, preferred := g.node, g.settings.placement.PreferredNode
	if g.hasKnownLeader || preferred == "" || preferred == n.options.Name || !g.Configuration.hasVoter(preferred) {
		return 0
	}
	now, timeout := n.scheduler.Now().Monotonic, (n.getTimeouts(nil).congestion-n.limits.ElectionTimeout)/2
	if n.getPeer(preferred).isConnected() {
		timeout += n.limits.ElectionTimeout / 4
	}
	g.firstCampaignAt = cmp.Or(g.firstCampaignAt, now)
	return g.firstCampaignAt + min(timeout, n.limits.ElectionTimeout) - now
}

func (g *group) handleVoteRequest(p *peer, m *raftpb.Message) {
	if (position{m.GetLogTerm(), m.GetIndex()}).isBefore(g.LowerBound) || m.GetType() == raftpb.MsgPreVote && g.hasLiveLeaderOtherThan(p) {
		return
	}
	g.step(m)
	if m.GetType() == raftpb.MsgVote && g.Vote == m.GetFrom() {
		g.scheduleCampaign(g.drawRetryDelay())
	}
}

func (g *group) hasLiveLeaderOtherThan(candidate *peer) bool {
	if g.leadership != nil {
		return g.leadership.hasQuorum() && !g.node.isLogStalled()
	}
	// The followers' ticks are not aligned, so the first one to time out is up to one interval ahead.
	return g.leader != nil && g.leader != candidate &&
		g.node.clock-g.leaderSeenAt < g.node.getLeaderTimeout(g.leader)-g.node.limits.HeartbeatInterval
}
