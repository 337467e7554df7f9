package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/node/forwarding"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

const (
	// handOverTimeout bounds how long a node that leaves keeps running instances for which no other node is ready.
	handOverTimeout = 3 * time.Second
	// transferTimeout bounds its wait for others to lead the groups whose engines it has stopped.
	transferTimeout = time.Second
	// readerTimeout bounds its wait for the readers of a single copy. One that lasts longer leaves the file as a crash does.
	readerTimeout = 10 * time.Second
)

var errClosed = forwarding.ErrClosed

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

// Shutdown hands the node's instances over, and its replicas too unless it is expected back, and then closes it.
// The end of ctx cuts every wait short. It returns CodeReplicasNeeded if an instance still depends on the node's disk.
func (n *Node) Shutdown(ctx context.Context) error { return n.shutDown(ctx, false) }

// ShutdownForRestart is Shutdown for a node that returns with its disk, wherever it is found.
func (n *Node) ShutdownForRestart(ctx context.Context) error { return n.shutDown(ctx, true) }

func (n *Node) shutDown(ctx context.Context, isRestarting bool) error {
	n.update(func() {
		n.shutdownCount, n.isLeaving, n.isDeparting, n.isRestarting = n.shutdownCount+1, true, true, isRestarting
		n.departureTime = n.getTime()
		if !n.isClosing {
			n.reconcile() // The waits below need the node's new entry, and the placement that follows from it.
		}
	})
	defer n.update(func() { n.shutdownCount-- })
	wasNeeded := n.waitForReplicas(ctx, true)
	isAlone := func() bool { return n.replicas == nil || n.isPinned() || len(n.members.listAvailable()) == 0 }
	n.waitForHandOvers(ctx, isAlone)
	if err := n.stopEngines(ctx); err != nil {
		return err
	}
	n.waitAtMost(ctx, transferTimeout, func() bool {
		return isAlone() || !slices.ContainsFunc(n.replicas.ListStatuses(), func(s replication.Status) bool { return s.IsLeader && s.HasQuorum })
	})
	n.waitAtMost(ctx, readerTimeout, func() bool {
		return n.replicas == nil || !slices.ContainsFunc(n.replicas.ListStatuses(), func(s replication.Status) bool {
			return s.IsLeader && len(s.Members) == 1 && s.HasData && !s.IsUsable && !s.HasLocalFault
		})
	})
	// If this node does not return, an unresponsive voter that does is the instance's only way to a majority.
	var mustReturn bool
	n.update(func() {
		mustReturn = !n.isClosing && (!n.isLeavingForGood() || ctx.Err() == nil && n.hasNeededReplica())
	})
	if replicas := n.getReplicas(); replicas != nil && mustReturn {
		replicas.PrepareShutdown(ctx)
	}
	if !wasNeeded { // A node that was unresponsive can have returned without its vote since.
		n.waitForReplicas(ctx, false)
	}
	var neededErr error
	n.update(func() {
		if !n.isClosing {
			n.neededErr = n.checkReplicasAreDispensable()
		}
		neededErr = n.neededErr
	})
	return cmp.Or(n.close(), neededErr)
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

// abortEngines stops the node's engines without a final commit.
func (n *Node) abortEngines(cause error) {
	for _, running := range n.listRunningInstances() {
		running.abort(cause)
	}
}

// closeIfStopped closes a pinned node whose kernel has stopped for good, and any node whose engines have outlasted its Shutdown.
func (n *Node) closeIfStopped() {
	if n.stopCause == nil && !n.isDeparting || n.shutdownCount > 0 || n.isClosing || len(n.listRunningInstances()) > 0 {
		return
	}
	if n.isClosing = true; n.isDeparting {
		n.neededErr = n.checkReplicasAreDispensable() // A repeated Shutdown returns it.
	}
	n.scheduler.Go(func() {
		if err := n.releaseResources(); err != nil {
			n.logger.Warn("closing the node failed", "error", err)
		}
	})
}

// close returns once the node has closed. Every engine has stopped.
func (n *Node) close() error {
	var wasClosing bool
	n.update(func() { wasClosing, n.isClosing = n.isClosing, true })
	if wasClosing {
		return n.waitUntil(context.Background(), &n.waiters, func() bool { return n.isClosed })
	}
	return n.releaseResources()
}

func (n *Node) releaseResources() error {
	n.update(func() {
		n.isLeaving = true
		n.endLifetime()
	})
	_ = n.waitUntil(context.Background(), &n.fileTaskWaiters, func() bool { // The context cannot end.
		return !n.record.isSaving && !n.locks.isSaving && !n.formation.files.hasTask && len(n.downloads.byInstance) == 0
	})
	if n.archiver != nil {
		n.archiver.Close()
	}
	n.unsubscribe()
	err := errors.Join(n.members.network.Close(), n.Forwarder.CloseNetworks())
	if n.replicas != nil {
		err = errors.Join(err, n.replicas.Close())
	}
	err = errors.Join(err, n.mux.Close())
	if n.lock != nil {
		err = errors.Join(err, n.lock.Close())
	}
	n.releaseTimers()
	n.update(func() {
		n.isClosed, n.closeErr, n.stopCause = true, err, cmp.Or(n.stopCause, error(errClosed))
		close(n.done)
		notifyAll(&n.waiters)
		notifyAll(&n.engineWaiters)
		n.Forwarder.NoteClose()
	})
	return err
}
