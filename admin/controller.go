package admin

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// drainWait is how long one request waits for a drain. The client repeats it to wait longer.
const drainWait = 500 * time.Millisecond

// controller implements adminapi.Controller with the kernel's public API.
type controller struct {
	kernel    *callkernel.Kernel
	inspector adminapi.Inspector
	limits    *dataLimits
}

func (c controller) CancelCalls(ctx context.Context, request adminapi.CancelRequest) ([]adminapi.CancelResult, error) {
	if len(request.CallIDs) > adminapi.MaxPageSize {
		return nil, base.Errorf(base.CodeInvalidArgument, "call_ids has %d ids; the limit is %d", len(request.CallIDs), adminapi.MaxPageSize)
	}
	results := make([]adminapi.CancelResult, len(request.CallIDs))
	cancelIDs := make([]callkernel.CancelID, len(request.CallIDs))
	// A cancel never waits for the callee.
	if err := c.kernel.Update(base.AllowUnconfirmedStatus(ctx), func(ctx context.Context, tx *callkernel.Tx) (err error) {
		for index := 0; index < len(results) && err == nil; index++ {
			results[index], cancelIDs[index], err = c.cancelCall(ctx, tx, request.CallIDs[index])
		}
		return err
	}); err != nil {
		return nil, err
	}
	var waiters sync.WaitGroup
	for index := range results {
		if results[index].Outcome == adminapi.CancelRequested {
			waiters.Go(func() { c.waitForOutcome(ctx, cancelIDs[index], request.Wait, &results[index]) })
		}
	}
	waiters.Wait()
	return results, nil
}

func (c controller) cancelCall(ctx context.Context, tx *callkernel.Tx, id base.CallID) (adminapi.CancelResult, base.CancelID, error) {
	status, err := tx.GetStatus(ctx, id)
	result := adminapi.CancelResult{
		Instance: c.kernel.Config().Instance, CallID: id, Method: status.Method, State: status.State, Outcome: adminapi.CancelAlreadyFinished,
	}
	if status.State == base.StateDone || base.GetCode(err) == base.CodeExpired {
		return result, base.CancelID{}, nil
	}
	cancelID, err := tx.Cancel(ctx, id)
	if err == nil && cancelID.CallID != id {
		status, err = tx.GetStatus(ctx, cancelID.CallID)
		result.Redrive, result.State = cancelID.CallID, status.State
	}
	if !status.State.IsFinal() { // Otherwise the request only records that nobody expects a re-drive.
		result.Outcome = adminapi.CancelRequested
	}
	return result, cancelID, err
}

// waitForOutcome leaves the state and outcome of result unchanged if the outcome is still unknown after wait. That of an
// unbound call is known at once, so it is reported even without a wait.
func (c controller) waitForOutcome(ctx context.Context, id base.CancelID, wait time.Duration, result *adminapi.CancelResult) {
	waitCtx := ctx
	if status, _ := c.kernel.GetStatus(base.AllowUnconfirmedStatus(ctx), id.CallID); !status.State.IsFinal() {
		var cancel context.CancelFunc
		waitCtx, cancel = context.WithTimeout(ctx, wait)
		defer cancel()
	}
	outcome, err := c.kernel.WaitCancel(waitCtx, id)
	if err != nil {
		result.Unconfirmed = result.State == base.StatePending && !c.isStatusConfirmed(ctx, id.CallID)
		return
	}
	result.State, result.Outcome = outcome.State, adminapi.CancelAlreadyFinished
	if outcome.Stopped {
		result.Outcome = adminapi.CancelStopped
	}
}

// isStatusConfirmed reports whether a status read, which waits while the call id is unconfirmed, returns promptly.
func (c controller) isStatusConfirmed(ctx context.Context, id base.CallID) bool {
	const confirmationTimeout = 250 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	_, err := c.kernel.GetStatus(ctx, id)
	return err == nil
}

func (c controller) Drain(ctx context.Context, request adminapi.DrainRequest) (adminapi.DrainResult, error) {
	if request.Undo {
		return adminapi.DrainResult{}, c.kernel.CancelDrain(ctx)
	}
	if request.AbandonService {
		request.AbandonKeys, request.AbandonFailed = true, true
	} else if err := c.kernel.CheckRemovable(ctx); err != nil {
		return adminapi.DrainResult{}, err
	}
	waitCtx, cancel := context.WithTimeout(ctx, drainWait)
	defer cancel()
	drainOpenWork, drainAll := c.kernel.DrainAndAbandonFailedCalls, c.kernel.Drain
	if request.AbandonKeys {
		drainOpenWork, drainAll = c.kernel.ForceDrain, c.kernel.DrainAndAbandonKeys
	}
	drainErr := drainOpenWork(waitCtx)
	if drainErr == nil && !request.AbandonFailed {
		drainErr = drainAll(ctx) // The search for failed calls can outlast drainWait.
	}
	if errors.Is(drainErr, base.ErrStoredKeys) {
		summary, err := c.inspector.GetSummary(ctx)
		return adminapi.DrainResult{Draining: summary.Draining, Remaining: base.ErrStoredKeys.Error(), HasKeys: true}, err
	}
	if remaining, ok := errors.AsType[*base.Error](drainErr); ok && remaining.Code == base.CodeDraining {
		return adminapi.DrainResult{Draining: true, Remaining: remaining.Message, HasFailedCalls: errors.Is(drainErr, base.ErrFailedCalls)}, nil
	}
	if errors.Is(drainErr, context.DeadlineExceeded) && ctx.Err() == nil {
		return c.Drain(ctx, request) // The writer was too busy to start the drain or to report on it.
	}
	var lock []byte
	if drainErr == nil && !request.AbandonService {
		lock, drainErr = c.kernel.RemoveInstance(ctx)
	}
	return adminapi.DrainResult{Draining: true, Drained: drainErr == nil, Lock: string(lock)}, drainErr
}

func (c controller) RetryHooks(ctx context.Context, _ struct{}) (adminapi.RetryResult, error) {
	summary, err := c.inspector.GetSummary(ctx)
	if err == nil {
		err = c.kernel.RetryHooks(ctx)
	}
	return adminapi.RetryResult{HookCount: summary.FailingHooks}, err
}

func (c controller) RetirePeer(ctx context.Context, request adminapi.RetireRequest) (adminapi.RetireResult, error) {
	inDoubt, err := c.kernel.RetirePeer(ctx, request.Peer, request.Incarnations...)
	return adminapi.RetireResult{InDoubt: append([]base.CallID{}, inDoubt...)}, err
}

func (c controller) ResolveCall(ctx context.Context, request adminapi.ResolveRequest) (adminapi.Record, error) {
	resolution := callkernel.Resolution{State: request.State, Response: request.Response, Reason: request.Reason, Force: request.Force}
	if err := c.kernel.ResolveCall(ctx, request.CallID, resolution); err != nil {
		return adminapi.Record{}, err
	}
	return c.inspector.FindRecord(ctx, adminapi.Lookup{CallID: request.CallID})
}
