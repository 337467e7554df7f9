package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// leadership is the state of a leader during one term. Its times are on Node.clock.
type leadership struct {
	*group
	startedAt time.Duration
	followers []*follower
	shipping
	// recentCommitIndexes are sampled once per election timeout. A follower that has the older one counts as current.
	recentCommitIndexes [2]uint64
	// proposedConfigurationIndex is the entry of the latest proposed configuration.
	proposedConfigurationIndex uint64
	// successor is a follower that should lead instead, and transferAt is when the transfer to it began, or 0.
	successor  *follower
	transferAt time.Duration
	// The large parts after refusedAfter, up to refusedIndex, belong to changes that this leader has given up.
	refusedAfter, refusedIndex uint64
	// archivedIndex is the argument of the latest Cursor.ReleaseEntries.
	archivedIndex uint64
}

// follower is a leader's view of another member.
type follower struct {
	peer *peer
	// matchIndex is the entry up to which Raft considers the follower's log equal to the leader's.
	matchIndex uint64
	// offeredIndex is the last entry of Raft's latest append for the follower, whether that was sent or is held.
	offeredIndex uint64
	// retainedIndex is the entry after which the leader keeps its log for the follower.
	retainedIndex uint64
	// isRestarted is set from a new start until a report has shown that the follower still has matchIndex.
	isRestarted bool

	// report is the latest one, and its Term is 0 if there is none.
	report report
	// respondedAt is the start of the term until hasResponded is set. unresponsiveSince includes earlier terms.
	respondedAt, unresponsiveSince time.Duration
	hasResponded                   bool
	needsSnapshot, wasSentSnapshot bool
	stream                         *stream
	// hasExceededCrashTimeout stays set until the next response, also if congestion has since lengthened that timeout.
	hasExceededCrashTimeout bool
	// awaitsStartCommit says that the learner needs a configuration that carries its start.
	awaitsStartCommit bool
	// These delay the next attempt after a failure.
	retryStreamAt, retryTransferAt, retryStartCommitAt time.Duration
	// streamFailureCount counts the consecutive snapshots that the follower could not store.
	streamFailureCount int
	delay              followerDelay

	// isEager says that the follower gets each entry at once. For the others, held collects them.
	isEager bool
	held    []*raftpb.Message
	// heldBytes is the size of their entries, and lastHeldBytes that in the last message.
	heldBytes, lastHeldBytes int
	// isLoading is set while a task reads the stored parts of earlier messages.
	isLoading bool
	// mayProbe lets an append without entries pass, with which Raft detects lost messages. It is set during the first
	// response after a periodic heartbeat, if matchIndex was still that of the previous one.
	mayProbe, awaitsProbe bool
	heartbeatMatchIndex   uint64
}

func (f *follower) recordResponse(now time.Duration) {
	f.respondedAt, f.unresponsiveSince, f.hasResponded, f.hasExceededCrashTimeout = now, now, true, false
}

func (g *group) beginLeadership() {
	g.leadership = &leadership{group: g, startedAt: g.node.clock, recentCommitIndexes: [2]uint64{g.commitIndex, g.commitIndex}}
	g.leadership.updateFollowers()
	g.node.counters.ElectionsWon++
	g.logEvent("replica leads", "term", g.Term)
	g.node.options.Notify()
}

func (g *group) endLeadership() {
	if g.leadership == nil {
		return
	}
	g.leadership.abortStreams()
	g.leadership, g.leaderSeenAt = nil, g.node.clock
	g.hedgeAlarm.Stop()
	if g.writer != nil {
		g.writer.cancelReadRound()
	}
	g.node.options.Notify()
}

// stepDown ends the term's leadership. A later one starts without any record of the followers' logs.
func (l *leadership) stepDown(reason string) {
	l.logWarning("leader steps down", "reason", reason)
	l.startRaft()
	l.startElection()
}

// isReady reports whether the leader has committed an entry of its term, and so knows all committed entries.
func (l *leadership) isReady() bool {
	return l != nil && l.log.getPosition(l.commitIndex).Term == l.Term
}

func (l *leadership) updateFollowers() {
	var followers []*follower
	for _, m := range l.Configuration.Members {
		f := l.findFollower(m.Node)
		if f == nil && m.Node != l.node.options.Name {
			f = &follower{peer: l.node.getPeer(m.Node), retainedIndex: l.log.base.Index, respondedAt: l.node.clock, unresponsiveSince: l.node.clock}
			if since, isUnresponsive := l.unresponsiveMembers.find(m.Node); isUnresponsive {
				f.unresponsiveSince = since
			}
		}
		if f != nil {
			followers = append(followers, f)
		}
	}
	l.followers = followers
	l.selectEagerFollowers()
}

func (l *leadership) findFollower(node string) *follower {
	if index := slices.IndexFunc(l.followers, func(f *follower) bool { return f.peer.name == node }); index >= 0 {
		return l.followers[index]
	}
	return nil
}

func (l *leadership) isResponding(f *follower) bool {
	return f.peer.isConnected() && l.node.clock-f.respondedAt <= l.node.getTimeouts(f.peer).response
}

// isCurrent reports whether f has a working copy that is at most two election timeouts behind.
func (l *leadership) isCurrent(f *follower) bool {
	return f.report.HasData && l.isResponding(f) && !f.needsSnapshot && !f.isRestarted &&
		f.matchIndex >= max(l.recentCommitIndexes[0], l.Configuration.Index)
}

func (l *leadership) hasQuorum() bool {
	return l.Configuration.hasQuorum(func(node string) bool {
		f := l.findFollower(node)
		return f == nil || l.isResponding(f)
	})
}

func (l *leadership) tick() {
	n := l.node
	hasRecentQuorum := l.Configuration.hasQuorum(func(node string) bool {
		f := l.findFollower(node)
		return f == nil || n.clock-f.respondedAt <= n.getTimeouts(f.peer).progress
	})
	if !hasRecentQuorum {
		l.stepDown("no majority responds")
		return
	}
	for _, f := range l.followers {
		if s := f.stream; s != nil && s.sentCount > s.writtenCount && n.clock-s.progressAt > n.getTimeouts(f.peer).progress+2*s.window.lastLatency {
			f.abortStream()
		}
	}
	// A group of one contacts its candidates anyway, and their replies show whether its disk is outdated.
	if l.Configuration.isSoleVoter(n.options.Name) && n.isElectionTimeoutTick() {
		l.queryKnownNodes()
	}
	l.selectEagerFollowers()
	l.maintainLeadership()
	if l.leadership != l {
		return
	}
	if n.isElectionTimeoutTick() {
		l.recentCommitIndexes = [2]uint64{l.recentCommitIndexes[1], l.commitIndex}
	}
	l.sendHeartbeats()
	l.refreshWrittenIndex()
	l.trimLog(l.getTrimIndex())
	l.writer.resume()
}

// getTrimIndex returns the entry up to which no member needs the log. A follower that needs earlier entries than the
// log has does not count, because it gets a snapshot.
func (l *leadership) getTrimIndex() uint64 {
	index := l.writtenIndex // The followers alone can commit entries that a crash removes from the leader's log.
	if !l.HasData {
		index = l.commitIndex
	}
	if l.node.options.IsArchived {
		index = min(index, max(l.archivedIndex, l.log.base.Index))
	}
	for _, f := range l.followers {
		needed := f.retainedIndex
		if f.stream != nil {
			needed = f.stream.sentIndex
		} else if f.needsSnapshot {
			continue
		}
		if needed >= l.log.base.Index {
			index = min(index, needed)
		}
	}
	return index
}

// handleLeaderProgress follows the commit of a configuration, or of the term's first entry.
func (g *group) handleLeaderProgress() {
	g.leadership.sendHeartbeats()
	g.maintainLeadership()
	g.writer.resume()
	g.node.options.Notify()
}
