package sim

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// observedCall is a call of earlyResultsScenario, with what all clients together have seen of it.
type observedCall struct {
	method  *callkernel.Method[charge, int]
	request charge
	options []callkernel.CallOption
	id      callkernel.CallID

	// finalState and finalCode are 0 until a read or a wait has returned an outcome. A WaitCancel returns no code.
	finalState  callkernel.State
	finalCode   callkernel.Code
	revision    uint64
	hasHadFault bool
}

// recordStatus checks status against before, a copy of c from the start of the read. Its Revision is 0 if the read returns none.
func (c *observedCall) recordStatus(before *observedCall, status callkernel.Status) error {
	code := callkernel.GetCode(status.Err)
	switch {
	case before.finalState != 0 && !status.State.IsFinal():
		return fmt.Errorf("G4: the call is %s after its outcome %s was returned", status.State, before.finalState)
	case status.Revision != 0 && status.Revision < before.revision:
		return fmt.Errorf("G4: the revision has decreased from %d to %d", before.revision, status.Revision)
	case !status.State.IsFinal():
	case c.finalState != 0 && c.finalState != status.State || c.finalCode != "" && code != "" && c.finalCode != code:
		return fmt.Errorf("G2: the outcome has changed from %s %q to %s %q", c.finalState, c.finalCode, status.State, code)
	case code != "":
		c.finalState, c.finalCode = status.State, code
	default:
		c.finalState = status.State
	}
	c.revision = max(c.revision, status.Revision)
	return nil
}

func (c *observedCall) checkWait(ctx context.Context, process *cluster.Process) error {
	before := *c
	response, err := c.method.WaitAt(ctx, process.Node, c.id)
	status := callkernel.Status{State: callkernel.StateDone, Err: err}
	switch code := callkernel.GetCode(err); {
	case err == nil && response != c.request.Key:
		return fmt.Errorf("the response is %d; expected %d", response, c.request.Key)
	case code == callkernel.CodeCancelled || code == callkernel.CodeDeadlineExceeded:
		status.State = callkernel.StateCancelled
	case code == callkernel.CodeHandlerFailed:
		status.State = callkernel.StateFailed
	case err != nil:
		return err
	}
	return c.recordStatus(&before, status)
}

func (c *observedCall) checkCancel(ctx context.Context, process *cluster.Process) error {
	before := *c
	cancelID, err := process.Node.Cancel(ctx, c.id)
	if err != nil {
		return err
	}
	outcome, err := process.Node.WaitCancel(ctx, cancelID)
	if err != nil {
		return err
	} else if outcome.Stopped && (before.finalState != 0 || outcome.State != callkernel.StateCancelled) {
		return fmt.Errorf("G3: a cancel has stopped the call with state %s, whose earlier outcome was %d", outcome.State, before.finalState)
	}
	return c.recordStatus(&before, callkernel.Status{State: outcome.State})
}

// callRead is one way to read a call on a node that runs k.
type callRead struct {
	name string
	read func(ctx context.Context, c *observedCall, node *callkernel.Node, k *callkernel.Kernel) (callkernel.Status, error)
}

var callReads = []callRead{
	{"GetStatus", func(ctx context.Context, c *observedCall, node *callkernel.Node, _ *callkernel.Kernel) (callkernel.Status, error) {
		return node.GetStatus(ctx, c.id)
	}},
	{"WatchStatus", func(ctx context.Context, c *observedCall, node *callkernel.Node, _ *callkernel.Kernel) (callkernel.Status, error) {
		for status, err := range node.WatchStatus(ctx, c.id) {
			return status, err
		}
		return callkernel.Status{}, errors.New("WatchStatus has yielded nothing")
	}},
	{"View", newTxRead((*callkernel.Kernel).View)},
	{"Update", newTxRead((*callkernel.Kernel).Update)},
	{"View in Update", newTxRead(func(k *callkernel.Kernel, ctx context.Context, fn callkernel.TxFunc) error {
		return k.Update(ctx, func(ctx context.Context, _ *callkernel.Tx) error { return k.View(ctx, fn) })
	})},
	{"FindCalls", findObservedCall},
	{"Signal", sendProbingSignal},
	{"handler", newHandlerRead(inspectInHandler)},
	{"commit of a long handler", newHandlerRead(inspectInCommit)},
	{"result hook", readInResultHook},
}

// newTxRead ignores the error of GetStatus, after which the kernel has to run the function again.
func newTxRead(
	run func(*callkernel.Kernel, context.Context, callkernel.TxFunc) error,
) func(context.Context, *observedCall, *callkernel.Node, *callkernel.Kernel) (callkernel.Status, error) {
	return func(ctx context.Context, c *observedCall, _ *callkernel.Node, k *callkernel.Kernel) (status callkernel.Status, readErr error) {
		err := run(k, ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			status, readErr = tx.GetStatus(ctx, c.id)
			return nil
		})
		if err != nil {
			return status, err
		}
		return status, readErr
	}
}

// findObservedCall searches for the outcome that is known, so a stale state hides the call.
func findObservedCall(ctx context.Context, c *observedCall, _ *callkernel.Node, k *callkernel.Kernel) (callkernel.Status, error) {
	filter := callkernel.CallFilter{Labels: map[string]string{"key": strconv.Itoa(c.request.Key)}}
	if c.finalState != 0 {
		filter.States = []callkernel.State{c.finalState}
	}
	for status, err := range k.FindCalls(ctx, filter) {
		return status, err
	}
	return callkernel.Status{}, fmt.Errorf("G4: FindCalls omits the call with the states %v", filter.States)
}

// sendProbingSignal returns the state that the acceptance or the refusal of a signal implies.
func sendProbingSignal(ctx context.Context, c *observedCall, _ *callkernel.Node, k *callkernel.Kernel) (callkernel.Status, error) {
	err := k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		return reviewSignals[0].Send(ctx, tx, c.id, reviewNote{})
	})
	if errors.Is(err, callkernel.ErrCallFinished) {
		return callkernel.Status{State: c.finalState}, nil
	}
	return callkernel.Status{State: callkernel.StatePending}, err
}

func newHandlerRead(
	method *callkernel.Method[callkernel.CallID, callkernel.State],
) func(context.Context, *observedCall, *callkernel.Node, *callkernel.Kernel) (callkernel.Status, error) {
	return func(ctx context.Context, c *observedCall, _ *callkernel.Node, k *callkernel.Kernel) (callkernel.Status, error) {
		state, err := method.CallAndWait(ctx, k, c.id)
		return callkernel.Status{State: state}, err
	}
}

// inspectInHook has a result hook that stores the state of the call in its request.
var inspectInHook = callkernel.NewMethod[callkernel.CallID, callkernel.State]("booking", "inspect_in_hook")

var errHookLags = errors.New("the final state has committed without the OnResult hook")

// readInResultHook also checks that the hook has committed with the final state of its call.
func readInResultHook(ctx context.Context, c *observedCall, _ *callkernel.Node, k *callkernel.Kernel) (status callkernel.Status, _ error) {
	var id callkernel.CallID
	err := k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		if _, err = tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS inspections (call TEXT PRIMARY KEY, state INTEGER)`); err == nil {
			id, err = inspectInHook.Call(ctx, tx, c.id)
		}
		return err
	})
	if err == nil {
		_, err = inspectInHook.Wait(ctx, k, id)
	}
	if err == nil {
		err = k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			return tx.QueryRowContext(ctx, `SELECT state FROM inspections WHERE call = ?`, id.String()).Scan(&status.State)
		})
	}
	if errors.Is(err, sql.ErrNoRows) {
		err = fmt.Errorf("call %s: %w", id, errHookLags)
	}
	return status, err
}

// setUpInspections makes each error permanent, so a read of an unconfirmed call fails the call unless the kernel discards it.
func setUpInspections(k *callkernel.Kernel) {
	readState := func(ctx context.Context, tx *callkernel.Tx, id callkernel.CallID) (callkernel.State, error) {
		status, err := tx.GetStatus(ctx, id)
		return status.State, callkernel.Permanent(err)
	}
	inspectInHandler.HandleTx(k, readState)
	inspectInHook.HandleTx(k, func(context.Context, *callkernel.Tx, callkernel.CallID) (callkernel.State, error) { return 0, nil })
	inspectInHook.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, result callkernel.Result[callkernel.CallID, callkernel.State]) error {
		state, err := readState(ctx, tx, result.Request)
		if err == nil {
			_, err = tx.ExecContext(ctx, `INSERT INTO inspections VALUES (?, ?)`, result.CallID.String(), int(state))
		}
		return err
	})
	inspectInCommit.Handle(k, func(_ context.Context, _ *callkernel.Run, id callkernel.CallID) (callkernel.CommitFunc[callkernel.State], error) {
		return func(ctx context.Context, tx *callkernel.Tx) (callkernel.State, error) { return readState(ctx, tx, id) }, nil
	})
}

// readRepeatedly starts reads at growing intervals, on each node that runs the caller or has not noticed that it no longer does.
func (e *earlyResults) readRepeatedly(call *observedCall) {
	pause := world.DrawLogUniform(e.Random(), time.Microsecond, 300*time.Millisecond)
	for e.Sleep(world.DrawElement(e.Random(), 0, pause)); pause < 4*time.Second && e.Controller().IsAlive(); pause += pause + 10*time.Millisecond {
		for _, instance := range e.callers {
			if process := instance.Process; process != nil && process.Node != nil {
				for _, kernel := range process.Node.ListKernels() {
					process.Go(func() { e.checkRead(call, world.DrawElement(e.Random(), callReads...), process, kernel) })
				}
			}
		}
		e.Sleep(pause)
	}
}

func (e *earlyResults) checkRead(call *observedCall, kind callRead, process *cluster.Process, k *callkernel.Kernel) {
	ctx, cancel := process.WithTimeout(process.Context(), 5*time.Second)
	defer cancel()
	before := *call
	status, err := kind.read(ctx, call, process.Node, k)
	if err == nil {
		if err = call.recordStatus(&before, status); before.hasHadFault {
			e.Counters["read_after_wait_and_fault"]++
		}
	}
	code := callkernel.GetCode(err)
	isExplained := errors.Is(err, ctx.Err()) || slices.Contains(faultCodes, code) || code == callkernel.CodeMoved || code == callkernel.CodeCommitUnknown
	if errors.Is(err, errHookLags) { // During the search for the cause of crashes, a hook first waits for the commit of its marker.
		isExplained = e.GetCounter("suspect_marked") > 0
	}
	if err != nil && !isExplained && process.IsAlive() {
		e.Fail(fmt.Errorf("%s of call %s on %s: %w", kind.name, call.id, process.Instance.Name, err))
	}
}
