package apitest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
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

// A new attempt would repeat the work before its step, outlast its permit again, and so never reach the step.
func TestAttemptKeepsItsGoroutineWhileItWaitsForAPermit(t *testing.T) {
	_, caller, callee := newPair(t)
	callee.Environment.AdjustLimits = func(limits *base.Limits) { limits.MaxParkedAttempts = 1 }
	startNode(callee, handleLong(refund, sleepForHours), handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) (err error) {
		for _, name := range []string{"first", "second"} {
			if err == nil {
				_, err = callkernel.Do(ctx, run, name, func(context.Context) (int, error) { return 0, nil })
			}
		}
		return err
	}, callkernel.WithRateLimit(20, time.Second)))
	startNode(caller)
	kerneltest.Call(caller, refund, 1)
	kerneltest.WaitUntil(t, "a run sleeps", func() bool { return callee.QueryInt("SELECT count(*) FROM callkernel_steps") == 1 })
	completeCall(t, caller, charge, 1)
	require.Zero(t, callee.GetStats().Events["attempt_suspended"])
}

func TestFormatGateKeepsTheLimitAndDropsThePrecedence(t *testing.T) {
	_, nodes := newCluster(t, "payments-1")
	node, infos := nodes[0], make(chan callkernel.CallInfo, 1)
	node.Config.KeepOldFormats = true
	startNode(node, handleLong(charge, func(_ context.Context, run *callkernel.Run, _ int) error {
		infos <- run.Info()
		return nil
	}, callkernel.WithRateLimit(1, time.Hour)))
	completeCall(t, node, charge, 1, callkernel.WithPriority(1), callkernel.WithFairnessKey("tenant"))
	info := receiveValue(t, infos)
	require.Equal(t, []any{0, ""}, []any{info.Priority, info.FairnessKey})
	require.False(t, node.GetStats().RateLimits[0].CanBorrow)
	node.Config.KeepOldFormats = false
	node.Restart()
	waitUntilQueuedForPermit(t, node, kerneltest.Call(node, charge, 2))
	require.Empty(t, infos)
}
