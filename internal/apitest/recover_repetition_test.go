package apitest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestSecondLossListsEntriesOfFirstSeparately(t *testing.T) {
	_, caller, callee := startPair(t, handleCharge)
	completeCall(t, caller, charge, 1)
	restore := backUpDatabase(t, callee)
	firstID := completeCall(t, caller, charge, 2)
	restore()
	requireEntries(t, recoverNode(t, callee).LostEffects, firstID)
	callee.Start()

	restore = backUpDatabase(t, callee)
	secondID := completeCall(t, caller, charge, 3)
	restore()
	for range 2 {
		report := recoverNode(t, callee)
		requireEntries(t, report.LostEffects, secondID)
		requireEntries(t, report.EarlierLostEffects, firstID)
	}
}

// Caller and callee both lose a call whose handler has made a call to an intact third instance.
func TestResubmittedCallRepeatsNoCallOfItsHandler(t *testing.T) {
	for _, kind := range []string{"short", "long"} {
		t.Run(kind, func(t *testing.T) {
			ctx, nodes := newCluster(t, "front-1", "booking-1", "payments-1")
			front, booking, payments := nodes[0], nodes[1], nodes[2]
			chargeIDs := make(chan callkernel.CallID, 2)
			callCharge := func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
				id, err := charge.Call(ctx, tx, request)
				chargeIDs <- id
				return 0, err
			}
			startNode(payments, handleCharge)
			startNode(front)
			startNode(booking, func(k *callkernel.Kernel) {
				if kind == "short" {
					book.HandleTx(k, callCharge)
					return
				}
				book.Handle(k, func(_ context.Context, _ *callkernel.Run, request int) (intCommit, error) {
					return func(ctx context.Context, tx *callkernel.Tx) (int, error) { return callCharge(ctx, tx, request) }, nil
				})
			})
			restoreBooking := backUpDatabase(t, booking)
			booking.Stop()
			front.Restart() // Without a session, the call stays unbound.
			id := kerneltest.Call(front, book, 7)
			restoreFront := backUpDatabase(t, front)
			booking.Start()
			requireDone(t, booking, charge, receiveValue(t, chargeIDs), 7)
			restoreFront()
			restoreBooking()

			_, err := callkernel.Recover(ctx, booking.Config, callkernel.RecoverOptions{Timeout: 100 * time.Millisecond, Force: true})
			require.NoError(t, err)
			booking.Start()
			_, err = callkernel.Recover(ctx, front.Config, callkernel.RecoverOptions{Timeout: kerneltest.Timeout, Force: true})
			require.ErrorIs(t, err, callkernel.ErrUnaccounted)
			front.Start()
			require.NoError(t, front.Kernel.ResolveCall(ctx, id, callkernel.Resolution{State: callkernel.StatePending}))
			front.WaitForState(id, callkernel.StateDone)
			require.Equal(t, callkernel.StateInDoubt, booking.GetStatus(receiveValue(t, chargeIDs)).State)
			require.Equal(t, []int{7}, listEffects(t, payments, "charge"))
		})
	}
}

func TestRecoverForcesReplicaOnlyOnRequest(t *testing.T) {
	ctx, nodes := newCluster(t, "payments-1", "payments-2")
	directory := nodes[0].Cluster.Directory
	require.NoError(t, directory.ReplaceWithServices([]callkernel.Service{{Name: "payments", Replicas: 2}}, directory.ListInstances()...))
	for _, node := range nodes {
		require.NoError(t, node.Open())
	}
	require.NoError(t, nodes[0].Kernel.WaitActive(ctx))
	ended, cancel := context.WithCancel(ctx)
	cancel()
	for _, node := range nodes {
		_ = node.Kernel.Shutdown(ended) // The second node has lost its majority.
		node.Kernel = nil
	}
	_, err := callkernel.Recover(ctx, nodes[0].Config, callkernel.RecoverOptions{Timeout: 500 * time.Millisecond})
	require.ErrorContains(t, err, "other replicas may have later commits")
}

func TestSecondLossListsEntriesOfPeerThatFirstRecoveryMissedAsNew(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	restore := backUpDatabase(t, callee)
	lostID := completeCall(t, caller, charge, 1)
	caller.Stop()
	restore()
	report, err := callkernel.Recover(ctx, callee.Config, callkernel.RecoverOptions{Timeout: 100 * time.Millisecond, Force: true})
	require.NoError(t, err)
	require.Empty(t, report.LostEffects)
	caller.Start()
	callee.Start()
	completeCall(t, caller, charge, 2)

	backUpDatabase(t, callee)()
	for _, isForced := range []bool{true, false} {
		report, err = callkernel.Recover(ctx, callee.Config, callkernel.RecoverOptions{Timeout: kerneltest.Timeout, Force: isForced})
		require.NoError(t, err)
		requireEntries(t, report.LostEffects, lostID)
		require.Empty(t, report.EarlierLostEffects)
	}
}

func TestCallResolvedAsDoneIsListedOnlyAfterAnotherLoss(t *testing.T) {
	ctx, caller, callee := startPair(t, handleLong(charge, sleepForHours))
	id := kerneltest.Call(caller, charge, 1)
	caller.WaitForState(id, callkernel.StateRunning)
	restore := backUpDatabase(t, callee)
	caller.WaitForState(kerneltest.Call(caller, charge, 2), callkernel.StateRunning)
	restore()
	requireEntries(t, recoverNode(t, callee).AbandonedRuns, id)
	require.NoError(t, caller.Kernel.ResolveCall(ctx, id, callkernel.Resolution{State: callkernel.StateDone, Response: []byte("1")}))
	caller.Restart()
	report := recoverNode(t, callee)
	require.Empty(t, report.LostEffects)
	require.Empty(t, report.Unaccounted)

	restore()
	options := callkernel.RecoverOptions{Timeout: kerneltest.Timeout}
	_, err := callkernel.Recover(ctx, callee.Config, options)
	require.ErrorContains(t, err, "this database was replaced", "the rollback undoes a recovery")
	options.Force = true
	report, err = callkernel.Recover(ctx, callee.Config, options)
	if len(report.Unaccounted) > 0 {
		require.ErrorIs(t, err, callkernel.ErrUnaccounted)
	} else {
		require.NoError(t, err)
	}
	require.Empty(t, report.UnreachablePeers)
	requireEntries(t, report.LostEffects, id)
}

func TestResultHookOfRestoredCallThatIsSentAgainRepeatsNoCall(t *testing.T) {
	ctx, nodes := newCluster(t, "booking-1", "payments-1")
	booking, payments := nodes[0], nodes[1]
	blocker, chargeIDs := newLatch(), make(chan callkernel.CallID, 2)
	startNode(payments, handleCharge)
	startNode(booking, handleLong(book, blocker.blockAttempt), func(k *callkernel.Kernel) {
		book.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, result intResult) error {
			id, err := charge.Call(ctx, tx, result.Request)
			chargeIDs <- id
			return err
		})
	})
	id := kerneltest.Call(booking, book, 7)
	restore := backUpDatabase(t, booking)
	blocker.release()
	requireDone(t, booking, charge, receiveValue(t, chargeIDs), 7)
	restore()
	recoverNode(t, booking)
	booking.Start()

	require.NoError(t, booking.Kernel.ResolveCall(ctx, id, sendAgain))
	booking.WaitForState(receiveValue(t, chargeIDs), callkernel.StateInDoubt)
	require.Equal(t, []int{7}, listEffects(t, payments, "charge"))
}

func TestResubmittedRunRepeatsNoCallOutsideItsCommit(t *testing.T) {
	ctx, nodes := newCluster(t, "gateway-1", "booking-1", "payments-1")
	gateway, booking, payments := nodes[0], nodes[1], nodes[2]
	blocker := newLatch()
	startNode(payments, handleCharge)
	startNode(gateway)
	startNode(booking, func(k *callkernel.Kernel) {
		handleLong(book, func(ctx context.Context, run *callkernel.Run, request int) error {
			if _, err := charge.CallAndWait(ctx, k, request, callkernel.WithIdempotencyKey("deposit")); err != nil {
				return err
			}
			return blocker.blockAttempt(ctx, run, request)
		})(k)
	})
	require.NoError(t, booking.Kernel.WaitActive(ctx))
	restore := backUpDatabase(t, booking)
	id := kerneltest.Call(gateway, book, 7)
	waitForEffects(t, payments, "charge", 7)
	restore()
	recoverNode(t, booking)
	blocker.release()
	booking.Start()

	require.NoError(t, gateway.Kernel.ResolveCall(ctx, id, sendAgain))
	kerneltest.WaitUntil(t, "the new run has made its call", func() bool { return getMethodStats(booking, "payments.charge").CallsStarted == 1 })
	chargeID := kerneltest.Call(booking, charge, 7, callkernel.WithIdempotencyKey("deposit"))
	require.NoError(t, booking.Kernel.ResolveCall(ctx, chargeID, callkernel.Resolution{State: callkernel.StateDone, Response: []byte("7")}))
	gateway.WaitForState(id, callkernel.StateDone)
	require.Equal(t, []int{7}, listEffects(t, payments, "charge"))
}

// A backup does not say whether its incomplete recovery was that of a forced replica.
func TestBackupAfterIncompleteRecoveryKeepsPossibleDuplicateInDoubt(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	completeCall(t, caller, charge, 1)
	unsentID := kerneltest.Call(caller, charge, 2, callkernel.WithDelay(time.Hour))
	restore := backUpDatabase(t, caller)
	lostID := completeCall(t, caller, charge, 2)
	callee.Stop()
	restore()
	report, err := callkernel.Recover(ctx, caller.Config, callkernel.RecoverOptions{Timeout: 100 * time.Millisecond, Force: true})
	require.NoError(t, err)
	require.Len(t, report.UnreachablePeers, 1)
	caller.Start()
	restore = createMarkedBackup(t, caller.Config.Path)
	caller.Stop()
	restore()

	callee.Start()
	requireEntries(t, recoverNode(t, caller).LostCalls, lostID)
	caller.Start()
	require.ErrorContains(t, caller.Kernel.ResolveCall(ctx, unsentID, callkernel.Resolution{State: callkernel.StatePending}), "under another id")
}
