package apitest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var pendingResolution = callkernel.Resolution{State: callkernel.StatePending}

// restoreAndRecover makes a commit that a peer sees, rolls node back with restore, recovers it and starts it.
func restoreAndRecover(t *testing.T, caller, node *kerneltest.Node, restore func()) {
	completeCall(t, caller, refund, 100)
	restore()
	recoverNode(t, node)
	node.Start()
}

func TestResolvedTimerAndDelayedCallKeepTheirTime(t *testing.T) {
	ctx, caller, callee := newPair(t)
	clock := installClock(caller)
	startNode(callee, handleCharge, handleRefund)
	startNode(caller, recordReminders)
	timerID, delayedID := setReminder(caller, time.Hour, 7), kerneltest.Call(caller, charge, 8, callkernel.WithDelay(time.Hour))
	restoreAndRecover(t, caller, caller, backUpDatabase(t, caller))
	require.NoError(t, caller.Kernel.ResolveCall(ctx, timerID, pendingResolution))
	require.NoError(t, caller.Kernel.ResolveCall(ctx, delayedID, pendingResolution))
	completeCall(t, caller, charge, 9)
	require.Empty(t, listEffects(t, caller, "reminder"))
	require.Equal(t, []int{9}, listEffects(t, callee, "charge"))

	clock.restartAfter(2 * time.Hour)
	waitForEffects(t, caller, "reminder", 7)
	waitForEffects(t, callee, "charge", 8, 9)
}

func TestHookOfResolvedTimerThatWasDueRepeatsNoCall(t *testing.T) {
	ctx, caller, callee := newPair(t)
	clock, chargeIDs := installClock(caller), make(chan callkernel.CallID, 2)
	startNode(callee, handleCharge, handleRefund)
	startNode(caller, func(k *callkernel.Kernel) {
		reminder.OnFire(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.TimerID, payload int) error {
			id, err := charge.Call(ctx, tx, payload)
			chargeIDs <- id
			return err
		})
	})
	timerID := setReminder(caller, time.Hour, 7)
	restore := backUpDatabase(t, caller)
	clock.restartAfter(2 * time.Hour)
	requireDone(t, caller, charge, receiveValue(t, chargeIDs), 7)
	restoreAndRecover(t, caller, caller, restore)
	require.NoError(t, caller.Kernel.ResolveCall(ctx, timerID, pendingResolution))
	caller.WaitForState(receiveValue(t, chargeIDs), callkernel.StateInDoubt)
}

func TestRecoveredFailureOfUnsentCallIsRedrivenOnlyWithForce(t *testing.T) {
	ctx, caller, callee := startPair(t, handleRefund, refundThenDeclineOnce())
	callee.Stop()
	kerneltest.WaitUntil(t, "the callee is disconnected", func() bool { return !getPeerStats(caller, callee).Connected })
	id := kerneltest.Call(caller, charge, 7)
	restore := backUpDatabase(t, caller)
	callee.Start()
	caller.WaitForState(id, callkernel.StateFailed)
	caller.WaitForState(redriveCall(t, caller, id, callkernel.RedriveOptions{}).NewCallID, callkernel.StateDone)
	restoreAndRecover(t, caller, caller, restore)
	caller.WaitForState(id, callkernel.StateFailed)
	require.ErrorContains(t, caller.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.Redrive(ctx, id, callkernel.RedriveOptions{})
		return err
	}), "lost commits")
}

func TestAbandonedRunIsUndoneIfItsResentCallEndsWithoutAnotherRun(t *testing.T) {
	ctx, caller, callee := startPair(t, handleRefund, handleLong(charge, sleepForHours), recordAborts)
	id := kerneltest.Call(caller, charge, 7)
	caller.WaitForState(id, callkernel.StateRunning)
	restoreAndRecover(t, caller, callee, backUpDatabase(t, callee))
	caller.WaitForState(id, callkernel.StateInDoubt)
	caller.Cancel(id)
	require.NoError(t, caller.Kernel.ResolveCall(ctx, id, pendingResolution))
	caller.WaitForState(id, callkernel.StateCancelled)
	waitForEffects(t, callee, string(callkernel.CodeInDoubt), 7)
}

func TestDrainFailsWhileFailedRunHasStepsForRedrive(t *testing.T) {
	ctx, caller, callee := startPair(t, refundThenDeclineOnce(), handleRefund)
	id := failCharge(caller)
	err := callee.Kernel.Drain(ctx)
	require.ErrorIs(t, err, callkernel.ErrDraining)
	require.ErrorContains(t, err, id.String())
	require.NoError(t, callee.Kernel.CancelDrain(ctx))
	caller.WaitForState(redriveCall(t, caller, id, callkernel.RedriveOptions{}).NewCallID, callkernel.StateDone)
	require.NoError(t, callee.Kernel.Drain(ctx))
}
