package workload

import (
	"context"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
)

type hookKey struct {
	callID callkernel.CallID
	kind   checker.Kind
}

// newCallHook returns an OnResult or OnCompensate hook that writes a row of kind.
func (a *App) newCallHook(kind checker.Kind) func(context.Context, *callkernel.Tx, callkernel.Result[request, response]) error {
	return func(ctx context.Context, tx *callkernel.Tx, result callkernel.Result[request, response]) error {
		status, err := tx.GetStatus(ctx, result.CallID)
		if err != nil {
			return err
		}
		row := result.Request.newEvent(result.CallID)
		row.State, row.Code, row.Peer, row.Revision = result.State, callkernel.GetCode(result.Err), status.Instance, status.Revision
		result.Request.addResponse(&row, &result.Response)
		if kind == checker.KindCompensationRow && a.config.Compensates {
			if err := a.callCompensation(ctx, tx, result.Request.Token); err != nil {
				return err
			}
		}
		return a.insertHookRow(ctx, tx, kind, row, result.Request.Behavior.HookFailures)
	}
}

func (a *App) handleAbort(_ context.Context, run *callkernel.AbortedRun, input request) (callkernel.TxFunc, error) {
	info := run.Info()
	row := checker.Event{CallID: info.CallID, Peer: info.Caller, State: run.State(), Code: callkernel.GetCode(run.Err())}
	return func(ctx context.Context, tx *callkernel.Tx) error {
		return a.insertHookRow(ctx, tx, checker.KindAbortRow, row, input.Behavior.HookFailures)
	}, nil
}

func (a *App) handleTimer(ctx context.Context, tx *callkernel.Tx, id callkernel.TimerID, token uint64) error {
	return a.insertRow(ctx, tx, checker.KindTimerFiredRow, checker.Event{CallID: id, Token: token})
}

// insertHookRow writes the row of a hook, and then returns an error the first failureCount times.
func (a *App) insertHookRow(ctx context.Context, tx *callkernel.Tx, kind checker.Kind, row checker.Event, failureCount int) error {
	if err := a.insertRow(ctx, tx, kind, row); err != nil || failureCount == 0 {
		return err
	}
	a.hookMutex.Lock()
	defer a.hookMutex.Unlock()
	key := hookKey{row.CallID, kind}
	if a.hookFailureCount[key] < failureCount {
		a.hookFailureCount[key]++
		return errPlanned
	}
	delete(a.hookFailureCount, key)
	return nil
}
