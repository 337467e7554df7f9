package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A start waits for every other voter, so an unresponsive voter would block its own replacement until it has been demoted. The
// log therefore confirms a learner in place of that voter:
//
//  1. The leader records the learner's start, and replies with the end of its log.
//  2. It proposes its configuration unchanged. Like every configuration, that entry carries the table of starts.
//  3. The learner sees in a later reply of the same term that a configuration after that end is committed.
//
// The node's earlier votes and acknowledgements belong to configurations that this one has replaced. Every later leader has the
// entry, so it promotes no earlier start of the node.

// noteLearnerStart follows the reply to a start of node.
func (l *leadership) noteLearnerStart(node string) {
	isUnresponsiveVoter := func(f *follower) bool { return l.Configuration.hasVoter(f.peer.name) && !l.isResponding(f) }
	if f := l.findFollower(node); f != nil && l.node.clock >= f.retryStartCommitAt && slices.ContainsFunc(l.followers, isUnresponsiveVoter) {
		f.awaitsStartCommit = !l.Configuration.hasVoter(node)
		l.maintainLeadership()
	}
}

// takeStartCommit returns a change without effect if a learner waits for step 2, or nil.
func (l *leadership) takeStartCommit() *raftpb.ConfChangeSingle {
	for _, f := range l.followers {
		isAwaited := f.awaitsStartCommit
		if f.awaitsStartCommit = false; isAwaited && !l.Configuration.hasVoter(f.peer.name) {
			f.retryStartCommitAt = l.node.clock + l.node.getTimeouts(f.peer).response
			return newMemberChange(raftpb.ConfChangeAddLearnerNode, f.peer.name)
		}
	}
	return nil
}

// noteLeaderReply keeps the reply of step 1.
func (g *group) noteLeaderReply(p *peer, received *reply) {
	c := g.confirmation
	if g.isLeaderReply(received) && (c.leader != p.name || !isOfSameTerm(c.firstLeaderReply, received)) {
		c.leader, c.firstLeaderReply = p.name, received
	}
}

// isLeaderReply reports whether received is from a leader of this replica's lineage that has recorded its start.
func (g *group) isLeaderReply(received *reply) bool {
	self := g.node.options.Name
	return received.IsLeader && g.isOfSameHistory(received) && received.Starts.get(self) == g.Starts.get(self)
}

func isOfSameTerm(a, b *reply) bool {
	return a.Term == b.Term && a.Configuration.Lineage == b.Configuration.Lineage
}

// isCommittedLearner performs step 3.
func (g *group) isCommittedLearner() bool {
	c := g.confirmation
	latest := g.getReply(c.leader)
	own, isMember := c.configuration.findMember(g.node.options.Name)
	return latest != nil && g.isLeaderReply(latest) && isOfSameTerm(c.firstLeaderReply, latest) &&
		latest.Configuration.Index > c.firstLeaderReply.Last.Index && c.configuration.hasVoter(c.leader) && isMember && !own.hasVote()
}
