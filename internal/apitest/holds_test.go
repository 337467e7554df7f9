package apitest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func holdRuns(t *testing.T, callee *kerneltest.Node, request callkernel.HoldRequest, ids ...callkernel.CallID) callkernel.HoldReport {
	t.Helper()
	for _, id := range ids {
		request.Calls = append(request.Calls, callkernel.HeldCall{CallID: id})
	}
	report, err := callee.Kernel.HoldRuns(t.Context(), request)
	require.NoError(t, err)
	return report
}

func waitForHeldRuns(t *testing.T, callee *kerneltest.Node, expectedCount int) {
	t.Helper()
	kerneltest.WaitUntil(t, "the runs are held", func() bool { return callee.GetStats().HeldRuns == expectedCount })
}

var hourHold = callkernel.HoldRequest{Name: "test", Duration: time.Hour}

func TestHoldAppliesToLaterCallAndOutlastsRestart(t *testing.T) {
	blocker := newLatch()
	ctx, caller, callee := startPair(t, handleCharge, handleLong(refund, blocker.blockAttempt))
	key := callkernel.WithOrderingKey("account")
	kerneltest.Call(caller, refund, 0, key)
	id := kerneltest.Call(caller, charge, 1, key)
	holdRuns(t, callee, hourHold, id)
	blocker.release()
	waitForHeldRuns(t, callee, 1)
	callee.Restart()
	_, err := kerneltest.CallAndWait(caller, charge, 2)
	require.NoError(t, err)
	require.Equal(t, []int{0, 2}, listEffects(t, callee, "charge"))

	for expectedCount, name := range []string{"other", hourHold.Name} {
		runCount, err := callee.Kernel.ReleaseHolds(ctx, name)
		require.NoError(t, err)
		require.Equal(t, expectedCount, runCount)
	}
	caller.WaitForState(id, callkernel.StateDone)
}

func TestInterruptedRunContinuesAfterItsHoldExpires(t *testing.T) {
	blocker := newLatch()
	_, caller, callee := startPair(t, handleLong(charge, blocker.blockAttempt))
	id := kerneltest.Call(caller, charge, 1)
	receiveValue(t, blocker.arrivals)
	holdRuns(t, callee, callkernel.HoldRequest{Name: "test", Duration: 50 * time.Millisecond, Interrupts: true}, id)
	receiveValue(t, blocker.arrivals)
	blocker.release()
	require.Equal(t, 2, caller.WaitForState(id, callkernel.StateDone).Attempt)
}

func TestHoldReportsChildrenAndSparesRunPastDisableCancel(t *testing.T) {
	blocker := newLatch()
	_, node := startSingleNode(t, handleLong(refund, func(ctx context.Context, run *callkernel.Run, request int) error {
		if err := run.DisableCancel(ctx); err != nil {
			return err
		}
		return blocker.blockAttempt(ctx, run, request)
	}), handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		_, err := refund.CallChild(ctx, run, "detached", request, callkernel.WithDetached(), callkernel.WithDelay(time.Hour))
		if err == nil {
			_, err = refund.RunChild(ctx, run, "attached", request)
		}
		return err
	}))
	id := kerneltest.Call(node, charge, 1)
	receiveValue(t, blocker.arrivals)
	request := hourHold
	request.Interrupts = true
	children := holdRuns(t, node, request, id).Children
	require.Len(t, children, 1)
	childID := children[0].CallID
	require.Equal(t, callkernel.HoldReport{CancelDisabled: []callkernel.CallID{childID}}, holdRuns(t, node, request, childID))

	blocker.release()
	require.Equal(t, 1, node.WaitForState(childID, callkernel.StateDone).Attempt)
	require.Equal(t, stoppedOutcome, node.WaitCancel(node.Cancel(id)))
}

func TestInvalidHoldIsRefused(t *testing.T) {
	ctx, node := startSingleNode(t)
	for expected, request := range map[string]callkernel.HoldRequest{
		"the name of a hold":   {Duration: time.Hour},
		"the duration 0s":      {Name: "test"},
		"exceeds 24h":          {Name: "test", Duration: 25 * time.Hour},
		"limit of one request": {Name: "test", Duration: time.Hour, Calls: make([]callkernel.HeldCall, 2001)},
	} {
		_, err := node.Kernel.HoldRuns(ctx, request)
		require.ErrorContains(t, err, expected)
	}
}
