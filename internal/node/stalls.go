package node

import (
	"runtime"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

// A leader whose kernel does not work gives its instance up, if another node can run it. The cause may follow the instance, as a
// slow Setup does, so each timeout of an instance on a node is twice the previous one.
const (
	// startTimeout bounds the time in which a kernel that has not started commits nothing, outside Migrate.
	startTimeout = 10 * time.Second
	// blockedTimeout bounds the time in which a kernel fails its health check. A liveness probe usually restarts the process later.
	blockedTimeout = 20 * time.Second
	// idleMigrationTimeout bounds the time in which the function of a migration runs no SQL, if a node of another build can run the
	// instance. A node of the same build may have other settings, or else repeats a function that may only be slow. So each replica gets
	// uniformMigrationTimeout, except that the last one to try gets lastMigrationTimeout.
	idleMigrationTimeout    = 20 * time.Second
	uniformMigrationTimeout = time.Minute
	lastMigrationTimeout    = 10 * time.Minute
	// avoidanceTime is how long the node is then the last choice for the instance. It grows faster than the timeouts, so that
	// the share of time which the retries cost falls.
	avoidanceTime = 3 * time.Minute
	maxStallCount = 8
)

// startPhase is the step of runInstance in which a kernel is, until it has started.
type startPhase int

const (
	phaseLoading startPhase = iota
	// phaseConfirming waits for the instance's peers, as it would on any node.
	phaseConfirming
	phaseSetup
)

// stallWatch measures the progress of an execution.
type stallWatch struct {
	phase startPhase
	// setupKernel is the argument of Options.Setup.
	setupKernel *Kernel
	// stalledTime is the sum of the ticks without progress, and commitIndex and migration are those of the latest tick.
	stalledTime time.Duration
	commitIndex uint64
	migration   engine.MigrationSample
	// isLastAttempt says that every other replica had given the instance up at some time during this execution.
	isLastAttempt bool
	// stall is set while the timeout has passed.
	stall error
}

func (n *Node) enterPhase(started *instance, opened *engine.Engine, phase startPhase, kernel *Kernel) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if started.engine == opened {
		started.phase, started.setupKernel, started.stalledTime = phase, kernel, 0
	}
}

func (e *execution) isMigrating() bool {
	return !e.isStarted && e.setupKernel != nil && e.setupKernel.migrationCount.Load() > 0
}

// checkStalls runs on each tick.
func (n *Node) checkStalls() {
	for _, running := range n.listRunningInstances() {
		// A commit of Setup already excludes the nodes with a lower version.
		running.schemaVersion = max(running.schemaVersion, running.engine.GetSchemaVersion())
		timeout, cause := n.findStall(running)
		if running.stalledTime += tickInterval; cause == nil {
			running.stalledTime, running.stall = 0, nil
		} else if running.stall == nil && running.stalledTime >= n.scaleTimeout(timeout)<<running.stallCount {
			running.stall = cause
			n.logger.Error("the kernel does not work, so the node offers its instance to the others", "instance", running.name, "error", cause)
		}
	}
	n.health.report.Avoided = nil
	for _, name := range n.listLocalInstances() {
		if n.getTime() < n.getInstance(name).avoidanceEnd {
			n.health.report.Avoided = append(n.health.report.Avoided, name)
		}
	}
}

// findStall returns why the kernel has made no progress since the previous tick, and for how long that is tolerated.
func (n *Node) findStall(running *instance) (timeout time.Duration, cause error) {
	previousIndex, previousMigration := running.commitIndex, running.migration
	running.commitIndex, running.migration = n.statuses[running.name].CommitIndex, running.engine.SampleMigration()
	switch err := running.engine.CheckHealth(); {
	case running.isAborted:
	case base.GetCode(err) == base.CodeUnresponsive && (running.isStopping || running.grace != graceNotBegun): // It blocks a handover.
		return 0, err
	case base.GetCode(err) == base.CodeUnresponsive:
		return blockedTimeout, err
	case running.migration != engine.MigrationSample{} && running.migration == previousMigration && !n.isPinned():
		return n.getMigrationTimeout(running), errMigrationStalled
	case running.isStarted || running.commitIndex != previousIndex || running.engine.IsWaitingForMajority():
	case running.phase == phaseLoading:
		return startTimeout, errLoadStalled
	case running.phase == phaseSetup && running.setupKernel.migrationCount.Load() == 0:
		return startTimeout, errSetupStalled
	}
	return 0, nil
}

func (n *Node) getMigrationTimeout(running *instance) time.Duration {
	hasCandidate, hasUntriedCandidate := false, false
	for _, replica := range n.statuses[running.name].Members {
		m := n.members.byName[replica.Node]
		if m == nil || !replica.IsResponding || !m.report.IsMovable || m.report.IsLeaving || m.report.SchemaVersion < running.schemaVersion {
			continue
		}
		if m.report.isOtherBuild(n.build) {
			return idleMigrationTimeout
		}
		hasCandidate, hasUntriedCandidate = true, hasUntriedCandidate || !slices.Contains(m.report.Avoided, running.name)
	}
	if running.isLastAttempt = running.isLastAttempt || hasCandidate && !hasUntriedCandidate; running.isLastAttempt || !hasCandidate {
		return lastMigrationTimeout
	}
	return uniformMigrationTimeout
}

// isOtherBuild is false for a sender of another CPU architecture, whose executable also differs within one release.
func (r *report) isOtherBuild(build uint64) bool {
	return r.Build != build && (r.Architecture == "" || r.Architecture == runtime.GOARCH)
}

var (
	errMigrationStalled error = base.Errorf(base.CodeUnresponsive, "the function of Migrate neither returns nor runs SQL")
	errLoadStalled      error = base.Errorf(base.CodeUnresponsive, "the kernel has not loaded its database")
	errSetupStalled     error = base.Errorf(base.CodeUnresponsive, "NodeConfig.Setup neither returns nor commits")
)

// abandonInstance lets another node lead an instance whose kernel has stalled, without waiting for that kernel.
func (n *Node) abandonInstance(stalled *instance) {
	stalled.avoidanceEnd = n.getTime() + avoidanceTime<<(2*stalled.stallCount)
	stalled.stallCount = min(stalled.stallCount+1, maxStallCount)
	n.startBackoff(stalled, stalled.stall)
	stalled.abort(n.newMovedError(stalled.name, stalled.stall))
	stalled.endSetup()
	stalled.writer.Abandon()
}
