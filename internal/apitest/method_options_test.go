package apitest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestTransientErrorIsRetriedAndItsWritesDiscarded(t *testing.T) {
	_, caller, callee := startPair(t, func(k *callkernel.Kernel) {
		charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
			response, err := applyCharge(ctx, tx, request)
			if info, _ := callkernel.GetCallInfo(ctx); info.Attempt < 3 {
				return 0, errTransient
			}
			return response, err
		}, quickRetries)
	})
	status := caller.GetStatus(completeCall(t, caller, charge, 1))
	require.Equal(t, 3, status.Attempt)
	require.NoError(t, status.Err)
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))
}

func TestCallFailsAfterMaxAttempts(t *testing.T) {
	failAttempt := func(request int) error {
		if request == 0 {
			panic(errTransient)
		}
		return errTransient
	}
	_, caller, _ := startPair(t,
		handleLong(charge, func(_ context.Context, _ *callkernel.Run, request int) error { return failAttempt(request) }, quickRetries),
		func(k *callkernel.Kernel) {
			refund.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request int) (int, error) { return 0, failAttempt(request) }, quickRetries)
		})
	for _, method := range []intMethod{charge, refund} {
		for request, expected := range []error{callkernel.ErrPanic, callkernel.ErrHandlerFailed} {
			status := caller.WaitForState(kerneltest.Call(caller, method, request), callkernel.StateFailed)
			require.ErrorIs(t, status.Err, expected)
			require.ErrorContains(t, status.Err, errTransient.Error())
			require.Equal(t, 3, status.Attempt)
		}
	}
}

func TestInterruptedAttemptsDoNotCountAsErrors(t *testing.T) {
	blocker := newLatch()
	_, caller, callee := startPair(t, handleLong(charge, blocker.blockAttempt, quickRetries))
	id := kerneltest.Call(caller, charge, 1)
	for range 4 {
		receiveValue(t, blocker.arrivals)
		callee.Restart()
	}
	blocker.release()
	require.Equal(t, 5, caller.WaitForState(id, callkernel.StateDone).Attempt)
}

func TestAttemptTimeoutIsRetried(t *testing.T) {
	_, caller, _ := startPair(t, handleLong(charge, newLatch().blockAttempt, quickRetries, callkernel.WithAttemptTimeout(5*time.Millisecond)))
	status := caller.WaitForState(kerneltest.Call(caller, charge, 1), callkernel.StateFailed)
	require.ErrorIs(t, status.Err, callkernel.ErrAttemptTimeout)
	require.Equal(t, 3, status.Attempt)
}

func TestTimedOutAttemptCannotCommit(t *testing.T) {
	staleErrors := make(chan error, 3)
	_, caller, callee := startPair(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
		<-ctx.Done()
		staleErrors <- callStepOnOtherGoroutine(func() error { return run.ReportProgress(context.WithoutCancel(ctx), "stale") })
		return nil
	}, quickRetries, callkernel.WithAttemptTimeout(5*time.Millisecond)))
	require.Empty(t, caller.WaitForState(kerneltest.Call(caller, charge, 1), callkernel.StateFailed).Progress)
	require.Error(t, receiveValue(t, staleErrors))
	callee.Restart()
	require.Empty(t, listEffects(t, callee, "charge"))
}

func TestConcurrencyLimitBoundsOnlyItsMethod(t *testing.T) {
	blocker := newLatch()
	_, caller, callee := startPair(t, handleLong(charge, blocker.blockAttempt, callkernel.WithConcurrencyLimit(3)), handleRefund)
	ids := callRange(caller, charge, 50)
	kerneltest.WaitUntil(t, "3 attempts", func() bool { return len(blocker.arrivals) >= 3 })
	completeCall(t, caller, refund, 1)
	require.Len(t, blocker.arrivals, 3)
	require.Equal(t, 3, getMethodStats(callee, "payments.charge").ActiveAttempts)

	blocker.release()
	requireAllDone(t, caller, charge, ids)
}

func TestSleepingAttemptHoldsNoConcurrencySlot(t *testing.T) {
	_, caller, _ := startPair(t, handleLong(charge, sleepForHours, callkernel.WithConcurrencyLimit(1)))
	caller.WaitForState(kerneltest.Call(caller, charge, 1), callkernel.StateRunning)
	completeCall(t, caller, charge, 0)
}

func TestAllowedCallersDeniesOtherServices(t *testing.T) {
	_, caller, callee := startPair(t, func(k *callkernel.Kernel) {
		charge.HandleTx(k, applyCharge, callkernel.WithAllowedCallers("booking"))
		refund.HandleTx(k, applyCharge, callkernel.WithAllowedCallers())
	})
	completeCall(t, caller, charge, 1)
	_, err := kerneltest.CallAndWait(callee, charge, 2)
	require.ErrorIs(t, err, callkernel.ErrPermissionDenied)
	_, err = kerneltest.CallAndWait(caller, refund, 3)
	require.ErrorIs(t, err, callkernel.ErrPermissionDenied)
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))
}

func TestDeployThatRestrictsCallersRefusesQueuedRuns(t *testing.T) {
	blocker := newLatch()
	ctx, caller, callee := startPair(t, handleLong(charge, blocker.blockAttempt, callkernel.WithConcurrencyLimit(1)))
	startedID := kerneltest.Call(caller, charge, 1)
	caller.WaitForState(startedID, callkernel.StateRunning)
	queuedID := kerneltest.Call(caller, charge, 2)
	kerneltest.WaitUntil(t, "the second run is queued", func() bool { return getMethodStats(callee, "payments.charge").OpenRuns == 2 })
	callee.Stop()
	startNode(callee, handleLong(charge, func(context.Context, *callkernel.Run, int) error { return nil }, callkernel.WithAllowedCallers()))
	requireDone(t, caller, charge, startedID, 1)
	_, err := charge.Wait(ctx, caller.Kernel, queuedID)
	require.ErrorIs(t, err, callkernel.ErrPermissionDenied)
}
