package apitest_test

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// recoverNode recovers a stopped node whose peers are all running.
func recoverNode(t *testing.T, node *kerneltest.Node) callkernel.RecoveryReport {
	t.Helper()
	report, err := callkernel.Recover(node.Cluster.Context, node.Config, callkernel.RecoverOptions{Timeout: kerneltest.Timeout})
	if len(report.Unaccounted) > 0 {
		require.ErrorIs(t, err, callkernel.ErrUnaccounted)
	} else {
		require.NoError(t, err)
	}
	require.Empty(t, report.UnreachablePeers)
	return report
}

func requireEntries(t *testing.T, entries []callkernel.RecoveryEntry, expected ...callkernel.CallID) {
	t.Helper()
	var ids []callkernel.CallID
	for _, entry := range entries {
		ids = append(ids, entry.CallID)
	}
	require.Equal(t, expected, ids)
}

func TestRecoverLeavesIntactDatabaseUnchanged(t *testing.T) {
	_, caller, _ := startPair(t, handleCharge)
	completeCall(t, caller, charge, 1)
	id := kerneltest.Call(caller, charge, 2, callkernel.WithDelay(time.Hour))
	incarnation := caller.GetStats().Incarnation
	caller.Stop()
	report := recoverNode(t, caller)
	require.Empty(t, report.Reason)
	require.Equal(t, incarnation, report.Incarnation)
	caller.Start()
	require.Equal(t, callkernel.StatePending, caller.GetStatus(id).State)
}

func TestRecoveryReportsRemovedPeerWhoseDrainWasUndoneAfterTheBackup(t *testing.T) {
	ctx, booking, owner, removed := newRemovableCluster(t)
	startNode(booking)
	startNode(owner, handleRefund)
	startNode(removed, handleCharge)
	completeCall(t, booking, charge, 1, callkernel.WithAnyInstance())
	require.NoError(t, removed.Kernel.Drain(ctx))
	restore := backUpDatabase(t, booking)
	require.NoError(t, removed.Kernel.CancelDrain(ctx))
	completeCall(t, booking, charge, 2, callkernel.WithAnyInstance())
	require.NoError(t, removed.Kernel.Drain(ctx))
	require.NoError(t, removed.Config.Directory.Replace(listOtherEntries(removed)...))
	completeCall(t, booking, refund, 3, findRoutingKey(0))
	removed.Stop()
	restore()

	report := recoverNode(t, booking)
	require.Len(t, report.Unaccounted, 1)
	require.Equal(t, "payments-2", report.Unaccounted[0].Peer)
}

func TestRecoveryDoesNotLowerTheRevisionOfARedrivenCall(t *testing.T) {
	ctx, caller, _ := startPair(t, handleRefund, refundThenDeclineOnce())
	id := failCharge(caller)
	restore := backUpDatabase(t, caller)
	caller.WaitForState(redriveCall(t, caller, id, callkernel.RedriveOptions{}).NewCallID, callkernel.StateDone)
	redrivenRevision := caller.GetStatus(id).Revision
	restore()
	recoverNode(t, caller)
	caller.Start()

	recovered := caller.GetStatus(id)
	require.Greater(t, recovered.Revision, redrivenRevision)
	require.NoError(t, caller.Kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		inView, err := tx.GetStatus(ctx, id)
		assert.Equal(t, recovered.Revision, inView.Revision)
		return err
	}))
}

func TestRecoveredCalleeReportsLostEffectsAndResumesNoRun(t *testing.T) {
	ctx, caller, callee := startPair(t, handleRefund, handleLong(charge, sleepForHours))
	completeCall(t, caller, refund, 1)
	openID := kerneltest.Call(caller, charge, 1)
	caller.WaitForState(openID, callkernel.StateRunning)
	restore := backUpDatabase(t, callee)
	lostID := completeCall(t, caller, refund, 2)
	restore()

	report := recoverNode(t, callee)
	require.Contains(t, report.Reason, "peer booking-1 has seen position")
	requireEntries(t, report.LostEffects, lostID)
	requireEntries(t, report.AbandonedRuns, openID)
	requireEntries(t, report.InDoubt, openID)
	report.Reason = ""
	require.Equal(t, report, recoverNode(t, callee), "a second recovery changes nothing")

	callee.Start()
	completeCall(t, caller, refund, 3)
	require.Equal(t, []int{1, 3}, listEffects(t, callee, "refund"))
	require.Zero(t, getMethodStats(callee, "payments.charge").OpenRuns)
	_, err := charge.Wait(ctx, caller.Kernel, openID)
	require.ErrorIs(t, err, callkernel.ErrInDoubt)
}

func TestHookOfRecoveredCallRepeatsNoCall(t *testing.T) {
	blocked := newLatch()
	_, caller, callee := newPair(t)
	refundIDs := make(chan callkernel.CallID, 2)
	startNode(callee, handleRefund, handleLong(charge, blocked.blockAttempt))
	startNode(caller, func(k *callkernel.Kernel) {
		charge.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, result intResult) error {
			id, err := refund.Call(ctx, tx, result.Request)
			refundIDs <- id
			return err
		})
	})
	id := kerneltest.Call(caller, charge, 7)
	restore := backUpDatabase(t, caller)
	blocked.release()
	lostRefundID := receiveValue(t, refundIDs)
	requireDone(t, caller, refund, lostRefundID, 7)
	seenRevision := caller.GetStatus(id).Revision
	restore()

	report := recoverNode(t, caller)
	requireEntries(t, report.Recovered, id)
	requireEntries(t, report.LostCalls, lostRefundID)
	caller.Start()
	requireDone(t, caller, charge, id, 7)
	require.Greater(t, caller.GetStatus(id).Revision, seenRevision)
	require.Equal(t, callkernel.StateInDoubt, caller.GetStatus(receiveValue(t, refundIDs)).State)
	require.Equal(t, []int{7}, listEffects(t, callee, "refund"))
}

func TestTimerThatWasDueInBackupDoesNotFireAgain(t *testing.T) {
	_, caller, callee := newPair(t)
	var isHookRepaired atomic.Bool
	hookFailures := make(chan struct{}, 1024)
	startNode(callee, handleCharge)
	startNode(caller, func(k *callkernel.Kernel) {
		reminder.OnFire(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.TimerID, payload int) error {
			if !isHookRepaired.Load() {
				hookFailures <- struct{}{}
				return callkernel.NewError("unrepaired", "the hook fails")
			}
			return insertEffect(ctx, tx, "reminder", payload)
		})
	})
	id := setReminder(caller, time.Millisecond, 1)
	receiveValue(t, hookFailures)
	restore := backUpDatabase(t, caller)
	isHookRepaired.Store(true)
	waitForEffects(t, caller, "reminder", 1)
	completeCall(t, caller, charge, 1)
	restore()

	requireEntries(t, recoverNode(t, caller).InDoubt, id)
	caller.Start()
	completeCall(t, caller, charge, 2)
	require.Empty(t, listEffects(t, caller, "reminder"))
}

func TestForcedRecoveryWithoutPeersGetsLateResult(t *testing.T) {
	blocked := newLatch()
	ctx, caller, callee := startPair(t, handleLong(charge, blocked.blockAttempt))
	runningID := kerneltest.Call(caller, charge, 1)
	caller.WaitForState(runningID, callkernel.StateRunning)
	callee.Stop()
	unsentID := kerneltest.Call(caller, charge, 2)
	caller.Stop()

	report, err := callkernel.Recover(ctx, caller.Config, callkernel.RecoverOptions{Timeout: time.Millisecond, Force: true})
	require.NoError(t, err)
	require.Len(t, report.UnreachablePeers, 1)
	requireEntries(t, report.InDoubt, runningID, unsentID)

	blocked.release()
	caller.Start()
	callee.Start()
	caller.WaitForState(runningID, callkernel.StateDone)
	require.Equal(t, callkernel.StateInDoubt, caller.GetStatus(unsentID).State)
	resolution := callkernel.Resolution{State: callkernel.StatePending}
	require.ErrorContains(t, caller.Kernel.ResolveCall(ctx, unsentID, resolution), "an instance that the recovery did not reach")
	waitForEffects(t, caller, "done", 1)
	caller.Stop()
	recoverNode(t, caller)
	caller.Start()
	require.NoError(t, caller.Kernel.ResolveCall(ctx, unsentID, resolution))
	waitForEffects(t, caller, "done", 1, 2)
	require.Equal(t, []int{1, 2}, listEffects(t, callee, "charge"))
}

func TestCloneDoesNotDisplaceRunningOriginal(t *testing.T) {
	ctx, caller, _ := startPair(t, handleCharge)
	id := completeCall(t, caller, charge, 1)
	clone := &kerneltest.Node{Cluster: caller.Cluster, Config: caller.Config}
	clone.Config.Path, clone.Config.ListenAddress = caller.Config.Path+".clone", kerneltest.ReserveAddress(t)
	caller.Stop()
	require.NoError(t, os.WriteFile(clone.Config.Path, readDatabaseFile(t, caller), 0o600))
	require.NoError(t, caller.Open()) // Before Start, no peer stores a later position.

	require.NoError(t, clone.Open())
	kerneltest.WaitUntil(t, "the clone has found its original", func() bool {
		_, err := clone.Kernel.GetStatus(ctx, id)
		require.ErrorIs(t, err, callkernel.ErrFenced)
		return getPeerStats(clone, caller).LastError != ""
	})
	_, err := clone.Kernel.GetStatus(ctx, id)
	require.ErrorContains(t, err, "another process of that name runs at")
	clone.Stop()
	caller.Restart()
	completeCall(t, caller, charge, 2)
}

func TestRecoveryOfCopyDoesNotRetireRunningOriginal(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	completeCall(t, caller, charge, 1)
	config := callee.Config
	config.Path, config.ListenAddress = callee.Config.Path+".copy", kerneltest.ReserveAddress(t)
	callee.Stop()
	require.NoError(t, os.WriteFile(config.Path, readDatabaseFile(t, callee), 0o600))
	callee.Start()
	completeCall(t, caller, charge, 2)

	_, err := callkernel.Recover(ctx, config, callkernel.RecoverOptions{})
	require.ErrorContains(t, err, "this recovery would retire its database")
	completeCall(t, caller, charge, 3)
	require.Equal(t, []int{1, 2, 3}, listEffects(t, callee, "charge"))

	callee.Stop()
	report, err := callkernel.Recover(ctx, config, callkernel.RecoverOptions{})
	require.NoError(t, err)
	require.Len(t, report.LostEffects, 2)
}

func TestCopyFencesItsOriginalBeforeItRunsAnything(t *testing.T) {
	ctx, caller, _ := startPair(t, handleCharge)
	completeCall(t, caller, charge, 1)
	caller.Stop()
	originalPath := caller.Config.Path
	require.NoError(t, os.WriteFile(originalPath+".copy", readDatabaseFile(t, caller), 0o600))
	caller.Config.Path += ".copy"
	require.NoError(t, caller.Open())
	require.NoError(t, caller.Kernel.WaitActive(ctx))
	caller.Stop()

	caller.Config.Path = originalPath
	require.ErrorIs(t, caller.OpenAndGetFence(), callkernel.ErrFenced)
}

func TestPeerThatLostItsDatabaseCannotConfirmCopy(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	completeCall(t, caller, charge, 1)
	caller.Stop()
	require.NoError(t, os.WriteFile(caller.Config.Path+".copy", readDatabaseFile(t, caller), 0o600))
	caller.Config.Path += ".copy"
	callee.Stop()
	_, err := callkernel.Recover(ctx, callee.Config, callkernel.RecoverOptions{Timeout: time.Millisecond, Force: true})
	require.NoError(t, err)
	callee.Start()
	require.ErrorContains(t, caller.OpenAndGetFence(), "peer payments-1 has lost its own database")
}

func TestWaitErrorNamesMissingWitness(t *testing.T) {
	ctx, caller, _ := newUnprovedPair(t)
	require.NoError(t, caller.Open())
	var id callkernel.CallID
	require.NoError(t, caller.Kernel.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = charge.Call(ctx, tx, 1)
		return err
	}))
	require.NoError(t, caller.Kernel.Start(ctx))
	kerneltest.WaitUntil(t, "a wait has reached the writer before its timeout", func() bool {
		ctx, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
		defer cancel()
		_, err := charge.Wait(ctx, caller.Kernel, id)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		return strings.Contains(err.Error(), "peer payments-1 must still confirm")
	})
}

func TestRecoveredCallKeepsDeadlineAsCause(t *testing.T) {
	ctx, caller, callee := startPair(t, handleLong(charge, sleepForHours))
	// The deadline must pass after the call is bound and the caller has stopped, however slow that is.
	var id callkernel.CallID
	for timeout, deadline := 200*time.Millisecond, time.Now(); !time.Now().Before(deadline); timeout *= 2 {
		caller.Restart()
		deadline = time.Now().Add(timeout)
		id = kerneltest.Call(caller, charge, 1, callkernel.WithDeadline(deadline))
		caller.WaitForStatus(id, func(status callkernel.Status) bool { return status.State != callkernel.StatePending })
		caller.Stop()
	}
	restore := backUpDatabase(t, caller)
	caller.WaitForState(id, callkernel.StateCancelled)
	require.Zero(t, getMethodStats(callee, charge.String()).OpenRuns)
	restore()

	require.NotEmpty(t, recoverNode(t, caller).Recovered)
	caller.Start()
	_, err := charge.Wait(ctx, caller.Kernel, id)
	require.ErrorIs(t, err, callkernel.ErrDeadlineExceeded)
}

func TestCalleeReportsLostEffectOfCallThatItsCallerRecovered(t *testing.T) {
	_, caller, callee := startPair(t, handleCharge)
	completeCall(t, caller, charge, 1)
	recoverUnboundCall := func(request int) callkernel.CallID {
		caller.Stop()
		callee.Stop()
		caller.Start()
		id := kerneltest.Call(caller, charge, request)
		restoreCaller := backUpDatabase(t, caller)
		callee.Start()
		requireDone(t, caller, charge, id, request)
		restoreCaller()
		requireEntries(t, recoverNode(t, caller).Recovered, id)
		caller.Start()
		return id
	}
	recoverUnboundCall(2)
	restoreCallee := backUpDatabase(t, callee)
	lostID := recoverUnboundCall(3)
	restoreCallee()
	requireEntries(t, recoverNode(t, callee).LostEffects, lostID)
}

func TestRecoveryOfRetiredSingleCopyNeedsForce(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	completeCall(t, caller, charge, 1)
	callee.Stop()
	retiredConfig := callee.Config
	retiredConfig.ListenAddress = kerneltest.ReserveAddress(t)
	successorPath := callee.Config.Path + ".successor"
	require.NoError(t, os.WriteFile(successorPath, readDatabaseFile(t, callee), 0o600))
	callee.Config.Path = successorPath
	_, err := callkernel.Recover(ctx, callee.Config, callkernel.RecoverOptions{Force: true})
	require.NoError(t, err)
	callee.Start()
	completeCall(t, caller, charge, 2)

	_, err = callkernel.Recover(ctx, retiredConfig, callkernel.RecoverOptions{})
	require.ErrorContains(t, err, "was replaced by incarnation")
	require.ErrorContains(t, err, "--force")
	completeCall(t, caller, charge, 3)
	require.Equal(t, []int{1, 2, 3}, listEffects(t, callee, "charge"))

	callee.Stop()
	_, err = callkernel.Recover(ctx, retiredConfig, callkernel.RecoverOptions{})
	require.ErrorContains(t, err, "was replaced by incarnation", "the successor is only stopped")
	report, err := callkernel.Recover(ctx, retiredConfig, callkernel.RecoverOptions{Force: true})
	require.NoError(t, err)
	require.Len(t, report.LostEffects, 2)
}
