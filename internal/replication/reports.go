package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func (l *leadership) handleResponse(p *peer, m *raftpb.Message) {
	f := l.findFollower(p.name)
	if f == nil || m.GetIndex() > l.log.getLastIndex() {
		return
	}
	if m.GetReject() && m.GetIndex() <= f.matchIndex {
		// The rejection is stale, or the follower has lost entries. Raft would answer with the same append, without any delay.
		// handleReport repairs the loss, but a follower sends no report while its database fails.
		return
	}
	isAcknowledgement := m.GetType() == raftpb.MsgAppResp && !m.GetReject()
	hasAdvanced, wasCurrent := isAcknowledgement && m.GetIndex() > f.matchIndex, l.isCurrent(f)
	if hasAdvanced {
		f.matchIndex, f.retainedIndex, f.isRestarted = m.GetIndex(), m.GetIndex(), false
		f.recordResponse(l.node.clock)
	}
	if isAcknowledgement && f.delay.pendingIndex != 0 && f.matchIndex >= f.delay.pendingIndex {
		f.delay.recordAcknowledgement(l.node.scheduler.Now().Monotonic)
	}
	if m.GetType() == raftpb.MsgHeartbeatResp {
		f.mayProbe, f.awaitsProbe = f.awaitsProbe, false
	}
	l.step(m)
	f.mayProbe = false
	if hasAdvanced && !wasCurrent && l.leadership == l && l.isCurrent(f) {
		l.maintainLeadership()
	}
}

func (l *leadership) handleRestart(node string) {
	if f := l.findFollower(node); f != nil {
		f.isRestarted, f.report, f.delay = f.matchIndex > 0, report{}, followerDelay{}
		f.abortStream()
		f.retryStreamAt, f.streamFailureCount = 0, 0
	}
}

func (l *leadership) handleDisconnection(p *peer) {
	if f := l.findFollower(p.name); f != nil {
		f.abortStream()
		f.held, f.heldBytes = nil, 0
		l.raft.ReportUnreachable(getRaftID(p.name))
		l.selectEagerFollowers()
		l.sendToAllFollowers()
		if f == l.successor {
			l.maintainLeadership()
		}
	}
}

func (l *leadership) handleReport(p *peer, received report) {
	f := l.findFollower(p.name)
	if f == nil {
		return
	}
	if l.lacksCommittedEntry(received) {
		l.recordFork(p)
		return
	}
	isMatchUnknown := f.report.Term == 0 || f.needsSnapshot || f.matchIndex < l.log.base.Index
	f.report, p.reportedTimeout = received, received.Timeout
	f.recordResponse(l.node.clock)
	l.extendUnresponsivePeriods(received.UnresponsivePeriods)
	l.updateStream(f)
	isMatching := received.HasData && l.log.contains(received.Last)
	commonIndex := min(received.CommitIndex, l.commitIndex)
	if isMatching {
		commonIndex = min(received.Last.Index, l.commitIndex)
	}
	f.needsSnapshot = !received.HasData || commonIndex < l.log.base.Index && l.needsCompactedEntries(f)
	switch {
	case f.needsSnapshot:
		f.isRestarted = f.matchIndex > 0
	case f.isRestarted && (!isMatching || received.Last.Index < f.matchIndex):
		// Raft never lowers its record of a follower's log within a term.
		l.stepDown("a follower has lost entries that it acknowledged")
		return
	default:
		f.isRestarted = false
		f.stream = nil
	}
	if !f.needsSnapshot && isMatchUnknown && commonIndex > f.matchIndex && commonIndex >= l.log.base.Index {
		// The entry is committed, and synced on the follower. This acknowledgement tells Raft where to continue.
		l.handleResponse(p, newRaftMessage(raftFields{messageType: raftpb.MsgAppResp, from: getRaftID(p.name), term: l.Term, index: commonIndex}))
		l.sendHeartbeats()
	}
	l.maintainLeadership()
}

func (l *leadership) needsCompactedEntries(f *follower) (isNeeded bool) {
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isNeeded = isNeeded || id == getRaftID(f.peer.name) && progress.Next <= l.log.base.Index
	})
	return isNeeded || f.report.Last.Index < l.log.base.Index
}

func (l *leadership) updateStream(f *follower) {
	s, state := f.stream, &f.report
	if s == nil || state.StreamID != s.id {
		return
	}
	if state.IsWriting || state.PieceCount > s.writtenCount {
		s.progressAt = l.node.clock
	}
	n, writtenCount := l.node, min(max(s.writtenCount, state.PieceCount), s.sentCount)
	maxQueueing := max(n.getTimeouts(nil).congestion, state.Timeout) / 2
	s.window.recordWritten(int(writtenCount-s.writtenCount), n.scheduler.Now().Monotonic, maxQueueing, streamWindow*n.limits.ChunkBytes)
	s.writtenCount = writtenCount
	if timeout := l.node.limits.ElectionTimeout; state.HasFailed {
		if f.streamFailureCount > 0 {
			f.retryStreamAt = l.node.clock + base.ComputeBackoff(timeout, maxStreamBackoff, f.streamFailureCount)
		}
		f.streamFailureCount++
		f.abortStream()
	} else if s.isSent && s.writtenCount == s.sentCount {
		f.streamFailureCount = 0
		f.abortStream()
	}
	l.wakeDatabaseTask()
}

func (l *leadership) startStream(f *follower) {
	n := l.node
	if f.wasSentSnapshot && !f.report.HasData {
		l.verifyAt = min(l.verifyAt, n.clock) // The follower may have refused a copy of a damaged database.
	}
	f.stream = &stream{id: n.drawID(), sentIndex: l.log.base.Index, preferredIndex: min(f.report.Last.Index, l.changeIndex), progressAt: n.clock}
	f.retryStreamAt, f.wasSentSnapshot = n.clock+n.limits.ElectionTimeout, true
	l.logEvent("snapshot is being sent", "peer", f.peer.name)
	l.wakeDatabaseTask()
}

func (f *follower) abortStream() { f.stream = nil }

func (l *leadership) abortStreams() {
	for _, f := range l.followers {
		f.abortStream()
	}
}
