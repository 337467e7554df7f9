package apitest_test

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var sendAgain = callkernel.Resolution{State: callkernel.StatePending}

// listExtraEffects reads the report as a script does.
func listExtraEffects(t *testing.T, report callkernel.RecoveryReport) []callkernel.RecoveryEntry {
	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	var decoded struct {
		Entries []callkernel.RecoveryEntry `json:"extra_effects"`
	}
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	return decoded.Entries
}

func startCoordinator(t *testing.T) (ctx context.Context, gateway, booking, payments *kerneltest.Node) {
	ctx, nodes := newCluster(t, "gateway-1", "booking-1", "payments-1")
	startNode(nodes[2], handleCharge)
	startNode(nodes[1], chargeAndSleep)
	startNode(nodes[0])
	require.NoError(t, nodes[1].Kernel.WaitActive(ctx))
	return ctx, nodes[0], nodes[1], nodes[2]
}

func TestParentWithKnownChildrenIsNotSentAgain(t *testing.T) {
	ctx, gateway, booking, payments := startCoordinator(t)
	ids := callRange(gateway, book, 10)
	for _, id := range ids {
		gateway.WaitForStatus(id, hasProgress)
	}
	restore := backUpDatabase(t, booking)
	kerneltest.WaitUntil(t, "a peer has seen a later commit", func() bool { return getPeerStats(gateway, booking).Connected })
	restore()
	require.Len(t, recoverNode(t, booking).AbandonedRuns, 10)
	booking.Start()
	gateway.Restart()

	for _, id := range ids {
		require.ErrorContains(t, gateway.Kernel.ResolveCall(ctx, id, sendAgain), "its abandoned run has made child calls")
		require.NoError(t, gateway.Kernel.ResolveCall(ctx, id, callkernel.Resolution{State: callkernel.StateFailed}))
	}
	require.ElementsMatch(t, makeRange(10), listEffects(t, payments, "charge"))
}

func TestChildOfResubmittedParentStartsInDoubt(t *testing.T) {
	ctx, gateway, booking, payments := startCoordinator(t)
	restore := backUpDatabase(t, booking)
	id := kerneltest.Call(gateway, book, 7)
	gateway.WaitForStatus(id, hasProgress)
	restore()
	require.Len(t, recoverNode(t, booking).LostCalls, 1)
	booking.Start()

	require.NoError(t, gateway.Kernel.ResolveCall(ctx, id, sendAgain))
	kerneltest.WaitUntil(t, "the new run has made its child", func() bool { return getMethodStats(booking, "payments.charge").CallsStarted == 1 })
	require.Equal(t, 1, getMethodStats(booking, "payments.charge").InDoubtCalls)
	require.Equal(t, []int{7}, listEffects(t, payments, "charge"))
}

func TestCallThatItsCalleeStillRunsIsNotResolved(t *testing.T) {
	blocker := newLatch()
	ctx, caller, callee := startPair(t, handleRefund, handleLong(charge, blocker.blockAttempt))
	completeCall(t, caller, refund, 0)
	acknowledgedID := kerneltest.Call(caller, charge, 1)
	caller.WaitForState(acknowledgedID, callkernel.StateRunning)
	callee.Stop()
	caller.Restart()
	unboundID := kerneltest.Call(caller, charge, 2)
	restore := backUpDatabase(t, caller)
	callee.Start()
	caller.WaitForState(unboundID, callkernel.StateRunning)
	restore()
	recoverNode(t, caller)
	caller.Start()

	for _, id := range []callkernel.CallID{acknowledgedID, unboundID} {
		for _, state := range []callkernel.State{callkernel.StatePending, callkernel.StateCancelled, callkernel.StateFailed} {
			require.ErrorContains(t, caller.Kernel.ResolveCall(ctx, id, callkernel.Resolution{State: state}), "its callee has received it")
		}
	}
	blocker.release()
	waitForEffects(t, caller, "done", 1, 2)
	require.ElementsMatch(t, []int{1, 2}, listEffects(t, callee, "charge"))
}

func TestReportListsCallsThatRolledBackCalleeDecidedDifferently(t *testing.T) {
	var isRolledBack atomic.Bool
	blocker := newLatch()
	_, caller, callee := startPair(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		switch {
		case !isRolledBack.Load() && request == 1:
			<-ctx.Done()
			return ctx.Err()
		case !isRolledBack.Load():
			return blocker.blockAttempt(ctx, run, request)
		case request == 2:
			return callkernel.Permanent(errDeclined)
		}
		return nil
	}))
	cancelledID, doneID := kerneltest.Call(caller, charge, 1), kerneltest.Call(caller, charge, 2)
	caller.WaitForState(cancelledID, callkernel.StateRunning)
	caller.WaitForState(doneID, callkernel.StateRunning)
	restore := backUpDatabase(t, callee)
	require.Equal(t, stoppedOutcome, caller.WaitCancel(caller.Cancel(cancelledID)))
	blocker.release()
	requireDone(t, caller, charge, doneID, 2)
	caller.Stop()
	restore()
	isRolledBack.Store(true)
	callee.StartConfirmed()
	kerneltest.WaitUntil(t, "both runs have ended again", func() bool { return getMethodStats(callee, "payments.charge").OpenRuns == 0 })
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))
	callee.Stop()
	caller.Start()

	report := recoverNode(t, callee)
	requireEntries(t, listExtraEffects(t, report), cancelledID)
	requireEntries(t, report.LostEffects, doneID)
}

func TestReportListsCallsThatRolledBackCallerDecidedDifferently(t *testing.T) {
	ctx, nodes := newCluster(t, "booking-1", "payments-1", "payments-2")
	caller, firstCallee, secondCallee := nodes[0], nodes[1], nodes[2]
	startNode(firstCallee, handleCharge)
	startNode(caller)
	completeCall(t, caller, charge, 0)
	firstCallee.Stop()
	caller.Restart()
	repeatedID, cancelledID := kerneltest.Call(caller, charge, 1), kerneltest.Call(caller, charge, 2)
	restore := backUpDatabase(t, caller)
	firstCallee.Start()
	waitForEffects(t, firstCallee, "charge", 0, 1, 2)
	firstCallee.Stop()
	restore()
	caller.StartConfirmed()
	require.Equal(t, stoppedOutcome, caller.WaitCancel(caller.Cancel(cancelledID)))
	startNode(secondCallee, handleCharge)
	requireDone(t, caller, charge, repeatedID, 1)
	caller.Stop()
	firstCallee.Start()
	require.NoError(t, firstCallee.Kernel.WaitActive(ctx))

	extraEffects := listExtraEffects(t, recoverNode(t, caller))
	requireEntries(t, extraEffects, repeatedID, cancelledID)
	require.Equal(t, "payments-1", extraEffects[0].Callee)
}

func TestAbandonedRunIsUndoneOnceItsCallHasFailed(t *testing.T) {
	ctx, nodes := newCluster(t, "gateway-1", "booking-1", "payments-1")
	gateway, booking, payments := nodes[0], nodes[1], nodes[2]
	refundIDs := make(chan callkernel.CallID, 16)
	startNode(payments, handleCharge, handleRefund)
	startNode(booking, handleLong(book, chargeChildAndSleep), func(k *callkernel.Kernel) {
		charge.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, result intResult) error {
			id, err := refund.Call(ctx, tx, result.Request)
			refundIDs <- id
			return err
		})
		book.OnAbort(k, func(_ context.Context, _ *callkernel.AbortedRun, request int) (callkernel.TxFunc, error) {
			return func(ctx context.Context, tx *callkernel.Tx) error { return insertEffect(ctx, tx, "abort", request) }, nil
		})
	})
	startNode(gateway)
	ids := callRange(gateway, book, 2)
	for _, id := range ids {
		gateway.WaitForStatus(id, hasProgress)
	}
	booking.Stop()
	_, err := callkernel.Recover(ctx, booking.Config, callkernel.RecoverOptions{Timeout: kerneltest.Timeout, Force: true})
	require.NoError(t, err)
	require.NoError(t, gateway.Kernel.ResolveCall(ctx, ids[0], callkernel.Resolution{State: callkernel.StateDone, Response: []byte("0")}))
	booking.Start()
	booking.Restart()
	require.NoError(t, gateway.Kernel.ResolveCall(ctx, ids[1], callkernel.Resolution{State: callkernel.StateCancelled}))

	waitForEffects(t, booking, "abort", 1)
	refundID := receiveValue(t, refundIDs)
	require.ErrorContains(t, booking.Kernel.ResolveCall(ctx, refundID, sendAgain), "lost commits may have made it under another id")
	require.NoError(t, booking.Kernel.ResolveCall(ctx, refundID, callkernel.Resolution{State: callkernel.StatePending, Force: true}))
	require.NoError(t, booking.Kernel.Drain(ctx))
	require.Equal(t, []int{1}, listEffects(t, payments, "refund"))
	require.Equal(t, []int{1}, listEffects(t, booking, "abort"))
}

func TestAbandonedRunIsUndoneAfterItsCancelledCallBecameSummary(t *testing.T) {
	ctx, nodes := newCluster(t, "gateway-1", "booking-1", "payments-1")
	gateway, booking, payments := nodes[0], nodes[1], nodes[2]
	startNode(payments, handleCharge)
	startNode(booking, handleLong(book, chargeChildAndSleep), func(k *callkernel.Kernel) {
		book.OnAbort(k, func(_ context.Context, _ *callkernel.AbortedRun, request int) (callkernel.TxFunc, error) {
			return func(ctx context.Context, tx *callkernel.Tx) error { return insertEffect(ctx, tx, "abort", request) }, nil
		})
	})
	gateway.Config.Retention = 100 * time.Millisecond
	startNode(gateway)
	id := kerneltest.Call(gateway, book, 7, callkernel.WithIdempotencyKey("order-7"))
	gateway.WaitForStatus(id, hasProgress)
	booking.Stop()
	_, err := callkernel.Recover(ctx, booking.Config, callkernel.RecoverOptions{Timeout: kerneltest.Timeout, Force: true})
	require.NoError(t, err)
	require.NoError(t, gateway.Kernel.ResolveCall(ctx, id, callkernel.Resolution{State: callkernel.StateCancelled}))
	kerneltest.WaitUntil(t, "the call is a summary", func() bool { return gateway.QueryInt(`SELECT count(*) FROM callkernel_summaries`) == 1 })

	booking.Start()
	waitForEffects(t, booking, "abort", 7)
}
