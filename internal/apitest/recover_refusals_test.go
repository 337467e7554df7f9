package apitest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestCancelledTimerInDoubtIsNotResolvedAsDone(t *testing.T) {
	ctx, caller, callee := newPair(t)
	startNode(callee, handleRefund)
	startNode(caller, recordReminders)
	id := setReminder(caller, time.Hour, 7)
	restoreAndRecover(t, caller, caller, backUpDatabase(t, caller))
	require.True(t, cancelReminder(caller, id))
	require.ErrorContains(t, caller.Kernel.ResolveCall(ctx, id, callkernel.Resolution{State: callkernel.StateDone}), "the timer has been cancelled")
	require.NoError(t, caller.Kernel.ResolveCall(ctx, id, callkernel.Resolution{State: callkernel.StateCancelled}))
	require.Empty(t, listEffects(t, caller, "reminder"))
}

func TestCallWhoseAbandonedRunHasCallbackTokenIsNotSentAgain(t *testing.T) {
	tokens := make(chan string, 8)
	ctx, caller, callee := startPair(t, handleRefund, handleWithCallback(tokens, waitForSettlement))
	id := kerneltest.Call(caller, charge, 0)
	receiveValue(t, tokens)
	restoreAndRecover(t, caller, callee, backUpDatabase(t, callee))
	caller.WaitForState(id, callkernel.StateInDoubt)
	require.ErrorContains(t, caller.Kernel.ResolveCall(ctx, id, pendingResolution), "a callback token")
}
