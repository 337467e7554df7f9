package replication

import (
	"fmt"
	"strings"
)

var errUnresponsive = fmt.Errorf("%w: its kernel does not respond", ErrNotCommitted)

// obstacle says why a replica cannot run its instance. Its text completes "this node cannot run the instance, because".
type obstacle string

const (
	noObstacle       obstacle = ""
	obstacleNoData   obstacle = "its replica waits for a snapshot"
	obstacleFailure  obstacle = "its replica cannot be used"
	obstacleFork     obstacle = "its replicas have two histories"
	obstacleWriter   obstacle = "its previous kernel has not closed the database"
	obstacleReader   obstacle = "a backup, a View or another program is reading its replica"
	obstacleRecovery obstacle = "its replica is being recovered"
	obstacleBacklog  obstacle = "its replica is still applying earlier commits"
)

// findObstacle decides canRun, by which a replica campaigns, is chosen as a successor, keeps its leadership and gets a Writer.
// Without an obstacle, a leader waits only for the entries that are being committed or applied.
func (g *group) findObstacle() obstacle {
	isOverdue := g.node.clock-g.appliedAt > g.node.getTimeouts(nil).congestion
	switch {
	case !g.HasData:
		return obstacleNoData
	case g.databaseErr != nil:
		return obstacleFailure
	case g.isForked():
		return obstacleFork
	case g.writer != nil && g.writer.err != nil:
		return obstacleWriter
	case g.writer != nil:
		return noObstacle
	case g.isBusy:
		return obstacleReader
	case !g.isUsable && (g.leadership == nil || isOverdue): // A leader that has just released its Writer is usable again at once.
		return obstacleRecovery
	case isOverdue:
		return obstacleBacklog
	}
	return noObstacle
}

// noteApplied records that the database has nothing left to apply, or has just made progress.
func (g *group) noteApplied() {
	couldRun := g.canRun()
	if g.appliedAt, g.isBusy = g.node.clock, false; !couldRun && g.canRun() {
		g.announceObstacle()
	}
}

// noteReader records that a reader has kept a step from writing the database.
func (g *group) noteReader() {
	if !g.isBusy && g.writer == nil && (!g.isUsable || g.writtenIndex < g.changeIndex) {
		g.isBusy = true
		g.announceObstacle()
	}
}

// announceObstacle follows a change of findObstacle, on which a leader must not wait for the next tick.
func (g *group) announceObstacle() {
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
	isBelowFloor := g.log.getLast().isBefore(g.Floor)
	status.Obstacle, status.IsVoter = string(g.findObstacle()), own.IsVoter
	status.HasConflict = g.conflict != "" && strings.HasPrefix(status.Problem, g.conflict)
	status.HasLocalFault = n.log.err != nil || g.databaseErr != nil || g.isForked() || status.HasConflict
	status.NeedsForce = isBelowFloor && own.IsVoter || g.confirmation != nil && len(g.listMissingVoters()) == 0 && !g.hasTrustworthyReplies()
	// A reader delays only the database, which the log can restore.
	isRecovered := g.isUsable || g.canFinishRecovery && (g.isBusy || n.clock-g.appliedAt <= n.getTimeouts(nil).congestion)
	status.IsCurrentVoter = own.IsVoter && (own.WasVoter || !g.Configuration.isJoint()) && g.raft != nil && g.HasData && isRecovered &&
		!isBelowFloor && !status.HasLocalFault && !n.isLogStalled()
}
