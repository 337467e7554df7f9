package engine

import (
	"context"
	"errors"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/replay"
)

type registration struct {
	name     base.MethodName
	policy   protocol.Policy
	function Function
	// schedule is set instead of the fields above for a schedule.
	schedule *protocol.Schedule
	err      error
}

// Register adds function to the method name at Start, which also reports declarationErr.
func (e *Engine) Register(name base.MethodName, policy protocol.Policy, function Function, declarationErr error) {
	e.addRegistration(fmt.Sprintf("%s of %s", function.Kind(), name), registration{name: name, policy: policy, function: function, err: declarationErr})
}

// RegisterSchedule is Register for a schedule.
func (e *Engine) RegisterSchedule(schedule *protocol.Schedule, declarationErr error) {
	e.addRegistration("DeclareSchedule of "+schedule.Name, registration{schedule: schedule, err: declarationErr})
}

func (e *Engine) addRegistration(description string, added registration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.startCalled {
		panic("callkernel: " + description + " after Start")
	}
	e.registrations = append(e.registrations, added)
}

// Start applies the registrations and starts the machine.
func (e *Engine) Start(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	e.mutex.Lock()
	wasCalled, isStartInherited := e.startCalled, e.isStartInherited
	e.startCalled, e.isStartInherited = true, false
	e.mutex.Unlock()
	switch {
	case isStartInherited: // The caller repeats the Start that the predecessor could not finish.
		return nil
	case wasCalled:
		return base.Errorf(base.CodeInvalidArgument, "Start was called twice")
	}
	return e.startMachine(ctx)
}

// inheritRegistrations continues the application's use of predecessor, which has stopped.
func (e *Engine) inheritRegistrations(predecessor *Engine) {
	predecessor.mutex.Lock()
	defer predecessor.mutex.Unlock()
	e.registrations, e.startCalled, e.isStartInherited = predecessor.registrations, predecessor.startCalled, predecessor.startCalled
	e.mustResumeStart = e.startCalled
}

// resumeStart precedes the first step that accepts the application's operations. One of those could otherwise finish a
// call whose hook is not registered yet.
func (e *Engine) resumeStart() {
	if !e.mustResumeStart || checkVerified(e.machine) != nil {
		return
	}
	e.mustResumeStart = false
	if e.stop(e.applyRegistrations()); e.stopCause == nil {
		e.startHandlers(e.machine)
		e.stop(e.endTransaction())
	}
}

func (e *Engine) startHandlers(machine *protocol.Machine) {
	machine.RaiseSchemaVersion(e.options.SchemaVersion)
	machine.Start()
}

func (e *Engine) startMachine(ctx context.Context) error {
	if !e.isReplicated() { // Otherwise the wait for other nodes has no bound.
		ctx = context.WithoutCancel(ctx)
	}
	if err := e.read(ctx, e.applyRegistrations); err != nil {
		return err
	}
	return e.Apply(ctx, func(machine *protocol.Machine) error {
		e.startHandlers(machine)
		return nil
	})
}

func (e *Engine) applyRegistrations() error {
	var errs []error
	e.stepNames = map[base.MethodName]*replay.NameSet{}
	for _, r := range e.registrations {
		e.stepNames[r.name] = new(replay.NameSet)
		if r.err == nil && r.schedule != nil {
			r.err = e.machine.RegisterSchedule(r.schedule)
		} else if r.err == nil {
			r.err = e.machine.Register(r.name, r.policy, r.function)
		}
		errs = append(errs, r.err)
	}
	return errors.Join(errs...)
}
