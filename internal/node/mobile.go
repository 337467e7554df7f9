package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

const (
	// handOverTimeout bounds how long a node that leaves keeps running instances for which no other node is ready.
	handOverTimeout = 3 * time.Second
	// transferTimeout bounds its wait for others to lead the groups whose engines it has stopped.
	transferTimeout = time.Second
	// evacuationTimeout bounds its wait for other nodes to copy its replicas.
	evacuationTimeout = 5 * time.Minute

	// A node is isolated after isolatedTicks without a frame of another service, while another node has had one
	// within reachableTicks. The gap keeps the end of all callers from looking like the isolation of one node.
	reachableTicks = 2
	isolatedTicks  = 5
)

// Open opens a mobile node. It does not wait for other nodes.
func Open(ctx context.Context, options Options) (*Node, error) {
	n := newNode(options)
	service := n.getService()
	hasLog, err := n.hasLog()
	if err = cmp.Or(ctx.Err(), err); err == nil {
		err = n.lockFiles()
	}
	if err == nil {
		n.members.loadOwnAddress()
		err = n.findRestoredInstances()
	}
	if err == nil {
		err = n.start(hasLog || service.Replicas > 1 || service.Instances > 0)
	}
	if err != nil {
		return nil, errors.Join(err, n.close())
	}
	return n, nil
}

// Done returns a channel that is closed once the node has closed.
func (n *Node) Done() <-chan struct{} { return n.done }

// Err returns nil until the node has closed.
func (n *Node) Err() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.isClosed {
		return nil
	}
	return cmp.Or(n.closeErr, error(errClosed))
}

// ListHandles returns the results of Options.Setup for the started instances, sorted by name.
func (n *Node) ListHandles() []any {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.listHandles()
}

func (n *Node) listHandles() (handles []any) {
	for _, running := range n.listRunningInstances() {
		if running.isReady() {
			handles = append(handles, running.handle)
		}
	}
	return handles
}

func (n *Node) listRunningInstances() (running []*instance) {
	for _, name := range slices.Sorted(maps.Keys(n.instances)) {
		if n.instances[name].engine != nil {
			running = append(running, n.instances[name])
		}
	}
	return running
}

// GetHandle waits until the node runs an instance, and returns a random element of ListHandles.
func (n *Node) GetHandle(ctx context.Context) (handle any, err error) {
	err = n.waitUntil(ctx, &n.routeWaiters, func() bool {
		if handles := n.listHandles(); len(handles) > 0 {
			handle = handles[n.random.IntN(len(handles))]
		}
		return handle != nil
	})
	if err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("%w: node %s runs no instance%s", err, n.options.Self.Name, n.describeProblem())
	}
	return handle, err
}

// checkContact runs on each tick.
func (n *Node) checkContact() {
	if n.replicas == nil || n.mux.TakeContact() {
		n.silentTicks, n.hadContact = 0, true
		return
	}
	n.silentTicks++
	isRecent := n.silentTicks <= 2*isolatedTicks
	n.mux.ProbeOtherServices(n.silentTicks >= reachableTicks && (isRecent || n.silentTicks%isolatedTicks == 0))
}

// isIsolated reports whether other services reach another node of this one, but not this node.
func (n *Node) isIsolated() bool {
	return n.silentTicks >= isolatedTicks*max(n.timeoutFactor, 1) &&
		slices.ContainsFunc(n.members.listAvailable(), func(m *member) bool { return m.report.IsReachable })
}

func (n *Node) scaleTimeout(timeout time.Duration) time.Duration {
	return timeout * time.Duration(max(n.timeoutFactor, 1))
}

// Shutdown hands the node's instances over, and its replicas too unless it is expected back, and then closes it.
// The end of ctx cuts every wait short.
func (n *Node) Shutdown(ctx context.Context) error {
	var wasShuttingDown bool
	n.update(func() { wasShuttingDown, n.isShuttingDown, n.isLeaving = n.isShuttingDown, true, true })
	if wasShuttingDown {
		return n.waitUntil(ctx, &n.waiters, func() bool { return n.isClosed })
	}
	isAlone := func() bool { return n.replicas == nil || len(n.members.listAvailable()) == 0 }
	n.waitAtMost(ctx, handOverTimeout, func() bool { return len(n.listRunningInstances()) == 0 || isAlone() })
	n.waitAtMost(ctx, evacuationTimeout, func() bool { return !n.canEvacuate() || !n.holdsReplicas() })
	if err := n.stopEngines(ctx); err != nil {
		n.update(func() { n.isShuttingDown = false })
		return err
	}
	n.waitAtMost(ctx, transferTimeout, func() bool {
		return isAlone() || !slices.ContainsFunc(n.replicas.ListStatuses(), func(s replication.Status) bool { return s.IsLeader && s.HasQuorum })
	})
	return n.close()
}

func (n *Node) waitAtMost(ctx context.Context, timeout time.Duration, isSatisfied func() bool) {
	ctx, cancel := base.WithTimeout(ctx, n.scheduler, timeout)
	defer cancel()
	_ = n.waitUntil(ctx, &n.waiters, isSatisfied) // The shutdown continues either way.
}

// stopEngines shuts down the instances that no other node has taken, concurrently. It fails if a transaction function
// blocks one of them, which keeps its database open.
func (n *Node) stopEngines(ctx context.Context) (err error) {
	var engines []*engine.Engine
	n.update(func() {
		for _, running := range n.listRunningInstances() {
			engines = append(engines, running.engine)
		}
	})
	remainingCount := len(engines)
	for _, running := range engines {
		n.scheduler.Go(func() {
			cause := running.Shutdown(ctx)
			n.update(func() {
				if remainingCount--; running.Err() == nil { // An engine that has stopped has logged its failure.
					err = cause
				}
			})
		})
	}
	_ = n.waitUntil(context.WithoutCancel(ctx), &n.waiters, func() bool { return remainingCount == 0 }) // The context cannot end.
	return err
}

// canEvacuate reports whether a node that leaves has its replicas copied first. A listed node returns under its name,
// so it keeps them, unless its instances would have to wait for it.
func (n *Node) canEvacuate() bool {
	service := n.getService()
	return isEvacuated(service) && len(n.members.listCandidates(service)) >= service.Replicas
}

func (n *Node) holdsReplicas() bool {
	for _, status := range n.statuses {
		// A group without a leader changes no member, and needs this replica to get one.
		if status.HasData && status.Leader != "" {
			return true
		}
	}
	return false
}

// RecoverInstance runs engine.Recover on an instance that this node leads and does not run.
func (n *Node) RecoverInstance(ctx context.Context, name string, recovery base.RecoverOptions) (base.RecoveryReport, error) {
	var recovered *instance
	n.update(func() {
		if known := n.instances[name]; known != nil && !known.isRecovering && !known.isReady() && (n.replicas == nil || n.statuses[name].IsLeader) {
			recovered, known.isRecovering = known, true
		}
	})
	if recovered == nil {
		return base.RecoveryReport{}, base.Errorf(base.CodeInvalidArgument,
			"node %s cannot recover instance %q: it must lead the instance, which must not be running", n.options.Self.Name, name)
	}
	defer n.update(func() { recovered.isRecovering, recovered.backoffEnd = false, 0 })
	var options engine.Options
	var isReplicated bool
	if err := n.waitUntil(ctx, &n.waiters, func() bool {
		if recovered.engine != nil { // It is quarantined, or about to find its fence.
			recovered.engine.Abort(base.Errorf(base.CodeMoved, "instance %s is being recovered", name))
			return false
		}
		options, isReplicated = n.buildEngineOptions(recovered, 0), n.isReplicated()
		return true
	}); err != nil {
		return base.RecoveryReport{}, err
	}
	options.Recovery, options.NoteStop = &recovery, func(cause error) { n.update(func() { n.releaseInstance(recovered, cause) }) }
	if isReplicated {
		options.AcquireLeadership = func(ctx context.Context) (*engine.Leadership, error) { return n.waitForLeadership(ctx, name) }
	}
	return engine.Recover(ctx, options)
}
