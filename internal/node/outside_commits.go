package node

import (
	"context"
	"log/slog"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// TerminationGuard returns an error if the run of the call id may have committed an effect in an outside database.
type TerminationGuard func(ctx context.Context, tx *engine.Tx, id base.CallID) error

// SetTerminationGuard returns false if the kernel already has one.
func (k *Kernel) SetTerminationGuard(guard TerminationGuard) bool {
	return k.terminationGuard.CompareAndSwap(nil, &guard)
}

// TerminateRun applies protocol.Machine.TerminateRun, unless the TerminationGuard objects.
func (k *Kernel) TerminateRun(ctx context.Context, request *base.TerminateRequest) error {
	check := func(ctx context.Context, tx *engine.Tx) error {
		if guard := k.terminationGuard.Load(); guard != nil {
			return (*guard)(ctx, tx, request.CallID)
		}
		return nil
	}
	return k.run(ctx, func(current *engine.Engine) error {
		return current.ApplyIf(ctx, check, func(machine *protocol.Machine) error { return machine.TerminateRun(request) })
	})
}

// RegisterSendGate is Register for the only gate of the kernel.
func (k *Kernel) RegisterSendGate(gate protocol.SendGate) {
	k.addRegistration("Attach", engine.Registration{SendGate: gate})
}

// IsSetUp reports whether Start has been called, so that no registration follows.
func (k *Kernel) IsSetUp() bool { return k.isSetUp.Load() }

// IsScheduleOwner reports whether the instance is the one of its service that the lock selects, and that cannot be removed.
func (k *Kernel) IsScheduleOwner() bool {
	return k.Node.options.GetDirectory().GetScheduleOwner(k.Self.Service) == k.Self.Name
}

// GetLock returns the lock of the instance's service, or nil.
func (k *Kernel) GetLock() *directory.Lock { return k.Node.getLock() }

// GetLimits returns the node's limits, which must not be changed.
func (k *Kernel) GetLimits() *base.Limits { return &k.Node.options.Limits }

// GetLogger returns the node's logger with the name of the instance.
func (k *Kernel) GetLogger() *slog.Logger { return k.Node.logger.With("instance", k.Self.Name) }

// GetScheduler returns the scheduler of the kernel's tasks.
func (k *Kernel) GetScheduler() base.Scheduler { return k.Node.scheduler }
