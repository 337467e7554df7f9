package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// damageStopTimeout bounds the wait for an engine to stop after one of its reads has found damage.
const damageStopTimeout = 5 * time.Second

// Kernel is the application's access to an instance. Its methods are those of engine.Engine.
//
// An engine can stop for a reason which the other replicas can repair, such as a damaged page. An operation that fails for that
// reason has committed nothing. A fixed node replaces the engine, and repeats the operation on the next one. On a mobile node, the
// kernel is one engine, and the operation returns CodeMoved.
type Kernel struct {
	Node *Node
	Self directory.Instance
	Path string

	// current changes under Node.mutex, before its previous value is done.
	current   atomic.Pointer[engine.Engine]
	canReopen bool
	// canMove says that the node is mobile, and that the instance has other replicas.
	canMove bool
	// stopCause is set with canReopen, by the last engine. Node.mutex guards it.
	stopCause error
	queries   queryRegistry
}

// run runs operation on an engine that has finished opening.
func (k *Kernel) run(ctx context.Context, operation func(*engine.Engine) error) error {
	return k.retryOnNextEngine(ctx, func(current *engine.Engine) error {
		if err := current.WaitVerified(ctx); err != nil {
			return err
		}
		return operation(current)
	})
}

func (k *Kernel) retryOnNextEngine(ctx context.Context, operation func(*engine.Engine) error) error {
	for {
		current := k.current.Load()
		err := operation(current)
		switch {
		case err == nil || !k.isStoppedBy(ctx, current, err):
			return err
		case k.canMove && base.GetCode(err) == base.CodeStopped && base.GetCode(current.Err()) == base.CodeMoved:
			return current.Err() // The database was closed under a View.
		case k.canMove && base.GetCode(err) != base.CodeMoved && isRepairable(err):
			return base.Errorf(base.CodeMoved, "instance %s leaves node %s, whose replica has failed: %w", k.Self.Name, k.Node.options.Self.Name, err)
		case !k.canReopen || engine.IsInsideFunction(ctx) || current.WaitUntilStopped(ctx) != nil || k.current.Load() == current:
			return err
		}
	}
}

// isStoppedBy is engine.Engine.IsStoppedBy, except that it waits for the stop that follows damage to a replica. A read can
// return that damage before the writer has stopped. The wait is bounded, since a function can also return CodeCorrupt itself.
func (k *Kernel) isStoppedBy(ctx context.Context, current *engine.Engine, err error) bool {
	if base.GetCode(err) != base.CodeCorrupt || current.IsStoppedBy(err) {
		return current.IsStoppedBy(err)
	}
	k.Node.mutex.Lock()
	isReplicated := k.Node.isReplicated()
	k.Node.mutex.Unlock()
	if isReplicated {
		stopCtx, cancel := base.WithTimeout(ctx, k.Node.scheduler, damageStopTimeout)
		defer cancel()
		_ = current.WaitUntilStopped(stopCtx) // The result shows whether it has.
	}
	return current.IsStoppedBy(err)
}

// Register implements engine.Engine.Register.
func (k *Kernel) Register(name base.MethodName, policy protocol.Policy, function engine.Function, declarationErr error) {
	k.Node.mutex.Lock()
	defer k.Node.mutex.Unlock()
	k.current.Load().Register(name, policy, function, declarationErr)
}

// RegisterSchedule implements engine.Engine.RegisterSchedule.
func (k *Kernel) RegisterSchedule(schedule *protocol.Schedule, declarationErr error) {
	k.Node.mutex.Lock()
	defer k.Node.mutex.Unlock()
	k.current.Load().RegisterSchedule(schedule, declarationErr)
}

// Start implements engine.Engine.Start.
func (k *Kernel) Start(ctx context.Context) error {
	if err := k.startQueries(); err != nil {
		return err
	}
	return k.run(ctx, func(current *engine.Engine) error { return current.Start(ctx) })
}

// CheckOutsideTransaction implements engine.Engine.CheckOutsideTransaction.
func (k *Kernel) CheckOutsideTransaction(ctx context.Context) error {
	return k.current.Load().CheckOutsideTransaction(ctx)
}

// Shutdown implements engine.Engine.Shutdown.
func (k *Kernel) Shutdown(ctx context.Context) error {
	if err := k.current.Load().CheckOutsideTransaction(ctx); err != nil {
		return err
	}
	if k.canReopen {
		k.Node.update(func() { k.Node.isLeaving = true })
	}
	if err := k.current.Load().Shutdown(ctx); !k.canReopen || base.GetCode(err) != base.CodeMoved {
		return err
	}
	return nil
}

// Done implements engine.Engine.Done.
func (k *Kernel) Done() <-chan struct{} {
	if k.canReopen {
		return k.Node.done
	}
	return k.current.Load().Done()
}

// Err implements engine.Engine.Err.
func (k *Kernel) Err() error {
	if !k.canReopen {
		return k.current.Load().Err()
	}
	k.Node.mutex.Lock()
	defer k.Node.mutex.Unlock()
	return k.stopCause
}

// CheckHealth implements engine.Engine.CheckHealth.
func (k *Kernel) CheckHealth() error {
	current := k.current.Load()
	if err := current.CheckHealth(); !k.canReopen || !errors.Is(err, current.Err()) {
		return err
	}
	return k.Err()
}

// GetBuild implements engine.Engine.GetBuild.
func (k *Kernel) GetBuild() uint64 { return k.current.Load().GetBuild() }

// GetStats implements engine.Engine.GetStats, and adds those of the node.
func (k *Kernel) GetStats(ctx context.Context) (stats base.Stats, err error) {
	err = k.retryOnNextEngine(ctx, func(current *engine.Engine) (err error) {
		stats, err = k.Node.getEngineStats(ctx, current, k.Self.Name)
		return err
	})
	return stats, err
}

// Update implements engine.Engine.Update.
func (k *Kernel) Update(ctx context.Context, fn engine.TxFunc) error {
	return k.run(ctx, func(current *engine.Engine) error { return current.Update(ctx, fn) })
}

// Migrate implements engine.Engine.Migrate.
func (k *Kernel) Migrate(ctx context.Context, fn engine.TxFunc) error {
	return k.run(ctx, func(current *engine.Engine) error { return current.Migrate(ctx, fn) })
}

// View implements engine.Engine.View.
func (k *Kernel) View(ctx context.Context, fn engine.TxFunc) error {
	return k.run(ctx, func(current *engine.Engine) error { return current.View(ctx, fn) })
}

// Apply implements engine.Engine.Apply.
func (k *Kernel) Apply(ctx context.Context, change func(*protocol.Machine) error) error {
	return k.run(ctx, func(current *engine.Engine) error { return current.Apply(ctx, change) })
}

// WaitUntil implements engine.Engine.WaitUntil.
func (k *Kernel) WaitUntil(ctx context.Context, check func(*protocol.Machine) error) error {
	return k.run(ctx, func(current *engine.Engine) error { return current.WaitUntil(ctx, check) })
}

// WaitForCall implements engine.Engine.WaitForCall.
func (k *Kernel) WaitForCall(
	ctx context.Context, id base.CallID, payloads engine.Payloads, isSatisfied func(record.CallSummary) bool, read func(*engine.Call) error,
) error {
	return k.run(ctx, func(current *engine.Engine) error { return current.WaitForCall(ctx, id, payloads, isSatisfied, read) })
}

// WaitForChange implements engine.Engine.WaitForChange.
func (k *Kernel) WaitForChange(
	ctx context.Context, id base.CallID, payloads engine.Payloads, isSatisfied func(record.CallSummary) bool, read func(*engine.Call) error,
) error {
	return k.run(ctx, func(current *engine.Engine) error { return current.WaitForChange(ctx, id, payloads, isSatisfied, read) })
}

// WaitForOutcome implements engine.Engine.WaitForOutcome.
func (k *Kernel) WaitForOutcome(
	ctx context.Context, id base.CallID, payloads engine.Payloads, isSatisfied func(record.CallSummary) bool, read func(*engine.Call) error,
) error {
	return k.run(ctx, func(current *engine.Engine) error {
		return current.WaitForOutcome(ctx, id, payloads, isSatisfied, read)
	})
}
