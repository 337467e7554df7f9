package apitest_test

import (
	"cmp"
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

func TestOnlyFirstCancelStopsRunningHandler(t *testing.T) {
	contextEnded := make(chan struct{})
	ctx, caller, callee := startPair(t, handleLong(charge, func(ctx context.Context, _ *callkernel.Run, _ int) error {
		<-ctx.Done()
		close(contextEnded)
		return nil
	}))
	id := kerneltest.Call(caller, charge, 1)
	caller.WaitForState(id, callkernel.StateRunning)
	first, second := caller.Cancel(id), caller.Cancel(id)
	receiveValue(t, contextEnded)
	caller.Restart()

	require.Equal(t, stoppedOutcome, caller.WaitCancel(first))
	require.Equal(t, callkernel.CancelOutcome{State: callkernel.StateCancelled}, caller.WaitCancel(second))
	_, err := charge.Wait(ctx, caller.Kernel, id)
	require.ErrorIs(t, err, callkernel.ErrCancelled)
	require.NotErrorIs(t, err, callkernel.ErrDeadlineExceeded)
	require.Empty(t, listEffects(t, callee, "charge"))
	require.Equal(t, []int{1}, listEffects(t, caller, "cancelled"))
}

func TestCancelInTransactionOfCallStopsIt(t *testing.T) {
	_, caller, callee := startPair(t, handleCharge)
	completeCall(t, caller, charge, 1)
	var cancelID callkernel.CancelID
	caller.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		id, err := charge.Call(ctx, tx, 2)
		if err == nil {
			cancelID, err = tx.Cancel(ctx, id)
		}
		return err
	})
	require.Equal(t, stoppedOutcome, caller.WaitCancel(cancelID))
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))
}

func TestUnsentCallIsCancelledWithoutCallee(t *testing.T) {
	_, caller, _ := newPair(t)
	startNode(caller, recordResults)
	require.Equal(t, stoppedOutcome, caller.WaitCancel(caller.Cancel(kerneltest.Call(caller, charge, 1))))
	waitForEffects(t, caller, "cancelled", 1)
}

// rollBackCancel returns the id of a cancel request whose function fails.
func rollBackCancel(t *testing.T, caller *kerneltest.Node, id callkernel.CallID) (cancelID callkernel.CancelID) {
	t.Helper()
	require.ErrorIs(t, caller.Kernel.Update(t.Context(), func(ctx context.Context, tx *callkernel.Tx) (err error) {
		cancelID, err = tx.Cancel(ctx, id)
		return cmp.Or(err, errTransient)
	}), errTransient)
	return cancelID
}

func TestRolledBackCancelStaysUnknownAfterItsNumberIsReused(t *testing.T) {
	t.Parallel()
	for _, successor := range []string{"cancel", "restart cancel", "deadline"} {
		t.Run(successor, func(t *testing.T) {
			ctx, caller, _ := newPair(t)
			clock := installClock(caller)
			startNode(caller)
			id := kerneltest.Call(caller, charge, 1, callkernel.WithTimeout(30*time.Minute))
			actions := map[string]func(){
				"cancel":   func() { require.Equal(t, stoppedOutcome, caller.WaitCancel(caller.Cancel(id))) },
				"restart":  caller.Restart,
				"deadline": func() { clock.restartAfter(31 * time.Minute) },
			}
			rolledBack := []callkernel.CancelID{rollBackCancel(t, caller, id)}
			for action := range strings.FieldsSeq(successor) {
				actions[action]()
			}
			caller.WaitForState(id, callkernel.StateCancelled)
			second := caller.Cancel(id)
			rolledBack = append(rolledBack, rollBackCancel(t, caller, id))
			third := caller.Cancel(id)
			caller.Restart()

			for _, cancelID := range rolledBack {
				_, err := caller.Kernel.WaitCancel(ctx, cancelID)
				require.ErrorIs(t, err, callkernel.ErrUnknownCall)
			}
			for index, cancelID := range []callkernel.CancelID{second, third} {
				require.EqualValues(t, index+2, cancelID.Number)
				require.Equal(t, callkernel.CancelOutcome{State: callkernel.StateCancelled}, caller.WaitCancel(cancelID))
			}
		})
	}
}

func TestCancelIDWithoutTokenMatchesByNumber(t *testing.T) {
	_, caller, _ := newPair(t)
	startNode(caller)
	id := caller.Cancel(kerneltest.Call(caller, charge, 1)).CallID
	var stored callkernel.CancelID
	require.NoError(t, stored.Scan(id.String()+"/1"))
	require.Equal(t, id.String()+"/1", stored.String())
	require.Equal(t, stoppedOutcome, caller.WaitCancel(stored))
	require.ErrorIs(t, stored.Scan(id.String()+"/1/"), callkernel.ErrInvalidArgument)
}

func TestRepeatedCancelsDoNotGrowRecord(t *testing.T) {
	_, caller, _ := newPair(t)
	startNode(caller)
	id := kerneltest.Call(caller, charge, 1)
	measureAfterCancel := func() int {
		caller.Cancel(id)
		return caller.QueryInt("SELECT length(body) FROM callkernel_records WHERE id = ?", int64(id.Counter))
	}
	initialBytes := measureAfterCancel()
	for range 30 {
		require.LessOrEqual(t, measureAfterCancel(), initialBytes)
	}
}

func TestRolledBackCancelHasNoEffect(t *testing.T) {
	blocker := newLatch()
	ctx, caller, _ := startPair(t, handleLong(charge, blocker.blockAttempt))
	id := kerneltest.Call(caller, charge, 1)
	_, err := caller.Kernel.WaitCancel(ctx, rollBackCancel(t, caller, id))
	require.ErrorIs(t, err, callkernel.ErrUnknownCall)
	require.False(t, caller.GetStatus(id).CancelRequested)
	blocker.release()
	requireDone(t, caller, charge, id, 1)
}

func TestCancelSurvivesPartitionAndRestarts(t *testing.T) {
	_, caller, callee := newPair(t)
	isPartitioned := dropInboundMessages[wire.Message](callee)
	startNode(callee, handleLong(charge, newLatch().blockAttempt))
	startNode(caller)
	id := kerneltest.Call(caller, charge, 1)
	caller.WaitForState(id, callkernel.StateRunning)

	isPartitioned.Store(true)
	cancelID := caller.Cancel(id)
	callee.Stop()
	caller.Restart()
	callee.Start()
	status := caller.GetStatus(id)
	require.True(t, status.CancelRequested)
	require.Equal(t, callkernel.StateRunning, status.State, "only the callee decides")

	isPartitioned.Store(false)
	require.Equal(t, stoppedOutcome, caller.WaitCancel(cancelID))
	require.Equal(t, callkernel.FinalCounts{Cancelled: 1}, getMethodStats(callee, "payments.charge").RunsFinished)
}

func TestCancelOutcomeMatchesEffectInEveryOrder(t *testing.T) {
	t.Parallel()
	for _, order := range []string{
		"cancel commit restart", "cancel restart commit", "restart cancel commit",
		"commit cancel restart", "commit restart cancel", "restart commit cancel",
	} {
		t.Run(order, func(t *testing.T) {
			_, caller, callee := newPair(t)
			// The caller receives no status, so each cancel goes to the callee.
			dropsStatus := dropInboundMessages[*wire.Status](caller)
			blocker := newLatch()
			startNode(callee, handleLong(charge, blocker.blockAttempt))
			startNode(caller)
			id := kerneltest.Call(caller, charge, 1)
			caller.WaitForState(id, callkernel.StateRunning)
			dropsStatus.Store(true)

			var cancelID callkernel.CancelID
			actions := map[string]func(){"cancel": func() { cancelID = caller.Cancel(id) }, "commit": blocker.release, "restart": callee.Restart}
			for action := range strings.FieldsSeq(order) {
				actions[action]()
				if action != "restart" {
					kerneltest.WaitUntil(t, "end of the run", func() bool { return getMethodStats(callee, "payments.charge").OpenRuns == 0 })
				}
			}
			dropsStatus.Store(false)

			expectedOutcome, expectedEffects := alreadyDoneOutcome, []int{1}
			if strings.Index(order, "cancel") < strings.Index(order, "commit") {
				expectedOutcome, expectedEffects = stoppedOutcome, []int{}
			}
			require.Equal(t, expectedOutcome, caller.WaitCancel(cancelID))
			require.Equal(t, expectedEffects, listEffects(t, callee, "charge"))
		})
	}
}

func TestCancelDoesNotWaitForRetryBackoff(t *testing.T) {
	_, caller, callee := newPair(t)
	clock := installClock(callee)
	var attemptCount atomic.Int32
	startNode(callee, handleRefund, handleLong(charge, func(context.Context, *callkernel.Run, int) error {
		attemptCount.Add(1)
		return errTransient
	}, slowRetries))
	startNode(caller)
	id := kerneltest.Call(caller, charge, 1)
	require.ErrorIs(t, caller.WaitForStatus(id, hasError).Err, callkernel.ErrHandlerFailed)
	require.Equal(t, stoppedOutcome, caller.WaitCancel(caller.Cancel(id)))

	clock.restartAfter(2 * time.Hour)
	completeCall(t, caller, refund, 1)
	require.EqualValues(t, 1, attemptCount.Load())
}

func TestDeadlineNeverOverridesCommittedEffect(t *testing.T) {
	_, caller, callee := newPair(t)
	clock := installClock(caller)
	dropsStatus := dropInboundMessages[*wire.Status](caller)
	dropsStatus.Store(true)
	startNode(callee, handleCharge)
	startNode(caller)
	id := kerneltest.Call(caller, charge, 1, callkernel.WithTimeout(time.Hour))
	waitForEffects(t, callee, "charge", 1)

	clock.restartAfter(2 * time.Hour)
	caller.WaitForStatus(id, func(status callkernel.Status) bool { return status.CancelRequested })
	dropsStatus.Store(false)
	requireDone(t, caller, charge, id, 1)
}
