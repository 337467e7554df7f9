package apitest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func waitUntilQueuedForPermit(t *testing.T, callee *kerneltest.Node, id callkernel.CallID) {
	t.Helper()
	kerneltest.WaitUntil(t, "the run waits for a permit", func() bool {
		activities, err := callee.Kernel.GetRunActivities(t.Context(), id)
		return err == nil && activities[id].RateLimit != nil
	})
}

func TestExhaustedLimitOutlastsRestartAndAllowsCancelsAndDeadlines(t *testing.T) {
	limit := callkernel.WithSharedRateLimit("provider", 1, time.Hour)
	_, caller, callee := startPair(t, func(k *callkernel.Kernel) {
		charge.HandleTx(k, applyCharge, limit)
	}, handleLong(refund, func(context.Context, *callkernel.Run, int) error { return nil }, limit))
	completeCall(t, caller, charge, 1)
	callee.Restart()
	short, long := kerneltest.Call(caller, charge, 2), kerneltest.Call(caller, refund, 3)
	waitUntilQueuedForPermit(t, callee, short)
	waitUntilQueuedForPermit(t, callee, long)
	expiring := kerneltest.Call(caller, refund, 4, callkernel.WithTimeout(50*time.Millisecond))
	require.ErrorIs(t, caller.WaitForState(expiring, callkernel.StateCancelled).Err, callkernel.ErrDeadlineExceeded)
	require.Equal(t, []callkernel.RateLimitStats{{Name: "provider", Count: 1, Period: time.Hour, Share: 1, WaitingRuns: 2, CanBorrow: true}},
		callee.GetStats().RateLimits)
	for _, id := range []callkernel.CallID{short, long} {
		require.Equal(t, stoppedOutcome, caller.WaitCancel(caller.Cancel(id)))
	}
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))
}

func TestSecondStepWaitsForItsOwnPermitUntilTheCancel(t *testing.T) {
	steps := make(chan string, 2)
	_, caller, callee := startPair(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) (err error) {
		for _, name := range []string{"first", "second"} {
			if _, err = callkernel.Do(ctx, run, name, func(context.Context) (int, error) { steps <- name; return 0, nil }); err != nil {
				break
			}
		}
		return err
	}, callkernel.WithRateLimit(1, time.Hour)))
	id := kerneltest.Call(caller, charge, 1)
	caller.WaitForState(id, callkernel.StateRunning)
	waitUntilQueuedForPermit(t, callee, id)
	require.Equal(t, stoppedOutcome, caller.WaitCancel(caller.Cancel(id)))
	require.LessOrEqual(t, len(steps), 1)
}

func TestInvalidRateLimitsAreRefused(t *testing.T) {
	for expected, options := range map[string][2]callkernel.HandlerOption{
		"has the count 0":           {callkernel.WithRateLimit(0, time.Second)},
		"has the period 100ns":      {callkernel.WithRateLimit(1, 100)},
		"shared rate limit":         {callkernel.WithSharedRateLimit("", 1, time.Second)},
		"pass both the same values": {callkernel.WithSharedRateLimit("bank", 1, time.Second), callkernel.WithSharedRateLimit("bank", 2, time.Second)},
	} {
		t.Run(expected, func(t *testing.T) {
			ctx, nodes := newCluster(t, "payments-1")
			require.NoError(t, nodes[0].Open())
			charge.HandleTx(nodes[0].Kernel, applyCharge, options[0])
			if options[1] != nil {
				refund.HandleTx(nodes[0].Kernel, applyCharge, options[1])
			}
			require.ErrorContains(t, nodes[0].Kernel.Start(ctx), expected)
		})
	}
}
