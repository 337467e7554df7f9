package replication

import (
	"maps"
	"slices"
	"time"
)

// A fork whose log has moved past this replica's has no entry in common to compare. But if some voters intersect every quorum of each
// configuration that they know, the group has committed nothing beyond their logs. So a configuration with a higher index belongs to a
// fork. A voter checks that before it gives up its database for a snapshot or a removal that comes with other voters.

// voterCheckTimeoutFactor times ElectionTimeout is how long replies are awaited, and how long they must agree before a fork is recorded.
const voterCheckTimeoutFactor = 3

// maxUnansweredQueryCount ends the validity of a reply. Its age cannot, since a quiescent leader causes few queries.
const maxUnansweredQueryCount = 12

// voterCheck has the other voters' latest replies. Its times are on Node.clock.
type voterCheck struct {
	startedAt, queriedAt time.Duration
	queryCount           int
	replies              map[string]voterReply
}

type voterReply struct {
	*reply
	// queryCount is voterCheck.queryCount when the reply arrived.
	queryCount int
}

func (c *configuration) hasSameVoters(other *configuration) bool {
	return c.isJoint() == other.isJoint() &&
		slices.Equal(slices.Sorted(slices.Values(c.listNodes(true))), slices.Sorted(slices.Values(other.listNodes(true))))
}

// lacksConfiguration reports whether the sender of received, which may be nil, has a complete log that ends before later.
func (received *reply) lacksConfiguration(later *configuration) bool {
	return received != nil && received.HasHistory && received.IsConfirmed && received.Configuration.Lineage == later.Lineage &&
		received.Last.Index < later.Index
}

// intersectsEveryQuorum covers the committed and the proposed configurations. ProposedVoters can concatenate several, so at most one of
// them may fail to match.
func (received *reply) intersectsEveryQuorum(matches func(node string) bool) bool {
	otherCount := len(slices.DeleteFunc(slices.Clone(received.ProposedVoters), matches))
	return received.Configuration.intersectsEveryQuorum(matches) && (otherCount == 0 || otherCount == 1 && len(received.ProposedVoters) > 2)
}

// mayBeFork reports whether the replica must keep its database instead of following p to the configuration later. The caller asks again.
func (g *group) mayBeFork(p *peer, later *configuration) bool {
	n, own, check := g.node, &g.Configuration, &g.fork.voterCheck
	self := n.options.Name
	if !g.HasData || !own.hasVoter(self) || own.isSoleVoter(self) || own.hasSameVoters(later) || !g.buildReply(0).lacksConfiguration(later) {
		return false
	}
	g.queryVoters()
	check.replies[self] = voterReply{g.buildReply(0), check.queryCount}
	isTimedOut := n.clock-check.startedAt >= voterCheckTimeoutFactor*n.limits.ElectionTimeout
	mayLackConfiguration := func(name string) bool {
		if received, hasReplied := check.replies[name]; hasReplied {
			return received.lacksConfiguration(later)
		}
		return !isTimedOut && own.hasVoter(name) && n.getPeer(name).isConnected()
	}
	for _, received := range check.replies {
		if received.lacksConfiguration(later) && !received.intersectsEveryQuorum(mayLackConfiguration) {
			return false
		}
	}
	if isTimedOut {
		g.recordFork(p)
	}
	return true
}

// queryVoters starts the voter check, or renews its replies.
func (g *group) queryVoters() {
	n, check := g.node, &g.fork.voterCheck
	if age := n.clock - check.queriedAt; check.replies == nil || age > voterCheckTimeoutFactor*n.limits.ElectionTimeout {
		*check = voterCheck{startedAt: n.clock, replies: map[string]voterReply{}}
	} else if age < n.limits.HeartbeatInterval {
		return
	}
	check.queriedAt, check.queryCount = n.clock, check.queryCount+1
	// A voter may have stored the entry after its last reply, and then have stopped.
	maps.DeleteFunc(check.replies, func(_ string, r voterReply) bool { return check.queryCount-r.queryCount > maxUnansweredQueryCount })
	for _, m := range g.Configuration.Members {
		if m.hasVote() && m.Node != n.options.Name {
			g.send(n.getPeer(m.Node), &message{Kind: kindQuery})
		}
	}
}

// noteVoterReply stores nil for a reply of version 1, which lacks ProposedVoters.
func (g *group) noteVoterReply(p *peer, m *message) {
	if replies := g.fork.voterCheck.replies; replies != nil && g.Configuration.hasVoter(p.name) {
		received := voterReply{queryCount: g.fork.voterCheck.queryCount}
		if m.Version >= 2 {
			received.reply = m.Reply
		}
		replies[p.name] = received
		g.updateInstallationHold()
	}
}

// updateInstallationHold keeps the last piece of the present leader's snapshot from the database task while that may come from a fork.
func (g *group) updateInstallationHold() {
	i := g.installation
	if i == nil || !i.isHeld || len(i.pieces) == 0 {
		return
	}
	if last := i.pieces[len(i.pieces)-1]; last.Term != g.Term || g.leader != nil && g.leader != i.sender {
		g.failInstallation(i)
	} else if !g.mayBeFork(i.sender, &last.End.Configuration) {
		i.isHeld = false
		g.wakeDatabaseTask()
	}
}
