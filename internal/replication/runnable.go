package replication

import (
	"fmt"
	"strings"
)

var errUnresponsive = fmt.Errorf("%w: its kernel does not respond", ErrNotCommitted)

// blockingReason says why a replica cannot run its instance. Its text completes "this node cannot run the instance, because".
type blockingReason string

const (
	notBlocked        blockingReason = ""
	blockedByNoData   blockingReason = "its replica waits for a snapshot"
	blockedByFailure  blockingReason = "its replica cannot be used"
	blockedByFork     blockingReason = "its replicas have two histories"
	blockedByWriter   blockingReason = "its previous kernel has not closed the database"
	blockedByReader   blockingReason = "a backup, a View or another program is reading its replica"
	blockedByRecovery blockingReason = "its replica is being recovered"
	blockedByBacklog  blockingReason = "its replica is still applying earlier commits"
)

// findBlockingReason decides canRun, by which a replica campaigns, is chosen as a successor, keeps its leadership and gets a Writer.
// Without a blocking reason, a leader waits only for the entries that are being committed or applied.
func (g *group) findBlockingReason() blockingReason {
	isOverdue := g.node.clock-g.appliedAt > g.node.getTimeouts(nil).congestion
	switch {
	case !g.HasData:
		return blockedByNoData
	case g.databaseErr != nil:
		return blockedByFailure
	case g.isForked():
		return blockedByFork
	case g.writer != nil && g.writer.err != nil:
		return blockedByWriter
	case g.writer != nil:
		return notBlocked
	case g.isBusy:
		return blockedByReader
	case !g.isUsable && (g.leadership == nil || isOverdue): // A leader that has just released its Writer is usable again at once.
		return blockedByRecovery
	case isOverdue:
		return blockedByBacklog
	}
	return notBlocked
}

// noteApplied records that the database has nothing left to apply, or has just made progress.
func (g *group) noteApplied() {
	couldRun := g.canRun()
	if g.appliedAt, g.isBusy = g.node.clock, false; !couldRun && g.canRun() {
		g.announceBlockingReason()
	}
}

// noteReader records that a reader has kept a step from writing the database.
func (g *group) noteReader() {
	if !g.isBusy && g.writer == nil && (!g.isUsable || g.writtenIndex < g.changeIndex) {
		g.isBusy = true
		g.announceBlockingReason()
	}
}

// announceBlockingReason follows a change of findBlockingReason, on which a leader must not wait for the next tick.
func (g *group) announceBlockingReason() {
	g.sendReport()
	g.maintainLeadership()
	g.node.options.Notify()
}

// Abandon ends the Writer of a holder that does not respond, so that another node can lead before the holder releases it.
func (w *Writer) Abandon() {
	g := w.group
	g.node.mutex.Lock()
	defer g.node.unlock()
	if g.writer == w && !g.node.isClosed {
		g.abandonWriter(errUnresponsive)
		g.maintainLeadership()
	}
}

// describeFitness sets the fields of status that say what this replica can do.
func (g *group) describeFitness(status *Status) {
	n := g.node
	own, _ := g.Configuration.findMember(n.options.Name)
	isBelowLowerBound := g.log.getLast().isBefore(g.LowerBound)
	status.BlockingReason, status.IsVoter = string(g.findBlockingReason()), own.IsVoter
	status.HasConflict = g.conflict != "" && strings.HasPrefix(status.Problem, g.conflict)
	status.HasLocalFault = n.log.err != nil || g.databaseErr != nil || g.isFailingToStoreSnapshot() || g.isForked() || status.HasConflict
	status.NeedsForce = isBelowLowerBound && own.IsVoter || g.confirmation != nil && len(g.listMissingVoters()) == 0 && !g.hasTrustworthyReplies()
	// A reader delays only the database, which the log can restore.
	isRecovered := g.isUsable || g.canFinishRecovery && (g.isBusy || n.clock-g.appliedAt <= n.getTimeouts(nil).congestion)
	status.IsCurrentVoter = own.IsVoter && (own.WasVoter || !g.Configuration.isJoint()) && g.raft != nil && g.HasData && isRecovered &&
		!isBelowLowerBound && !status.HasLocalFault && !n.isLogStalled()
}
