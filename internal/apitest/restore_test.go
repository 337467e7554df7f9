package apitest_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// backUpDatabase returns a function that stops the node and rolls its disk back to the current content.
func backUpDatabase(t *testing.T, node *kerneltest.Node) (restore func()) {
	t.Helper()
	node.Stop()
	snapshot := node.TakeDiskSnapshot()
	node.Start()
	return func() {
		node.Stop()
		node.RollBackDisk(snapshot)
	}
}

func TestOpenFencesRestoredDatabase(t *testing.T) {
	t.Parallel()
	for index, role := range []string{"caller", "callee"} {
		t.Run(role, func(t *testing.T) {
			_, caller, _ := startPair(t, handleCharge)
			restored, peer := caller.Cluster.Nodes[index], caller.Cluster.Nodes[1-index]
			completeCall(t, caller, charge, 1)
			restore := backUpDatabase(t, restored)
			completeCall(t, caller, charge, 2)
			restore()
			require.ErrorIs(t, restored.OpenAndGetFence(), callkernel.ErrFenced)
			peer.Stop()
			require.ErrorIs(t, restored.OpenAndGetFence(), callkernel.ErrFenced, "the fence is durable")
		})
	}
}

func TestRestoredCallerThatAdvancedIsFencedOnReconnect(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	completeCall(t, caller, charge, 100)
	restore := backUpDatabase(t, caller)
	completeCall(t, caller, charge, 101)
	callee.Stop()
	restore()
	caller.StartConfirmed()
	var ids []callkernel.CallID
	for request := range 30 {
		ids = append(ids, kerneltest.Call(caller, charge, request))
	}

	callee.Start()
	_, err := charge.Wait(ctx, caller.Kernel, ids[0])
	require.ErrorIs(t, err, callkernel.ErrFenced, "the call must not get the result of the lost call")
	receiveValue(t, caller.Kernel.Done())
	require.ErrorIs(t, caller.Kernel.Shutdown(ctx), callkernel.ErrFenced)
	caller.Kernel = nil
	require.Equal(t, []int{100, 101}, listEffects(t, callee, "charge"))
}

func TestUnprovedDatabaseIsUnconfirmedUntilItsPeerAnswers(t *testing.T) {
	ctx, caller, callee := newUnprovedPair(t)
	caller.Start()
	require.Equal(t, callkernel.ModeUnconfirmed, caller.GetStats().Mode)
	callee.Start()
	require.NoError(t, caller.Kernel.WaitActive(ctx))
	require.Equal(t, callkernel.ModeActive, caller.GetStats().Mode)
}

func TestCopiedDatabaseIsQuarantinedUntilPeersConfirm(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	id := completeCall(t, caller, charge, 1)
	caller.Stop()
	callee.Stop()
	content := readDatabaseFile(t, caller)
	caller.Config.Path += ".copy"
	require.NoError(t, os.WriteFile(caller.Config.Path, content, 0o600))

	require.NoError(t, caller.Open())
	require.Equal(t, callkernel.ModeQuarantined, caller.GetStats().Mode)
	_, err := kerneltest.TryCall(caller, charge, 2)
	require.ErrorIs(t, err, callkernel.ErrFenced)
	_, err = caller.Kernel.GetStatus(ctx, id)
	require.ErrorIs(t, err, callkernel.ErrFenced)

	callee.Start()
	require.NoError(t, caller.Kernel.WaitActive(ctx))
	requireDone(t, caller, charge, id, 1)
}

func TestMovedDatabaseAcceptsTransactionsWhenOpenReturns(t *testing.T) {
	_, caller, _ := startPair(t, handleCharge)
	// After VerifyTimeout, Open correctly returns a quarantined kernel.
	caller.Environment.AdjustLimits = func(limits *base.Limits) { limits.VerifyTimeout = kerneltest.Timeout }
	for range 10 {
		caller.Stop()
		require.NoError(t, os.WriteFile(caller.Config.Path+".copy", readDatabaseFile(t, caller), 0o600))
		caller.Config.Path += ".copy"
		require.NoError(t, caller.Open())
		kerneltest.Call(caller, charge, 1)
	}
}

func TestCallToLostDatabaseIsInDoubtUntilResolved(t *testing.T) {
	ctx, caller, callee := startPair(t, handleLong(charge, sleepForHours))
	doneID, failedID := kerneltest.Call(caller, charge, 1), kerneltest.Call(caller, charge, 2)
	caller.WaitForState(doneID, callkernel.StateRunning)
	caller.WaitForState(failedID, callkernel.StateRunning)
	failure := callkernel.Resolution{State: callkernel.StateFailed, Reason: "the provider has no charge"}
	require.ErrorIs(t, caller.Kernel.ResolveCall(ctx, failedID, failure), callkernel.ErrInvalidArgument)
	callee.Stop()
	kerneltest.WaitUntil(t, "the connection is closed", func() bool { return !getPeerStats(caller, callee).Connected })
	callee.Config.Path += ".empty"
	require.ErrorIs(t, callee.OpenAndGetFence(), callkernel.ErrFenced)

	inDoubtIDs, err := caller.Kernel.RetirePeer(ctx, "payments-1")
	require.NoError(t, err)
	require.ElementsMatch(t, []callkernel.CallID{doneID, failedID}, inDoubtIDs)
	caller.Restart()
	_, err = charge.Wait(ctx, caller.Kernel, doneID)
	require.ErrorIs(t, err, callkernel.ErrInDoubt)
	_, err = caller.Kernel.WaitCancel(ctx, caller.Cancel(doneID))
	require.ErrorIs(t, err, callkernel.ErrInDoubt)

	callee.Config.Path += ".replacement"
	callee.Start()
	completeCall(t, caller, charge, 0)
	for _, response := range []string{"", `"2"`} {
		mistyped := callkernel.Resolution{State: callkernel.StateDone, Response: []byte(response)}
		require.ErrorIs(t, caller.Kernel.ResolveCall(ctx, doneID, mistyped), callkernel.ErrInvalidArgument)
	}
	require.NoError(t, caller.Kernel.ResolveCall(ctx, doneID, callkernel.Resolution{State: callkernel.StateDone, Response: []byte("2")}))
	require.NoError(t, caller.Kernel.ResolveCall(ctx, failedID, failure))
	requireDone(t, caller, charge, doneID, 1)
	require.ErrorIs(t, caller.GetStatus(failedID).Err, callkernel.ErrResolved)
	waitForEffects(t, caller, "done", 0, 1)
	waitForEffects(t, caller, "failed", 2)
	require.Equal(t, []int{0}, listEffects(t, callee, "charge"))
}
