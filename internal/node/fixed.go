package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

// openTimeout is how long OpenKernel waits for the other replicas before it returns an engine that still waits. A program
// that starts its nodes one after the other would otherwise never start the second.
const openTimeout = 2 * time.Second

// OpenKernel opens a fixed node, and the engine with which it stops.
func OpenKernel(ctx context.Context, options Options) (*Node, *engine.Engine, error) {
	n := newNode(options)
	engineOptions, err := n.prepareFixedEngine(ctx)
	if err != nil {
		return nil, nil, err
	}
	var opened *engine.Engine
	n.update(func() {
		opened = engine.OpenInBackground(engineOptions)
		n.getInstance(options.Self.Name).engine = opened
		if n.replicas == nil {
			n.unsubscribe = options.Subscribe(opened.Wake)
		}
	})
	return n, opened, n.waitForOwnInstance(ctx, opened)
}

func (n *Node) waitForOwnInstance(ctx context.Context, opened *engine.Engine) error {
	for {
		waitCtx, cancel := base.WithTimeout(ctx, n.scheduler, openTimeout)
		err := opened.WaitVerified(waitCtx)
		hasTimedOut := waitCtx.Err() != nil && ctx.Err() == nil && opened.Err() == nil
		cancel()
		switch {
		case err == nil:
			return nil
		case !hasTimedOut:
			opened.Abandon(ctx)
			return err
		case opened.IsWaitingForMajority():
			status, _ := n.replicas.GetStatus(n.options.Self.Name)
			n.logger.Warn("the kernel waits for the other replicas of its instance", "problem", status.Problem)
			return nil
		}
	}
}

// Recover runs engine.Recover on the instance of the node's name. If that is replicated and has no majority, it
// continues from this node's replica.
func Recover(ctx context.Context, options Options, recovery base.RecoverOptions) (base.RecoveryReport, error) {
	n := newNode(options)
	n.isRecovering = true
	engineOptions, err := n.prepareFixedEngine(ctx)
	if err != nil {
		return base.RecoveryReport{}, err
	}
	if n.replicas != nil {
		if err := n.requireLeader(ctx, options.Self.Name, recovery.Timeout); err != nil {
			return base.RecoveryReport{}, errors.Join(err, n.close())
		}
	}
	engineOptions.Recovery = &recovery
	return engine.Recover(ctx, engineOptions)
}

// prepareFixedEngine returns the options of an engine that closes the node when it stops.
func (n *Node) prepareFixedEngine(ctx context.Context) (engine.Options, error) {
	own := n.getInstance(n.options.Self.Name)
	options := n.buildEngineOptions(own, 0)
	hasLog, err := n.hasLog()
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return options, errors.Join(err, n.close())
	}
	// A database that has never been replicated is recovered as the single copy that it is.
	if !hasLog && (n.getService().Replicas == 1 || n.isRecovering) {
		options.Network = soleNetwork{options.Network, n}
		return options, nil
	}
	if err := n.prepareReplicatedStart(); err != nil {
		return options, errors.Join(err, n.close())
	}
	options.AcquireLeadership = func(ctx context.Context) (*engine.Leadership, error) { return n.waitForLeadership(ctx, own) }
	options.NoteStop = func(cause error) {
		n.update(func() { n.releaseInstance(own, cause) })
		if err := n.close(); err != nil {
			n.logger.Warn("closing the node failed", "error", err)
		}
	}
	return options, nil
}

func (n *Node) prepareReplicatedStart() (err error) {
	if err := n.lockFiles(); err != nil {
		return err
	}
	return n.start(true)
}

func (n *Node) waitForLeadership(ctx context.Context, own *instance) (leadership *engine.Leadership, err error) {
	waitErr := n.waitUntil(ctx, &n.waiters, func() bool {
		if err = n.statuses[own.name].Err; err == nil {
			leadership = n.acquireLeadership(own)
		}
		return err != nil || leadership != nil
	})
	return leadership, cmp.Or(waitErr, err)
}

// soleNetwork is the network of a node that consists of one engine. The node listens only once the engine has locked
// its database, and closes before the engine reports that it has stopped.
type soleNetwork struct {
	base.Network
	node *Node
}

func (s soleNetwork) Listen(address string, handler base.NetworkHandler) error {
	if err := s.Network.Listen(address, handler); err != nil {
		return err
	}
	return s.node.listen()
}

func (s soleNetwork) Close() error { return errors.Join(s.Network.Close(), s.node.close()) }
