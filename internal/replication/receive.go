package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

func (n *Node) handleGroupMessage(p *peer, m *message) {
	g := n.groupsByInstance[m.Instance]
	if g == nil {
		if !m.isInvitation() {
			if m.Kind == kindQuery {
				n.send(p, &message{Kind: kindReply, Instance: m.Instance, Reply: &reply{QueryID: m.Start.Nonce}})
			}
			return
		}
		g = n.addGroup(m.Instance)
		g.startConfirmation()
	}
	if g.isRemoved {
		return
	}
	if c := g.confirmation; c != nil && m.Lineage != 0 && c.contact == "" {
		c.contact = p.name
		g.advanceConfirmation()
	}
	if c := g.confirmation; c != nil && m.Heartbeat.IsPeriodic && !slices.Contains(g.listKnownNodes(&c.configuration), p.name) {
		c.leaders = append(c.leaders, p.name)
		g.advanceConfirmation()
	}
	switch {
	case m.Kind == kindQuery:
		g.handleQuery(p, m)
	case m.Kind == kindReply:
		g.handleReply(p, m)
	case !g.admitSender(p, m):
	case m.Kind == kindRaft:
		g.handleRaftMessage(p, m)
	case m.Kind == kindSnapshotPiece && g.isForkedLeader(p):
	case m.Kind == kindSnapshotPiece:
		g.handleSnapshotPiece(p, m.Piece)
	case g.leadership != nil && m.Report.Term == g.Term:
		g.leadership.handleReport(p, m.Report)
	}
}

// isInvitation reports whether the sender expects the receiver to have a replica.
func (m *message) isInvitation() bool {
	if m.Kind == kindRaft {
		return m.Heartbeat.IsPeriodic || m.Raft.GetType() == raftpb.MsgPreVote
	}
	return m.Kind == kindQuery && m.Lineage != 0 && m.Start != start{}
}

// admitSender reports whether both replicas are confirmed members of one lineage, and the sender has not been superseded.
func (g *group) admitSender(p *peer, m *message) bool {
	isHeartbeat := m.Kind == kindRaft && m.Heartbeat.IsPeriodic
	switch {
	case m.Lineage != g.Configuration.Lineage || g.Configuration.conflictsWithGrowth(m.GrowthID):
		if isHeartbeat {
			g.send(p, &message{Kind: kindQuery})
			g.sendReply(p, 0)
		}
		return false
	case g.raft == nil:
		return false
	case m.Start.isBefore(g.Starts.get(p.name)) || g.Configuration.supersedesSoleVoter(p.name, m.SoleVoterIndex):
		g.sendReply(p, 0)
		return false
	}
	g.recordStart(p.name, m.Start)
	return true
}

func (g *group) handleRaftMessage(p *peer, received *message) {
	m := received.Raft
	*m.From, *m.To = getRaftID(p.name), getRaftID(g.node.options.Name)
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		g.handleLeaderMessage(p, m, received.Heartbeat)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		g.handleVoteRequest(p, m)
	case raftpb.MsgTimeoutNow:
		if g.canCampaign() {
			g.step(m)
			g.scheduleCampaign(g.drawRetryDelay())
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if g.leadership != nil && m.GetTerm() == g.Term {
			g.leadership.handleResponse(p, m)
		} else {
			g.step(m)
		}
	default:
		g.step(m)
	}
}

func (g *group) handleLeaderMessage(p *peer, m *raftpb.Message, extension heartbeat) {
	if m.GetTerm() < g.Term {
		g.step(m)
		return
	}
	if m.GetType() == raftpb.MsgApp {
		g.leaderCommitIndex = m.GetCommit()
	}
	switch {
	case m.GetType() == raftpb.MsgHeartbeat:
		// The leader's record of this log can predate a rollback. An entry of its own term proves that the logs match.
		index := min(m.GetCommit(), g.log.getLastIndex())
		if *m.Commit = 0; g.log.contains(position{m.GetTerm(), index}) {
			*m.Commit = index
		}
	case !g.canAcceptEntries() || !g.node.hasSpaceForParts(m.GetEntries()) || g.isForkedLeader(p):
		return
	case g.conflictsWithCommittedEntries(m):
		g.fork.leader, g.fork.leaderTerm = p.name, m.GetTerm()
		g.recordFork(p)
		return
	case m.GetIndex() < g.commitIndex && g.commitIndex < m.GetIndex()+uint64(len(m.GetEntries())):
		// Raft would drop the whole message, and the leader would notice that only with a later heartbeat.
		m.Entries, *m.Index, *m.LogTerm = m.Entries[g.commitIndex-m.GetIndex():], g.commitIndex, g.log.getPosition(g.commitIndex).Term
	}
	g.node.isDeferring = extension.CanDefer && m.GetTerm() == g.Term && len(m.GetContext()) == 0
	defer func() { g.node.isDeferring = false }()
	g.step(m)
	if g.isDemotedLeader(p) {
		g.replaceLeader()
		return
	}
	g.setLeader(p)
	if extension.CanRun && g.writer != nil {
		g.writer.end(errSuperseded)
	}
	if extension.IsPeriodic {
		g.leaderLacksData, p.reportedTimeout = !extension.HasData, extension.Timeout
		g.releaseEntries(extension.ReleasedIndex)
		g.trimLog(extension.TrimIndex)
		g.recordUnresponsivePeriods(extension.UnresponsivePeriods)
		g.sendReport()
	}
}

// canAcceptEntries bounds the memory of a replica whose disk is behind. The leader sends the entries again.
func (g *group) canAcceptEntries() bool {
	return g.HasData && g.node.log.err == nil && len(g.node.log.next.data)+g.node.log.next.partBytes <= g.node.limits.RetainedBytes &&
		g.log.countBytes(g.writtenIndex, g.changeIndex) <= g.node.limits.RetainedBytes
}

// conflictsWithCommittedEntries can be true only after more faults than the group tolerates.
func (g *group) conflictsWithCommittedEntries(m *raftpb.Message) bool {
	last := position{m.GetLogTerm(), m.GetIndex()}
	for _, entry := range m.GetEntries() {
		if entry.GetIndex() <= g.commitIndex {
			last = getPosition(entry)
		}
	}
	return g.log.base.Index <= last.Index && last.Index <= g.commitIndex && !g.log.contains(last)
}

// sendReport tells the leader this replica's state, unless its disk does not work. The leader promotes the replica, and
// trims the log, on the strength of that state, so the report waits until it is synced.
func (g *group) sendReport() {
	if g.raft == nil || g.leader == nil || g.node.isLogStalled() || g.databaseErr != nil {
		return
	}
	state := report{
		Term: g.Term, Last: g.log.getLast(), CommitIndex: g.commitIndex, HasData: g.HasData, CanRun: g.canRun(),
		Timeout: g.node.getTimeouts(nil).congestion, HasProof: g.node.log.hasRestartProof(), IsStopping: g.node.isStopping,
		IsUnverified: !g.isUsable, FreeBytes: uint64(max(g.node.freeBytes, 1)),
		UnresponsivePeriods: g.unresponsiveMembers.listPeriods(g.node.interpolateClock()),
	}
	if g.isForkedLeader(g.leader) { // The leader then finds that it lacks this entry.
		state.Last = g.log.getPosition(g.commitIndex)
		g.recordFork(g.leader)
	}
	if i := g.installation; i != nil && (!i.isInstalled || g.node.clock-i.receivedAt <= g.node.limits.HeartbeatInterval) {
		state.StreamID, state.PieceCount, state.IsWriting, state.HasFailed = i.streamID, i.writtenCount, len(i.pieces) > 0, i.hasFailed
	}
	if g.node.log.err == nil && !g.node.log.isFlushing && g.node.log.next.isEmpty() {
		g.send(g.leader, &message{Kind: kindReport, Report: state})
		return
	}
	node, leader, isDeferring := g.raft, g.leader, g.node.isDeferring
	g.node.runAfterSync(func() {
		if g.raft == node {
			g.node.isDeferring = isDeferring
			g.send(leader, &message{Kind: kindReport, Report: state})
			g.node.isDeferring = false
		}
	})
}

func (g *group) canRun() bool { return g.settings.canRun && g.findBlockingReason() == notBlocked }

func (g *group) handleConnection(p *peer) {
	switch {
	case g.isRemoved:
	case g.confirmation != nil:
		g.confirmation.forgetQuery(p.name)
		g.advanceConfirmation()
	case g.leadership != nil:
		g.leadership.sendHeartbeats()
		g.maintainLeadership()
	case g.Configuration.hasVoter(p.name):
		g.send(p, &message{Kind: kindQuery})        // Followers otherwise exchange nothing, and a clone may have superseded this one.
		if g.isCampaigning && g.campaignCount > 1 { // The earlier campaigns may only have lacked this voter.
			g.campaignCount = 0
			g.scheduleCampaign(g.node.limits.HeartbeatInterval + g.drawRetryDelay())
		}
	}
}

func (g *group) handleDisconnection(p *peer) {
	switch {
	case g.leadership != nil:
		g.leadership.handleDisconnection(p)
	case g.leader == p:
		g.replaceLeader()
	}
}
