package callkernel

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// PauseRequest is the argument of [Kernel.Pause]. Its fields are:
//
//	Method   string // "SERVICE.NAME", or empty for every method of the instance
//	Reason   string // at most 1,024 bytes
//	Force    bool   // accept a Method for which the instance has no handler yet
//	Operator string // who pauses, for "callkernel status"
type PauseRequest = base.PauseRequest

// Pause describes a stored pause. Stats.Pauses lists those of an instance. Its fields are:
//
//	Method          string    // "SERVICE.NAME", or empty for every method of the instance
//	Reason          string
//	Operator        string
//	PausedAt        time.Time
//	RunningAttempts int       // attempts that started earlier, and have neither returned nor reached a durable wait;
//	                          // an earlier leader that may still run any attempt counts as one
type Pause = base.Pause

// Pause keeps this instance from starting the handler of a method, or of every method, until [Kernel.Resume]. The pause is stored, so it
// outlasts restarts and failovers. If the method is already paused, Pause changes nothing and returns that pause.
//
// Calls wait, and can be cancelled or reach their deadline. A running attempt continues until it returns, fails, sleeps, or waits for a
// child or a signal. Hooks, timers and queries are not paused. "callkernel pause" pauses every instance of a service.
//
// Retries wait too, even past [Run.DisableCancel], and use up no attempt. The timeout of a [Run.Select] keeps running, but a
// [Callback] stays open until the pause ends, and then wins against that timeout. A drain waits for the paused runs. Pause needs
// database format 8.
func (k *Kernel) Pause(ctx context.Context, request PauseRequest) (Pause, error) {
	var pause Pause
	if err := k.engine.Apply(ctx, func(machine *protocol.Machine) (err error) {
		pause, err = machine.Pause(&request)
		return err
	}); err != nil {
		return Pause{}, err
	}
	return pause, nil
}

// Resume ends the pause whose PauseRequest.Method was method, and reports whether there was one. It ends no other pause, and
// returns [ErrInvalidArgument] for a method that only the pause of every method covers.
func (k *Kernel) Resume(ctx context.Context, method string) (bool, error) {
	var wasPaused bool
	if err := k.engine.Apply(ctx, func(machine *protocol.Machine) (err error) {
		wasPaused, err = machine.Resume(method)
		return err
	}); err != nil {
		return false, err
	}
	return wasPaused, nil
}

// TerminateRequest is the argument of [Kernel.TerminateRun]. Its fields are:
//
//	CallID   CallID
//	RunID    uint64 // the callee's record, or 0; it saves a search among the runs that wait on disk
//	Reason   string // at most 1,024 bytes; it becomes part of the call's error, like Operator
//	Operator string
type TerminateRequest = base.TerminateRequest

// TerminateRun fails this instance's open run of a call with [ErrTerminated], even if it is past [Run.DisableCancel], suspended,
// paused or a compensation. The handler commits no effect afterwards. As after any failure, the hook of [Method.OnAbort] runs,
// open children are cancelled, done ones are compensated, and the caller gets the error. Outside work that no hook undoes stands.
//
// It returns [ErrCallFinished] or [ErrUnknownCall] if this instance has no open run of the call.
func (k *Kernel) TerminateRun(ctx context.Context, request TerminateRequest) error {
	if err := k.engine.TerminateRun(ctx, &request); GetCode(err) != CodeUnknownCall || request.RunID != 0 {
		return err
	}
	// A snapshot finds a run that waits on disk without delaying the writer.
	if err := k.engine.View(ctx, func(_ context.Context, tx *engine.Tx) (err error) {
		request.RunID, err = tx.FindOpenRun(request.CallID)
		return err
	}); err != nil {
		return err
	}
	return k.engine.TerminateRun(ctx, &request)
}
