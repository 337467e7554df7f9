package apitest_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func pauseMethod(t *testing.T, callee *kerneltest.Node, method string) callkernel.Pause {
	t.Helper()
	pause, err := callee.Kernel.Pause(t.Context(), callkernel.PauseRequest{Method: method, Reason: "outage", Operator: "ada"})
	require.NoError(t, err)
	return pause
}

func resumeMethod(t *testing.T, callee *kerneltest.Node, method string) {
	t.Helper()
	wasPaused, err := callee.Kernel.Resume(t.Context(), method)
	require.NoError(t, err)
	require.True(t, wasPaused)
}

func waitUntilPaused(t *testing.T, callee *kerneltest.Node, id callkernel.CallID) {
	t.Helper()
	kerneltest.WaitUntil(t, "the run is paused", func() bool {
		activities, err := callee.Kernel.GetRunActivities(t.Context(), id)
		return err == nil && activities[id].IsPaused
	})
}

func TestPausedMethodAcceptsCallsAndCancelsAcrossRestart(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge, handleRefund)
	pause := pauseMethod(t, callee, charge.String())
	waiting, cancelled := kerneltest.Call(caller, charge, 1), kerneltest.Call(caller, charge, 2)
	expiring := kerneltest.Call(caller, charge, 3, callkernel.WithTimeout(50*time.Millisecond))
	waitUntilPaused(t, callee, waiting)
	callee.Restart()
	_, err := callee.Kernel.ReleaseHolds(ctx)
	require.NoError(t, err)
	require.Equal(t, []callkernel.Pause{pause}, callee.GetStats().Pauses)
	require.Equal(t, pause, pauseMethod(t, callee, charge.String()))
	require.Equal(t, stoppedOutcome, caller.WaitCancel(caller.Cancel(cancelled)))
	require.ErrorIs(t, caller.WaitForState(expiring, callkernel.StateCancelled).Err, callkernel.ErrDeadlineExceeded)
	_, err = kerneltest.CallAndWait(caller, refund, 4)
	require.NoError(t, err)
	require.Empty(t, listEffects(t, callee, "charge"))

	resumeMethod(t, callee, charge.String())
	requireDone(t, caller, charge, waiting, 1)
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))
}

func TestRunningAttemptContinuesUntilItsNextWait(t *testing.T) {
	blocker := newLatch()
	_, node := startSingleNode(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		if err := run.DisableCancel(ctx); err != nil {
			return err
		}
		if err := blocker.blockAttempt(ctx, run, request); err != nil || request == 1 {
			return err
		}
		return run.Sleep(ctx, "sleep", time.Millisecond)
	}))
	finishing, sleeping := kerneltest.Call(node, charge, 1), kerneltest.Call(node, charge, 2)
	receiveValue(t, blocker.arrivals)
	receiveValue(t, blocker.arrivals)
	require.Equal(t, 2, pauseMethod(t, node, "").RunningAttempts)
	blocker.release()
	requireDone(t, node, charge, finishing, 1)
	waitUntilPaused(t, node, sleeping)
	kerneltest.WaitUntil(t, "no attempt runs", func() bool { return node.GetStats().Pauses[0].RunningAttempts == 0 })
	require.Equal(t, []int{1}, listEffects(t, node, "charge"))
	resumeMethod(t, node, "")
	require.Equal(t, 1, node.WaitForState(sleeping, callkernel.StateDone).Attempt)
}

func TestBacklogOfPausedMethodStaysAtItsCaller(t *testing.T) {
	const callCount = 600
	_, caller, callee := startPair(t, handleCharge, handleRefund)
	pauseMethod(t, callee, charge.String())
	ids := make([]callkernel.CallID, callCount)
	caller.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		for index := 0; index < callCount && err == nil; index++ {
			ids[index], err = charge.Call(ctx, tx, index)
		}
		return err
	})
	for request := range 10 { // Each is a round trip in which the callee could grant a turn.
		_, err := kerneltest.CallAndWait(caller, refund, request)
		require.NoError(t, err)
	}
	require.Greater(t, getMethodStats(caller, charge.String()).BacklogCalls, callCount/2)
	resumeMethod(t, callee, charge.String())
	requireAllDone(t, caller, charge, ids)
}

func TestResumeEndsOnlyThePauseThatItNames(t *testing.T) {
	ctx, node := startSingleNode(t, handleCharge, handleRefund)
	pauseMethod(t, node, "")
	pauseMethod(t, node, charge.String())
	_, err := node.Kernel.Resume(ctx, refund.String())
	require.ErrorContains(t, err, `its whole service is paused; run "callkernel resume payments"`)
	resumeMethod(t, node, "")
	require.True(t, getMethodStats(node, charge.String()).IsPaused)
	require.False(t, getMethodStats(node, refund.String()).IsPaused)
	wasPaused, err := node.Kernel.Resume(ctx, "")
	require.NoError(t, err)
	require.False(t, wasPaused)
}

func TestInvalidPauseIsRefused(t *testing.T) {
	ctx, node := startSingleNode(t, handleCharge)
	for expected, request := range map[string]callkernel.PauseRequest{
		"no handler for payments.chrge, only for: payments.charge; --force": {Method: "payments.chrge"},
		"is not payments.NAME":      {Method: "booking.book"},
		"must start with":           {Method: "payments.*", Force: true},
		"the reason has 1025 bytes": {Reason: strings.Repeat("x", 1025)},
	} {
		_, err := node.Kernel.Pause(ctx, request)
		require.ErrorContains(t, err, expected)
	}
	require.Empty(t, node.GetStats().Pauses)
	_, err := node.Kernel.Pause(ctx, callkernel.PauseRequest{Method: "payments.later", Force: true})
	require.NoError(t, err)
}

func TestFormatGateRefusesPauseButNotTermination(t *testing.T) {
	ctx, nodes := newCluster(t, "payments-1")
	node := nodes[0]
	node.Config.KeepOldFormats = true
	startNode(node, handleLong(charge, sleepForHours))
	_, err := node.Kernel.Pause(ctx, callkernel.PauseRequest{})
	require.ErrorContains(t, err, "cannot pause until its service has database format 8")
	id := kerneltest.Call(node, charge, 1)
	node.WaitForState(id, callkernel.StateRunning)
	require.NoError(t, node.Kernel.TerminateRun(ctx, callkernel.TerminateRequest{CallID: id}))
	require.ErrorIs(t, node.WaitForState(id, callkernel.StateFailed).Err, callkernel.ErrTerminated)
}

func TestTerminationFencesHandlerPastDisableCancelAndRunsHooks(t *testing.T) {
	stepErrors, hasStarted := make(chan error, 1), make(chan struct{})
	ctx, nodes := newCluster(t, "payments-1")
	node := nodes[0]
	startNode(node, handleRefund, recordAborts, recordResults, func(k *callkernel.Kernel) {
		refund.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, child intResult) error {
			return insertEffect(ctx, tx, "compensated", child.Request)
		})
	}, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		if _, err := refund.RunChild(ctx, run, "child", request); err != nil {
			return err
		}
		if err := run.DisableCancel(ctx); err != nil {
			return err
		}
		_, err := callkernel.Do(ctx, run, "pay", func(ctx context.Context) (int, error) {
			close(hasStarted)
			<-ctx.Done()
			return 0, nil
		})
		stepErrors <- err
		return nil // The effect must not commit.
	}))
	id := kerneltest.Call(node, charge, 7)
	receiveValue(t, hasStarted)
	cancelID := node.Cancel(id)
	request := callkernel.TerminateRequest{CallID: id, Reason: "closed account", Operator: "ada"}
	require.NoError(t, node.Kernel.TerminateRun(ctx, request))
	require.ErrorIs(t, receiveValue(t, stepErrors), callkernel.ErrTerminated)
	require.Equal(t, callkernel.CancelOutcome{State: callkernel.StateFailed}, node.WaitCancel(cancelID))
	require.EqualError(t, node.GetStatus(id).Err, "terminated: call "+id.String()+" was terminated by ada: closed account")
	for _, kind := range []string{"terminated", "compensated", "failed"} {
		waitForEffects(t, node, kind, 7)
	}
	require.Empty(t, listEffects(t, node, "charge"))
	repetitionErr := node.Kernel.TerminateRun(ctx, request)
	require.Contains(t, []callkernel.Code{callkernel.CodeCallFinished, callkernel.CodeUnknownCall}, callkernel.GetCode(repetitionErr))
}

func TestTerminationFindsRunThatWaitsOnDisk(t *testing.T) {
	node := newEvictingNode(t)
	startNode(node, handleLong(charge, waitForAbsentSignal))
	id := kerneltest.Call(node, charge, 1)
	kerneltest.WaitUntil(t, "the run is evicted", func() bool {
		return node.QueryInt("SELECT coalesce(sum(runs), 0) FROM callkernel_evicted_counts") == 1
	})
	require.NoError(t, node.Kernel.TerminateRun(t.Context(), callkernel.TerminateRequest{CallID: id}))
	require.ErrorIs(t, node.WaitForState(id, callkernel.StateFailed).Err, callkernel.ErrTerminated)
	require.ErrorIs(t, node.Kernel.TerminateRun(t.Context(), callkernel.TerminateRequest{}), callkernel.ErrInvalidArgument)
}

func TestFilterSelectsByErrorCodeAndRedriveWaitsForResume(t *testing.T) {
	var isFixed atomic.Bool
	codes := []callkernel.Code{"card_declined", "provider_down", "expired"}
	ctx, node := startSingleNode(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		switch {
		case isFixed.Load():
			return nil
		case request == len(codes):
			return waitForAbsentSignal(ctx, run, request)
		}
		return callkernel.Permanent(callkernel.NewError(codes[request], "refused"))
	}))
	ids := callRange(node, charge, len(codes)+1)
	node.WaitForState(ids[3], callkernel.StateRunning)
	require.NoError(t, node.Kernel.TerminateRun(ctx, callkernel.TerminateRequest{CallID: ids[3]}))
	for _, id := range ids {
		node.WaitForState(id, callkernel.StateFailed)
	}
	findIDs := func(filter callkernel.CallFilter) (found []callkernel.CallID) {
		for status, err := range node.Kernel.FindCalls(ctx, filter) {
			require.NoError(t, err)
			found = append(found, status.CallID)
		}
		return found
	}
	require.Equal(t, ids[1:3], findIDs(callkernel.CallFilter{ErrorCodes: codes[1:]}))
	require.Equal(t, ids[1:], findIDs(callkernel.CallFilter{ExcludedErrorCodes: codes[:1]}))
	require.Equal(t, ids[:3], findIDs(callkernel.CallFilter{Redrivable: true}))
	require.Equal(t, ids[3:], findIDs(callkernel.CallFilter{Redrivable: true, ErrorCodes: []callkernel.Code{callkernel.CodeTerminated}}))

	isFixed.Store(true)
	pauseMethod(t, node, charge.String())
	results, err := node.Kernel.RedriveCalls(ctx, ids[3:], callkernel.RedriveOptions{})
	require.NoError(t, err)
	waitUntilPaused(t, node, results[0].NewCallID)
	resumeMethod(t, node, charge.String())
	requireDone(t, node, charge, results[0].NewCallID, 3)
}
