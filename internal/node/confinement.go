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
// machine finds such a function only after several crashes, so the node that sees the evidence confines the instance:
// no replica moves, and the node hands its other instances over. Kills from outside can cause rapid takeovers too, so the
// other replicas wait for that node only once the machine has evidence against a single function.
const (
	// confinementTakeovers is the takeover that confines: the two before it each ended in a crash within survivalTime.
	confinementTakeovers = 3
	survivalTime         = time.Second
	// confinedHandOverTimeout bounds the time for which a confined instance waits for the node's other instances to leave. It
	// commits nothing meanwhile, and their followers may be unable to run them.
	confinedHandOverTimeout = 500 * time.Millisecond
	// confinedSurvivalTime is how often a confined instance checks whether its culprit has been stopped.
	confinedSurvivalTime = 10 * time.Second
	// confinementTimeout is how long a confinement outlasts the last report of its node.
	confinementTimeout = time.Minute
)

type confinement struct {
	node   string
	expiry time.Duration
	// isExclusive says that the instance has a culprit, so that no other node takes it over.
	isExclusive bool
}

func (c confinement) excludesOtherNodes(now time.Duration) bool {
	return c.isExclusive && now < c.expiry
}

func (n *Node) isConfinedHere(candidate *instance) bool {
	return candidate.confinement.node == n.options.Self.Name && n.getTime() < candidate.confinement.expiry
}

// hasUnconfinedFollower reports whether another node votes for instance, and has no confined instance that could kill it.
func (n *Node) hasUnconfinedFollower(instance string) bool {
	return slices.ContainsFunc(n.statuses[instance].Members, func(voter replication.MemberStatus) bool {
		m := n.members.byName[voter.Node]
		return voter.IsVoter && voter.Node != n.options.Self.Name && n.members.isResponding(m) && m.report.IsMovable && !m.report.IsLeaving &&
			!slices.ContainsFunc(m.report.Running, func(run runReport) bool { return run.IsConfined })
	})
}

// confineIfCrashing runs before the instance's functions can.
func (n *Node) confineIfCrashing(ctx context.Context, started *instance, opened *engine.Engine) (isConfined bool, err error) {
	if err := n.withdrawEarlierCrashes(ctx, started, opened); err != nil {
		return false, err
	}
	var hasCulprit bool
	if err := opened.Read(ctx, func(machine *protocol.Machine) {
		hasCulprit = machine.HasCrashCulprit()
		isConfined = hasCulprit || machine.GetCrashTakeovers() >= confinementTakeovers && machine.HasTasks()
	}); err != nil {
		return false, err
	}
	if !isConfined || n.getReplicas() == nil {
		n.markExamined(started, opened)
		return false, nil
	}
	n.logger.Warn("the instance stays on this node until the function that kills its process is found", "instance", started.name)
	n.setConfined(started, true, hasCulprit)
	n.markExamined(started, opened)
	// At least one reconcile follows, which reports the confinement.
	hasReconciled := false
	n.waitAtMost(ctx, n.scaleTimeout(confinedHandOverTimeout), func() bool {
		isDone := hasReconciled && !slices.ContainsFunc(n.listRunningInstances(),
			func(other *instance) bool { return !n.isConfinedHere(other) && n.hasUnconfinedFollower(other.name) })
		hasReconciled = true
		return isDone
	})
	return true, nil
}

func (n *Node) markExamined(started *instance, opened *engine.Engine) {
	n.update(func() { started.isExamined = started.isExamined || started.engine == opened })
}

func (n *Node) setConfined(running *instance, isConfined, isExclusive bool) {
	n.update(func() {
		if running.confinement = (confinement{}); isConfined {
			running.confinement = confinement{n.options.Self.Name, n.getTime() + confinementTimeout, isExclusive}
		}
	})
}

// waitForStability records that the process has survived the takeover, and ends a confinement once no culprit is left.
func (n *Node) waitForStability(ctx context.Context, running *instance, opened *engine.Engine, isConfined bool) error {
	delay := survivalTime
	if isConfined {
		delay = confinedSurvivalTime
	}
	for hasCulprit := true; hasCulprit; {
		if err := base.WaitWithTimeout(ctx, n.scheduler, n.scheduler.NewSignal(), delay); err != nil {
			return err
		}
		if err := opened.Read(ctx, func(machine *protocol.Machine) { hasCulprit = isConfined && machine.HasCrashCulprit() }); err != nil {
			return err
		}
		n.setConfined(running, hasCulprit, hasCulprit)
	}
	n.update(func() { running.failureCount = 0 })
	return opened.Apply(ctx, (*protocol.Machine).ResetCrashTakeovers)
}
