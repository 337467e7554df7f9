package apitest_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestCalleeEnforcesDeadlineWhileCallerIsStopped(t *testing.T) {
	t.Parallel()
	for name, calleeClockOffset := range map[string]time.Duration{"equal clocks": 0, "callee ahead": 24 * time.Hour, "callee behind": -24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			ctx, caller, callee := newPair(t)
			clock, blocker := installClock(callee), newLatch()
			clock.offset.Store(int64(calleeClockOffset))
			startNode(callee, handleLong(charge, blocker.blockAttempt, callkernel.WithConcurrencyLimit(1)))
			startNode(caller)
			unexpiredID := kerneltest.Call(caller, charge, 1, callkernel.WithTimeout(3*time.Hour))
			receiveValue(t, blocker.arrivals)
			queuedID := kerneltest.Call(caller, charge, 2, callkernel.WithTimeout(time.Hour))
			kerneltest.WaitUntil(t, "the queued run", func() bool { return getMethodStats(callee, "payments.charge").OpenRuns == 2 })
			caller.Stop()

			clock.restartAfter(2 * time.Hour)
			blocker.release()
			kerneltest.WaitUntil(t, "the end of both runs", func() bool { return getMethodStats(callee, "payments.charge").OpenRuns == 0 })
			require.Equal(t, []int{1}, listEffects(t, callee, "charge"))
			caller.Start() // By its own clock, the deadline is still ahead.
			requireDone(t, caller, charge, unexpiredID, 1)
			_, err := charge.Wait(ctx, caller.Kernel, queuedID)
			require.ErrorIs(t, err, callkernel.ErrDeadlineExceeded)
		})
	}
}

func waitForCharge(ctx context.Context, k *callkernel.Kernel, id callkernel.CallID) error {
	_, err := charge.Wait(ctx, k, id)
	return err
}

func TestWaitingHandlerHoldsNoConcurrencySlot(t *testing.T) {
	t.Parallel()
	for name, runWait := range map[string]func(context.Context, *callkernel.Kernel, callkernel.CallID) error{
		"Method.Wait": waitForCharge,
		"other goroutines": func(ctx context.Context, k *callkernel.Kernel, id callkernel.CallID) error {
			var group errgroup.Group
			for range 2 {
				group.Go(func() error { return waitForCharge(ctx, k, id) })
			}
			return group.Wait()
		},
		"WatchStatus": func(ctx context.Context, k *callkernel.Kernel, id callkernel.CallID) (err error) {
			for _, err = range k.WatchStatus(ctx, id) {
				continue
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			var workingCount atomic.Int32
			work := func() {
				assert.EqualValues(t, 1, workingCount.Add(1), "attempts that work at once")
				time.Sleep(time.Millisecond)
				workingCount.Add(-1)
			}
			_, node := startSingleNode(t, func(k *callkernel.Kernel) {
				handleLong(charge, func(ctx context.Context, _ *callkernel.Run, depth int) error {
					if work(); depth == 0 {
						return nil
					}
					var id callkernel.CallID
					err := k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
						id, err = charge.Call(ctx, tx, depth-1)
						return err
					})
					if err != nil {
						return err
					}
					defer work()
					return runWait(ctx, k, id)
				}, callkernel.WithConcurrencyLimit(1))(k)
			})
			requireAllDone(t, node, charge, callRange(node, charge, 6))
		})
	}
}

func TestSleepingRunsLeaveMemoryAndStillWakeAndCancel(t *testing.T) {
	const runCount = 40
	ctx, caller, callee := newPair(t)
	caller.Environment.AdjustLimits = func(limits *base.Limits) {
		limits.AckDelay, limits.MinEvictedSleep, limits.MaxParkedAttempts = time.Millisecond, time.Millisecond, 1
	}
	clock := installClock(callee)
	startNode(callee, recordAborts, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
		return sleepForHours(ctx, run, 1)
	}))
	startNode(caller)
	ids := callRange(caller, charge, runCount)
	kerneltest.WaitUntil(t, "every run sleeps", func() bool { return callee.QueryInt("SELECT count(*) FROM callkernel_steps") == runCount })
	callee.Restart() // Ends the goroutines.
	kerneltest.WaitUntil(t, "evictions", func() bool { return callee.QueryInt("SELECT count(*) FROM callkernel_evicted") == runCount })
	kerneltest.WaitUntil(t, "evictions at the caller", func() bool { return caller.QueryInt("SELECT count(*) FROM callkernel_evicted") >= runCount-1 })
	caller.Restart()
	require.Equal(t, runCount, getMethodStats(caller, "payments.charge").BoundCalls)

	callee.Restart()
	require.Equal(t, runCount, getMethodStats(callee, "payments.charge").OpenRuns)
	require.Equal(t, runCount, getPeerStats(callee, caller).OpenRuns)
	drainCtx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	require.Error(t, callee.Kernel.Drain(drainCtx))
	require.Equal(t, stoppedOutcome, caller.WaitCancel(caller.Cancel(ids[runCount-1])))
	waitForEffects(t, callee, "cancelled", runCount-1)

	clock.restartAfter(time.Hour)
	requireAllDone(t, caller, charge, ids[:runCount-1])
	require.NoError(t, callee.Kernel.Drain(ctx))
}
