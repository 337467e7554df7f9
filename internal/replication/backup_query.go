package replication

import "slices"

// backupQuery asks the voters where their logs end, while a backup waits for the replica. What a replica has received proves nothing, since
// messages can be delayed, and a leader can have been replaced. Each confirmed commit is in the log of a majority, so a replica that has
// committed the latest entry of any majority has every commit from before the query (journal/backup-queries.md).
//
// It is a kindQuery whose start has generation 0, which precedes every real start.
type backupQuery struct {
	id uint64
	// lineage and configurationIndex identify the voters that are asked.
	lineage, configurationIndex uint64
	repliedNodes                []string
	// latestEntry is the latest end of the logs of this node and of repliedNodes.
	latestEntry position
	// isCommitted says that the replica has committed latestEntry, at which time its latest change was changeIndex.
	isCommitted bool
	changeIndex uint64
}

func (g *group) isAskingVoters() bool {
	q := g.backupQuery
	return q != nil && q.lineage == g.Configuration.Lineage && q.configurationIndex == g.Configuration.Index
}

func (g *group) hasBackupQuorum() bool {
	return g.isAskingVoters() &&
		g.Configuration.hasQuorum(func(node string) bool {
			return node == g.node.options.Name || slices.Contains(g.backupQuery.repliedNodes, node)
		})
}

// sendBackupQuery begins a query, or repeats it for the voters that have not replied.
func (g *group) sendBackupQuery() {
	if !g.isAskingVoters() {
		g.backupQuery = &backupQuery{
			id: g.node.drawID(), lineage: g.Configuration.Lineage, configurationIndex: g.Configuration.Index,
			latestEntry: pickLatest(g.log.getLast(), g.LowerBound),
		}
	}
	if g.hasBackupQuorum() {
		return
	}
	for _, m := range g.Configuration.Members {
		if m.hasVote() && m.Node != g.node.options.Name && !slices.Contains(g.backupQuery.repliedNodes, m.Node) {
			g.send(g.node.getPeer(m.Node), &message{Kind: kindQuery, Start: start{Nonce: g.backupQuery.id}})
		}
	}
}

// recordBackupReply ignores a replica that is unconfirmed or superseded, since that can have lost entries.
func (g *group) recordBackupReply(p *peer, m *message) {
	q, received := g.backupQuery, m.Reply
	if g.isAskingVoters() && received.QueryID == q.id && !g.hasBackupQuorum() && g.Configuration.hasVoter(p.name) &&
		received.IsConfirmed && g.isOfSameHistory(received) && !m.Start.isBefore(g.Starts.get(p.name)) {
		q.repliedNodes, q.latestEntry = append(q.repliedNodes, p.name), pickLatest(q.latestEntry, received.Last)
	}
}

// hasQueriedCommits reports whether the database has every commit from before the query.
func (g *group) hasQueriedCommits() bool {
	if !g.hasBackupQuorum() {
		return false
	}
	q := g.backupQuery
	if !q.isCommitted {
		q.isCommitted, q.changeIndex = !g.log.getPosition(g.commitIndex).isBefore(q.latestEntry), g.changeIndex
	}
	return q.isCommitted && g.writtenIndex >= q.changeIndex
}
