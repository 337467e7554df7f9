package node

import (
	"cmp"
	"fmt"
	"time"
)

// A release can vote although its Setup fails, and a rollout would then replace every node that can run an instance. So a process
// is not ready while it has started no instance, and one that prefers it runs elsewhere.

// firstStartTimeout bounds that wait for a node that is offered no instance, because it is slow or its leaders are congested.
// It covers the first two backoffs of a move to a node that keeps restarting (replication/successor.go).
const firstStartTimeout = 20 * time.Second

// firstStart is the state of that wait. Node.mutex guards it.
type firstStart struct {
	hasStartedAny bool
	// firstStartEnd is 0 until the node's replicas are current.
	firstStartEnd time.Duration
}

// explainFirstStart returns why the node has yet to show that it can run an instance, or "". failure is the cause, if it has tried.
func (n *Node) explainFirstStart() (reason string, failure error) {
	if n.isPinned() || n.replicas == nil || n.hasStartedInstance() {
		return "", nil
	}
	now, leaders := n.getTime(), *n.leaders.Load()
	isWaiting := !n.health.report.HasBeenReady && (n.health.firstStartEnd == 0 || now < n.health.firstStartEnd)
	for _, name := range n.listPlacedInstances() {
		known, isPreferred := n.getInstance(name), n.targets.orders[name][0] == n.options.Self.Name
		// If no placed node can run the instance, this one is no worse than the others, and a load balancer must keep them.
		switch runsElsewhere := leaders[name].isReady && n.chooseExtraNode(name) == ""; {
		case runsElsewhere && known.problem != nil && !known.wasFenced() && (isPreferred || now < known.backoffEnd):
			return fmt.Sprintf("it has started no instance, and has failed to start %s", name), known.problem
		case runsElsewhere && isPreferred && known.schemaVersion > n.options.SchemaVersion:
			return fmt.Sprintf("it has started no instance, and %s needs SchemaVersion %d", name, known.schemaVersion), nil
		case runsElsewhere && isPreferred && isWaiting, known.engine != nil && !n.health.report.HasBeenReady:
			reason = cmp.Or(reason, fmt.Sprintf("it has yet to start its first instance, %s", name))
		}
	}
	return reason, nil
}

func (n *Node) hasStartedInstance() bool {
	for _, known := range n.instances {
		if n.health.hasStartedAny = n.health.hasStartedAny || known.kernel != nil; n.health.hasStartedAny {
			break
		}
	}
	return n.health.hasStartedAny
}

// awaitFirstStart is explainFirstStart for a node whose replicas are current. It omits the cause, since /readyz needs no credentials.
func (n *Node) awaitFirstStart() string {
	n.health.firstStartEnd = cmp.Or(n.health.firstStartEnd, n.getTime()+firstStartTimeout)
	reason, _ := n.explainFirstStart()
	return reason
}

// describeFirstStart is explainFirstStart as a problem of the node.
func (n *Node) describeFirstStart() string {
	switch reason, failure := n.explainFirstStart(); {
	case reason == "":
		return ""
	case failure == nil:
		return fmt.Sprintf("The node is not ready: %s.", reason)
	default:
		return fmt.Sprintf("The node is not ready: %s: %v. Deploy its release to no other node.", reason, failure)
	}
}
