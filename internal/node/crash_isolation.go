package node

import (
	"context"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// A handler that kills its process would kill the node of each replica in turn, and then each replacement. The
// machine finds such a function only after several crashes, so the node that sees the evidence isolates the instance:
// no replica moves, and the node hands its other instances over. Kills from outside can cause rapid takeovers too, so the
// other replicas wait for that node only once the machine has evidence against a single function.
const (
	// crashIsolationTakeovers is the takeover that isolates: the two before it each ended in a crash within survivalTime.
	crashIsolationTakeovers = 3
	survivalTime            = time.Second
	// isolatedHandOverTimeout bounds the time for which an isolated instance waits for the node's other instances to leave. It
	// commits nothing meanwhile, and their followers may be unable to run them.
	isolatedHandOverTimeout = 500 * time.Millisecond
	// isolatedSurvivalTime is how often an isolated instance checks whether its crash suspect has been stopped.
	isolatedSurvivalTime = 10 * time.Second
	// crashIsolationTimeout is how long a crash isolation outlasts the last report of its node.
	crashIsolationTimeout = time.Minute
)

type crashIsolation struct {
	node   string
	expiry time.Duration
	// isExclusive says that the instance has a crash suspect, so that no other node takes it over.
	isExclusive bool
}

func (c crashIsolation) excludesOtherNodes(now time.Duration) bool {
	return c.isExclusive && now < c.expiry
}

func (n *Node) isIsolatedHere(candidate *instance) bool {
	return candidate.crashIsolation.node == n.options.Self.Name && n.getTime() < candidate.crashIsolation.expiry
}

// hasUnisolatedFollower reports whether another node votes for instance, and has no isolated instance that could kill it.
func (n *Node) hasUnisolatedFollower(instance string) bool {
	return slices.ContainsFunc(n.statuses[instance].Members, func(voter replication.MemberStatus) bool {
		m := n.members.byName[voter.Node]
		return voter.IsVoter && voter.Node != n.options.Self.Name && n.members.isResponding(m) && m.report.IsMovable && !m.report.IsLeaving &&
			!slices.ContainsFunc(m.report.Running, func(run runReport) bool { return run.IsIsolated })
	})
}

// isolateIfCrashing runs before the instance's functions can.
func (n *Node) isolateIfCrashing(ctx context.Context, started *instance, opened *engine.Engine) (isIsolated bool, err error) {
	if err := n.withdrawEarlierCrashes(ctx, started, opened); err != nil {
		return false, err
	}
	var hasCrashSuspect bool
	if err := opened.Read(ctx, func(machine *protocol.Machine) {
		hasCrashSuspect = machine.HasCrashSuspect()
		isIsolated = hasCrashSuspect || machine.GetCrashTakeovers() >= crashIsolationTakeovers && machine.HasTasks()
	}); err != nil {
		return false, err
	}
	if !isIsolated || n.getReplicas() == nil {
		n.markExamined(started, opened)
		return false, nil
	}
	n.logger.Warn("the instance stays on this node until the function that kills its process is found", "instance", started.name)
	n.setIsolated(started, true, hasCrashSuspect)
	n.markExamined(started, opened)
	// At least one reconcile follows, which reports the crash isolation.
	hasReconciled := false
	n.waitAtMost(ctx, n.scaleTimeout(isolatedHandOverTimeout), func() bool {
		isDone := hasReconciled && !slices.ContainsFunc(n.listRunningInstances(),
			func(other *instance) bool { return !n.isIsolatedHere(other) && n.hasUnisolatedFollower(other.name) })
		hasReconciled = true
		return isDone
	})
	return true, nil
}

func (n *Node) markExamined(started *instance, opened *engine.Engine) {
	n.update(func() { started.isExamined = started.isExamined || started.engine == opened })
}

func (n *Node) setIsolated(running *instance, isIsolated, isExclusive bool) {
	n.update(func() {
		if running.crashIsolation = (crashIsolation{}); isIsolated {
			running.crashIsolation = crashIsolation{n.options.Self.Name, n.getTime() + crashIsolationTimeout, isExclusive}
		}
	})
}

// waitForStability records that the process has survived the takeover, and ends a crash isolation once no crash suspect is left.
func (n *Node) waitForStability(ctx context.Context, running *instance, opened *engine.Engine, isIsolated bool) error {
	delay := survivalTime
	if isIsolated {
		delay = isolatedSurvivalTime
	}
	for hasCrashSuspect := true; hasCrashSuspect; {
		if err := base.WaitWithTimeout(ctx, n.scheduler, n.scheduler.NewSignal(), delay); err != nil {
			return err
		}
		if err := opened.Read(ctx, func(machine *protocol.Machine) { hasCrashSuspect = isIsolated && machine.HasCrashSuspect() }); err != nil {
			return err
		}
		n.setIsolated(running, hasCrashSuspect, hasCrashSuspect)
	}
	n.update(func() { running.failureCount = 0 })
	return opened.Apply(ctx, (*protocol.Machine).ResetCrashTakeovers)
}
