package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

func (n *Node) initWithoutLocks(ctx context.Context, _ InitOptions) (lock *directory.Lock, _ error) {
	if n.getService().DNS != "" {
		if err := n.RequestFormation(ctx, false); err != nil {
			return nil, err
		}
	}
	err := n.waitUntil(ctx, &n.waiters, func() bool {
		if n.isFormed() && n.record.Deployment != 0 {
			lock = n.options.GetDirectory().NewLock(n.options.Self.Service, n.getDiskID())
		}
		return lock != nil
	})
	return lock, err
}

// RequestFormation forms the instances of a service that has a DNS name, unless they exist, and waits for that. isForced declares that
// no silent peer knows an earlier database of the service. It applies to any service, and also waits until the instances are confirmed.
func (n *Node) RequestFormation(ctx context.Context, isForced bool) error {
	if n.getService().DNS == "" && !isForced {
		return base.Errorf(base.CodeInvalidArgument, `service %q has no "dns" name, so it needs no initialization`, n.options.Self.Service)
	}
	countRequest := func(delta int) {
		if n.initCount += delta; isForced {
			n.formation.forcedInitCount += delta
		}
	}
	n.update(func() { countRequest(1) })
	defer n.update(func() { countRequest(-1) })
	var refusal error
	var unconfirmed []string
	err := n.waitUntil(ctx, &n.waiters, func() bool {
		if witness := n.findWitness(); witness != "" && !n.isFormed() {
			refusal = base.Errorf(base.CodeFenced, "%s", n.explainWitness(witness))
			return true
		}
		if !isForced {
			return n.isFormed()
		}
		unconfirmed = n.listUnconfirmedInstances()
		return len(unconfirmed) == 0
	})
	switch {
	case err == nil:
		return refusal
	case len(unconfirmed) > 0:
		return fmt.Errorf("%w: no node has started %s on a confirmed database%s", err, formatNames(unconfirmed), n.describeProblem())
	}
	return fmt.Errorf("%w%s", err, n.describeProblem())
}

// isInitForced reports whether this process, or a connected one, waits in InitService with isForced. The declaration ends with that
// call, so it cannot apply to a later loss of the disks.
func (n *Node) isInitForced() bool {
	return n.formation.forcedInitCount > 0 || slices.ContainsFunc(n.members.conns, func(conn *reportConn) bool {
		// Without an instance count, a node speaks only for its own instance.
		return conn.report.ForcesInit && conn.report.Layout == n.layout && (conn.report.IsObserver || n.getService().Instances > 0)
	})
}

func (n *Node) declareFirstStarts() {
	for _, running := range n.listRunningInstances() {
		if running.engine.IsUnconfirmed() && n.isInitForced() {
			running.engine.DeclareFirstStart()
		}
	}
}

// findConfirmedInstances returns the instances that some node has just run on a confirmed database.
func (n *Node) findConfirmedInstances() map[string]bool {
	isConfirmed := map[string]bool{}
	for _, running := range n.listRunningInstances() {
		isVerified := running.isReady() || n.isPinned() && n.pinned.current.Load() == running.engine
		isConfirmed[running.name] = isVerified && !running.engine.IsUnconfirmed()
	}
	for _, m := range n.members.listMembers(responseTimeout) {
		for _, run := range m.report.Running {
			isConfirmed[run.Instance] = isConfirmed[run.Instance] || run.IsReady && !run.IsUnconfirmed
		}
	}
	return isConfirmed
}

// listUnconfirmedInstances returns the instances that a forced InitService of this process still waits for.
func (n *Node) listUnconfirmedInstances() []string {
	isConfirmed, names := n.findConfirmedInstances(), []string{n.options.Self.Name}
	if n.options.IsObserver || n.getService().Instances > 0 {
		names = slices.Clone(n.options.GetDirectory().ListServiceNames(n.options.Self.Service))
	}
	return slices.DeleteFunc(names, func(name string) bool { return isConfirmed[name] })
}

// InitService is Node.InitService for a process that is not a node of the service. It holds no files, and DNS does not
// list it, so the nodes only read its request.
func InitService(ctx context.Context, options Options, isForced bool) error {
	options.IsObserver = true
	n := newNode(options)
	err := n.start(false)
	if err == nil {
		err = n.RequestFormation(ctx, isForced)
	}
	return errors.Join(err, n.close())
}
