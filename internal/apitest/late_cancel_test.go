package apitest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestCancelStopsRunOfRecoveredCaller(t *testing.T) {
	_, caller, callee := startPair(t, handleRefund, handleLong(charge, sleepForHours), recordAborts)
	id := kerneltest.Call(caller, charge, 7)
	caller.WaitForState(id, callkernel.StateRunning)
	restoreAndRecover(t, caller, caller, backUpDatabase(t, caller))
	caller.WaitForState(id, callkernel.StateInDoubt)
	cancelID := caller.Cancel(id)
	caller.WaitForState(id, callkernel.StateCancelled)
	require.Equal(t, stoppedOutcome, caller.WaitCancel(cancelID))
	waitForEffects(t, callee, string(callkernel.CodeCancelled), 7)
}
