package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

// openTimeout is how long OpenKernel waits for the other replicas before it returns an engine that still waits. A program
// that starts its nodes one after the other would otherwise never start the second.
const openTimeout = 2 * time.Second

const (
	// reopenDelay separates two engines that fail within reopenWindow, of which at most maxCorruptEngines may find the database
	// corrupt. Each of those got it from another replica, so the damage is then in all of them.
	reopenDelay       = 200 * time.Millisecond
	reopenWindow      = time.Minute
	maxCorruptEngines = 3
)

// OpenKernel opens a fixed node, which stops with the result.
func OpenKernel(ctx context.Context, options Options) (*Kernel, error) {
	n := newNode(options)
	engineOptions, err := n.prepareFixedEngine(ctx)
	if err != nil {
		return nil, err
	}
	fixed := &fixedKernel{Kernel: &Kernel{Node: n, Self: options.Self, Path: options.Path, canReopen: true}, options: engineOptions}
	n.update(func() {
		n.getInstance(options.Self.Name).kernel = fixed.Kernel
		fixed.openEngine(0)
	})
	return fixed.Kernel, fixed.waitUntilOpen(ctx)
}

// fixedKernel opens the engines of a fixed node, one after the other. Node.mutex guards it.
type fixedKernel struct {
	*Kernel
	options engine.Options
	// lastFailureTime is when the latest engine stopped, and corruptCount counts the corrupt ones since a pause of reopenWindow.
	lastFailureTime time.Duration
	corruptCount    int
}

func (k *fixedKernel) openEngine(delay time.Duration) {
	n, options := k.Node, k.options
	options.Environment.Random, options.Predecessor = n.newRandom(), k.current.Load()
	options.NoteStop = k.handleStop
	if n.isReplicated() {
		options.AcquireLeadership = func(ctx context.Context) (*engine.Leadership, error) {
			if err := base.WaitWithTimeout(ctx, n.scheduler, n.scheduler.NewSignal(), delay); err != nil {
				return nil, err
			}
			return n.waitForLeadership(ctx, k.Self.Name)
		}
	} else {
		options.Network = soleNetwork{options.Network, n}
	}
	opened := engine.OpenInBackground(options)
	k.current.Store(opened)
	n.getInstance(k.Self.Name).engine = opened
}

func (k *fixedKernel) handleStop(cause error) {
	n, isFinal := k.Node, false
	n.update(func() {
		n.releaseInstance(n.getInstance(k.Self.Name), cause)
		now, delay := n.getTime(), reopenDelay
		if k.lastFailureTime == 0 || now-k.lastFailureTime > reopenWindow {
			k.corruptCount, delay = 0, 0
		}
		if k.lastFailureTime = now; base.GetCode(cause) == base.CodeCorrupt {
			k.corruptCount++
		}
		if isFinal = n.isLeaving || !n.isReplicated() || !isRepairable(cause) || k.corruptCount > maxCorruptEngines; isFinal {
			k.stopCause = cause
		} else {
			k.openEngine(delay)
		}
	})
	if !isFinal {
		return
	}
	if err := n.close(); err != nil {
		n.logger.Warn("closing the node failed", "error", err)
	}
}

// isRepairable reports whether an engine has stopped because of its own replica only.
func isRepairable(cause error) bool {
	return !base.IsPermanent(cause) &&
		slices.Contains([]base.Code{base.CodeMoved, base.CodeCorrupt, base.CodeStorageFailed, base.CodeDiskFull}, base.GetCode(cause))
}

func (k *fixedKernel) waitUntilOpen(ctx context.Context) error {
	n, first := k.Node, k.current.Load()
	for {
		waitCtx, cancel := base.WithTimeout(ctx, n.scheduler, openTimeout)
		err := k.run(waitCtx, func(*engine.Engine) error { return nil })
		hasTimedOut := waitCtx.Err() != nil && ctx.Err() == nil && k.Err() == nil
		cancel()
		switch {
		case err == nil:
			return nil
		case !hasTimedOut:
			n.update(func() { n.isLeaving = true })
			k.current.Load().Abandon(ctx)
			return err
		case first.IsWaitingForMajority() || k.current.Load() != first:
			n.logger.Warn("the kernel waits for the replicas of its instance" + n.describeProblem())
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
	if n.replicas == nil {
		engineOptions.Network = soleNetwork{engineOptions.Network, n}
	} else {
		engineOptions.AcquireLeadership = func(ctx context.Context) (*engine.Leadership, error) {
			return n.waitForLeadership(ctx, options.Self.Name)
		}
	}
	engineOptions.NoteStop = func(cause error) { n.update(func() { n.releaseInstance(n.getInstance(options.Self.Name), cause) }) }
	report, err := engine.Recover(ctx, engineOptions)
	return report, errors.Join(err, n.close())
}

// prepareFixedEngine starts the node, unless its engine does that, and returns the engine's options.
func (n *Node) prepareFixedEngine(ctx context.Context) (engine.Options, error) {
	options := n.buildEngineOptions(n.getInstance(n.options.Self.Name), 0)
	hasLog, err := n.hasLog()
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return options, errors.Join(err, n.close())
	}
	// A database that has never been replicated is recovered as the single copy that it is.
	if !hasLog && (n.getService().Replicas == 1 || n.isRecovering) {
		return options, nil
	}
	if err = n.lockFiles(); err == nil {
		err = n.start(true)
	}
	if err != nil {
		return options, errors.Join(err, n.close())
	}
	return options, nil
}

func (n *Node) waitForLeadership(ctx context.Context, name string) (leadership *engine.Leadership, err error) {
	waitErr := n.waitUntil(ctx, &n.waiters, func() bool {
		switch failure := n.statuses[name].Err; {
		case n.isConverting: // The log is not open yet.
		case n.conversionErr != nil:
			err = base.MarkPermanent(n.conversionErr)
		case failure != nil && base.GetCode(failure) != base.CodeDiskFull:
			err = base.MarkPermanent(failure) // No other replica can repair it.
		default:
			leadership = n.acquireLeadership(n.getInstance(name))
		}
		return err != nil || leadership != nil
	})
	return leadership, cmp.Or(waitErr, err)
}

// soleNetwork is the network of the single copy of a fixed node. The node listens only once the engine has locked
// its database.
type soleNetwork struct {
	base.Network
	node *Node
}

func (s soleNetwork) Listen(address string, handler base.NetworkHandler) error {
	if err := s.Network.Listen(address, handler); err != nil {
		return err
	}
	return s.node.start(false)
}
