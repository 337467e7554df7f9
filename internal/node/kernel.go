package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/node/forwarding"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// damageStopTimeout bounds the wait for an engine to stop after one of its reads has found damage.
const damageStopTimeout = 5 * time.Second

// Kernel is the application's access to an instance. Its methods are those of engine.Engine.
//
// An engine can stop for a reason which the other replicas can repair, such as a damaged page. An operation that fails for that
// reason has committed nothing. The kernel of a pinned node repeats the operation on the next engine. Any other kernel has
// one engine, and the operation returns CodeMoved.
type Kernel struct {
	Node *Node
	Self directory.Instance
	Path string

	// current is the latest engine that has left base.ModeVerifying. It is nil while a pinned node waits for its first one,
	// and changes under Node.mutex.
	current atomic.Pointer[engine.Engine]
	// canMove says that the node is not pinned, and that the instance has other replicas.
	canMove bool
	// migrationCount counts the calls of Migrate that have not returned.
	migrationCount atomic.Int32
	// isSetUp is set once Start has been called.
	isSetUp atomic.Bool
	// activeEngine is the latest engine that was seen in base.ModeActive.
	activeEngine atomic.Pointer[engine.Engine]
	queries      forwarding.QueryRegistry
	// terminationGuard is nil unless package callkernelpg is attached.
	terminationGuard atomic.Pointer[TerminationGuard]

	// Node.mutex guards the remaining fields.
	registrations []engine.Registration
	// startedEngine is the latest engine that has been given registrations. It is nil until Start.
	startedEngine *engine.Engine
}

func (k *Kernel) isPinned() bool { return k == k.Node.pinned }

// attachEngine makes opened the engine of a pinned kernel. After Start, it starts opened first: an operation could otherwise
// finish a call whose hook is not registered yet.
func (k *Kernel) attachEngine(ctx context.Context, opened *engine.Engine) error {
	n, wasStarted := k.Node, false
	attach := func() {
		k.current.Store(opened)
		notifyAll(&n.engineWaiters)
	}
	n.update(func() {
		if wasStarted = k.startedEngine != nil; wasStarted {
			k.startedEngine = opened
		} else {
			attach()
		}
	})
	if !wasStarted {
		return nil
	}
	if err := k.startEngine(ctx, opened); err != nil {
		return err
	}
	n.update(attach)
	return nil
}

// waitForEngine returns the successor of previous, or the cause of the kernel's final stop once the node has closed.
func (k *Kernel) waitForEngine(ctx context.Context, previous *engine.Engine) (*engine.Engine, error) {
	if err := k.Node.waitUntil(ctx, &k.Node.engineWaiters, func() bool { return k.current.Load() != previous }); err != nil {
		return nil, cmp.Or(k.Err(), err)
	}
	return k.current.Load(), nil
}

// run runs operation on the current engine, and on a pinned node again whenever that stops for a repairable cause.
func (k *Kernel) run(ctx context.Context, operation func(*engine.Engine) error) (err error) {
	current := k.current.Load()
	if current == nil {
		if current, err = k.waitForEngine(ctx, nil); err != nil {
			return err
		}
	}
	for {
		if err = operation(current); err == nil || !k.IsStoppedBy(ctx, current, err) {
			return err
		}
		if !k.isPinned() {
			return k.convertStopError(current, err)
		}
		if engine.IsInsideFunction(ctx) || current.WaitUntilStopped(ctx) != nil {
			return err
		}
		next, waitErr := k.waitForEngine(ctx, current)
		switch {
		case waitErr == nil:
			current = next
		case base.GetCode(err) == base.CodeMoved, isRepairable(err) && !errors.Is(err, waitErr):
			return waitErr // CodeMoved can wrap the failure that has stopped the node, but a pinned kernel has no other node.
		default:
			return err
		}
	}
}

// runConfirmed is run for an operation whose result reaches a client. It waits while the database may have been rolled back.
// Options.Setup does not wait, because no client has its kernel yet, and it runs again on that other database.
func (k *Kernel) runConfirmed(ctx context.Context, operation func(*engine.Engine) error) error {
	return k.run(ctx, func(current *engine.Engine) error {
		if k.isSetUp.Load() || k.isPinned() {
			if err := current.WaitConfirmed(ctx); err != nil {
				return err
			}
		}
		return operation(current)
	})
}

// convertStopError gives CodeMoved to the error of an operation that another node can repeat.
func (k *Kernel) convertStopError(stopped *engine.Engine, err error) error {
	switch {
	case k.canMove && base.GetCode(err) == base.CodeStopped && base.GetCode(stopped.Err()) == base.CodeMoved:
		return stopped.Err() // The database was closed under a View.
	case k.canMove && base.GetCode(err) != base.CodeMoved && isRepairable(err):
		return base.Errorf(base.CodeMoved, "instance %s leaves node %s, whose replica has failed: %w", k.Self.Name, k.Node.options.Self.Name, err)
	}
	return err
}

// IsStoppedBy is engine.Engine.IsStoppedBy, except that it waits for the stop that follows damage to a replica. A read can
// return that damage before the writer has stopped. The wait is bounded, since a function can also return CodeCorrupt itself.
func (k *Kernel) IsStoppedBy(ctx context.Context, current *engine.Engine, err error) bool {
	if base.GetCode(err) != base.CodeCorrupt || base.IsApplicationError(err) || current.IsStoppedBy(err) {
		return current.IsStoppedBy(err)
	}
	stopCtx, cancel := base.WithTimeout(ctx, k.Node.scheduler, damageStopTimeout)
	defer cancel()
	_ = current.WaitUntilStopped(stopCtx) // The result shows whether it has.
	return current.IsStoppedBy(err)
}

// Register adds function to the method name at Start, which also reports declarationErr.
func (k *Kernel) Register(name base.MethodName, policy protocol.Policy, function engine.Function, declarationErr error) {
	k.addRegistration(fmt.Sprintf("%s of %s", function.Kind(), name),
		engine.Registration{Name: name, Policy: policy, Function: function, Err: declarationErr})
}

// RegisterSchedule is Register for a schedule.
func (k *Kernel) RegisterSchedule(schedule *protocol.Schedule, declarationErr error) {
	k.addRegistration("DeclareSchedule of "+schedule.Name, engine.Registration{Schedule: schedule, Err: declarationErr})
}

func (k *Kernel) addRegistration(description string, added engine.Registration) {
	k.Node.mutex.Lock()
	defer k.Node.mutex.Unlock()
	if k.startedEngine != nil {
		panic("callkernel: " + description + " after Start")
	}
	k.registrations = append(k.registrations, added)
}

// Start starts the current engine, and on a pinned node every later one.
func (k *Kernel) Start(ctx context.Context) error {
	if err := cmp.Or(k.checkResultHooks(), k.queries.Start(), ctx.Err()); err != nil {
		return err
	}
	k.isSetUp.Store(true)
	isRepeated := false
	return k.run(ctx, func(current *engine.Engine) error {
		k.Node.mutex.Lock()
		previous := k.startedEngine
		isCalledTwice, isStarted := previous != nil && !isRepeated, isRepeated && previous == current
		if isRepeated = true; !isCalledTwice {
			k.startedEngine = current
		}
		k.Node.mutex.Unlock()
		switch {
		case isCalledTwice:
			return base.Errorf(base.CodeInvalidArgument, "Start was called twice")
		case isStarted: // attachEngine has done it.
			return nil
		}
		err := k.startEngine(ctx, current)
		if base.GetCode(err) == base.CodeCommitUnknown && current.WaitUntilStopped(ctx) == nil {
			return current.Err() // The next engine starts again, whether or not this start was committed.
		}
		return err
	})
}

func (k *Kernel) startEngine(ctx context.Context, opened *engine.Engine) error {
	err := opened.Start(ctx, k.registrations) // They no longer change.
	if err == nil && k.isPinned() {
		k.Node.markStarted(k, opened, nil)
	}
	return err
}

// CheckOutsideTransaction implements engine.Engine.CheckOutsideTransaction.
func (k *Kernel) CheckOutsideTransaction(ctx context.Context) error {
	if current := k.current.Load(); current != nil {
		return current.CheckOutsideTransaction(ctx)
	}
	return nil
}

// Shutdown implements engine.Engine.Shutdown. A pinned kernel shuts its node down.
func (k *Kernel) Shutdown(ctx context.Context) error {
	if err := k.CheckOutsideTransaction(ctx); err != nil {
		return err
	}
	if !k.isPinned() {
		return k.current.Load().Shutdown(ctx)
	}
	err := k.Node.Shutdown(ctx)
	if cause := k.Err(); cause != nil && base.GetCode(cause) != base.CodeStopped && base.GetCode(cause) != base.CodeMoved {
		return cause
	}
	return err
}

// Done implements engine.Engine.Done.
func (k *Kernel) Done() <-chan struct{} {
	if k.isPinned() {
		return k.Node.done
	}
	return k.current.Load().Done()
}

// Err implements engine.Engine.Err.
func (k *Kernel) Err() error {
	if !k.isPinned() {
		return k.current.Load().Err()
	}
	k.Node.mutex.Lock()
	defer k.Node.mutex.Unlock()
	return k.Node.stopCause
}

// CheckHealth implements engine.Engine.CheckHealth.
func (k *Kernel) CheckHealth() error {
	if current := k.current.Load(); current != nil {
		if err := current.CheckHealth(); err != nil && !errors.Is(err, current.Err()) {
			return err
		}
	}
	return k.Err()
}

// IsUnconfirmed implements engine.Engine.IsUnconfirmed.
func (k *Kernel) IsUnconfirmed() bool {
	current := k.current.Load()
	return current != nil && current.IsUnconfirmed()
}

// GetBuild returns engine.GetBuild for the node's environment.
func (k *Kernel) GetBuild() uint64 { return engine.GetBuild(&k.Node.options.Environment) }

// GetStats implements engine.Engine.GetStats, and adds those of the node. While the kernel waits for an engine or for a
// majority, the result has only the node's part.
func (k *Kernel) GetStats(ctx context.Context) (stats base.Stats, err error) {
	current, isWaiting := k.current.Load(), true
	if current != nil {
		stats, isWaiting, err = k.Node.getEngineStats(ctx, current)
	}
	if current == nil || err != nil && current.IsStoppedBy(err) {
		if !k.isPinned() {
			return stats, k.convertStopError(current, err)
		}
		err = k.Err()
		isWaiting = err == nil
	}
	if isWaiting {
		stats = base.Stats{Instance: k.Self.Name, Service: k.Self.Service, Path: k.Path, Mode: base.ModeWaiting}
	}
	stats.Node = k.Node.GetStats()
	return stats, err
}

// UpdateFrom implements engine.Engine.UpdateFrom.
func (k *Kernel) UpdateFrom(ctx context.Context, source engine.Source, fn engine.TxFunc) error {
	if k.isPinned() && !k.isSetUp.Load() {
		return k.run(ctx, func(current *engine.Engine) error { return current.UpdateBeforeStart(ctx, source, fn) })
	}
	return k.runConfirmed(ctx, func(current *engine.Engine) error { return current.UpdateFrom(ctx, source, fn) })
}

// Migrate implements engine.Engine.Migrate.
func (k *Kernel) Migrate(ctx context.Context, fn engine.TxFunc) error {
	k.migrationCount.Add(1)
	defer k.migrationCount.Add(-1)
	return k.run(ctx, func(current *engine.Engine) error { return current.Migrate(ctx, fn) })
}

// View implements engine.Engine.View.
func (k *Kernel) View(ctx context.Context, fn engine.TxFunc) error {
	return k.runConfirmed(ctx, func(current *engine.Engine) error { return current.View(ctx, fn) })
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
	ctx context.Context, id base.CallID, payloads engine.Payloads, condition record.WaitCondition, read func(*engine.Call) error,
) error {
	return k.runConfirmed(ctx, func(current *engine.Engine) error { return current.WaitForCall(ctx, id, payloads, condition, read) })
}

// WaitForChange implements engine.Engine.WaitForChange.
func (k *Kernel) WaitForChange(
	ctx context.Context, id base.CallID, payloads engine.Payloads, condition record.WaitCondition, read func(*engine.Call) error,
) error {
	return k.runConfirmed(ctx, func(current *engine.Engine) error { return current.WaitForChange(ctx, id, payloads, condition, read) })
}

// WaitForOutcome implements engine.Engine.WaitForOutcome.
func (k *Kernel) WaitForOutcome(
	ctx context.Context, id base.CallID, payloads engine.Payloads, condition record.WaitCondition, read func(*engine.Call) error,
) error {
	return k.runConfirmed(ctx, func(current *engine.Engine) error {
		return current.WaitForOutcome(ctx, id, payloads, condition, read)
	})
}
