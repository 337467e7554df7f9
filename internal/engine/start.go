package engine

import (
	"context"
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// Registration is a function of a method, a schedule or a send gate.
type Registration struct {
	Name     base.MethodName
	Policy   protocol.Policy
	Function Function
	// Schedule is set instead of the fields above for a schedule.
	Schedule *protocol.Schedule
	// SendGate is set instead of any field above.
	SendGate protocol.SendGate
	// Err is the error of the declaration, which Start reports.
	Err error
}

// Start applies registrations and starts the machine. It is called at most once.
func (e *Engine) Start(ctx context.Context, registrations []Registration) error {
	if !e.isReplicated() { // Otherwise the wait for other nodes has no bound.
		ctx = context.WithoutCancel(ctx)
	}
	if err := e.read(ctx, func() error { return e.applyRegistrations(registrations) }); err != nil {
		return err
	}
	return e.Apply(ctx, func(machine *protocol.Machine) error {
		machine.RaiseSchemaVersion(e.options.SchemaVersion)
		machine.Start()
		return nil
	})
}

func (e *Engine) applyRegistrations(registrations []Registration) error {
	var errs []error
	for _, r := range registrations {
		switch {
		case r.Err != nil:
		case r.SendGate != nil:
			e.machine.SetSendGate(r.SendGate)
		case r.Schedule != nil:
			r.Err = e.machine.RegisterSchedule(r.Schedule)
		default:
			r.Err = e.machine.Register(r.Name, r.Policy, r.Function)
		}
		errs = append(errs, r.Err)
	}
	return errors.Join(errs...)
}
