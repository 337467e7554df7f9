package node

import (
	"context"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// A handler that kills its process would kill the node of each replica in turn, and then each replacement. The
// machine finds such a function only after several crashes, so the node that sees the evidence pins the instance:
// no other node runs it, no replica moves, and the node hands its other instances over.
const (
	// pinnedTakeovers is the takeover that pins: the two before it each ended in a crash within survivalTime.
	pinnedTakeovers = 3
	survivalTime    = time.Second
	// pinnedSurvivalTime is how often a pinned instance checks whether its culprit has been stopped.
	pinnedSurvivalTime = 10 * time.Second
	// pinTimeout is how long other nodes wait for a node that has pinned an instance and does not return.
	pinTimeout = time.Minute
)

type pin struct {
	node   string
	expiry time.Duration
}

func (n *Node) isPinnedHere(candidate *instance) bool {
	return candidate.pin.node == n.options.Self.Name && n.getTime() < candidate.pin.expiry
}

func (n *Node) hasPinnedInstance() bool {
	return slices.ContainsFunc(n.listRunningInstances(), n.isPinnedHere)
}

// pinIfCrashing runs before the instance's functions can.
func (n *Node) pinIfCrashing(ctx context.Context, started *instance, opened *engine.Engine) (isPinned bool, err error) {
	if err := opened.Read(ctx, func(machine *protocol.Machine) {
		isPinned = machine.GetCrashTakeovers() >= pinnedTakeovers || machine.HasCrashCulprit()
	}); err != nil {
		return false, err
	}
	if !isPinned || n.getReplicas() == nil {
		n.markExamined(started, opened)
		return false, nil
	}
	n.logger.Warn("the instance stays on this node until the function that kills its process is found", "instance", started.name)
	n.setPinned(started, true)
	n.markExamined(started, opened)
	// At least one reconcile follows, which reports the pin.
	hasReconciled := false
	n.waitAtMost(ctx, handOverTimeout, func() bool {
		isDone := hasReconciled && (len(n.members.listAvailable()) == 0 || !slices.ContainsFunc(n.listRunningInstances(),
			func(other *instance) bool { return !n.isPinnedHere(other) }))
		hasReconciled = true
		return isDone
	})
	return true, nil
}

func (n *Node) markExamined(started *instance, opened *engine.Engine) {
	n.update(func() { started.isExamined = started.isExamined || started.engine == opened })
}

func (n *Node) setPinned(running *instance, isPinned bool) {
	n.update(func() {
		if running.pin = (pin{}); isPinned {
			running.pin = pin{n.options.Self.Name, n.getTime() + pinTimeout}
		}
	})
}

// waitForStability records that the process has survived the takeover, and ends a pin once no culprit is left.
func (n *Node) waitForStability(ctx context.Context, running *instance, opened *engine.Engine, isPinned bool) error {
	delay := survivalTime
	if isPinned {
		delay = pinnedSurvivalTime
	}
	for hasCulprit := true; hasCulprit; {
		if err := base.WaitWithTimeout(ctx, n.scheduler, n.scheduler.NewSignal(), delay); err != nil {
			return err
		}
		if err := opened.Read(ctx, func(machine *protocol.Machine) { hasCulprit = isPinned && machine.HasCrashCulprit() }); err != nil {
			return err
		}
		n.setPinned(running, hasCulprit)
	}
	n.update(func() { running.failureCount = 0 })
	return opened.Apply(ctx, (*protocol.Machine).ResetCrashTakeovers)
}
