package apitest_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestRunMethodOfReplacedAttemptDoesNotReturn(t *testing.T) {
	t.Parallel()
	disableCancel := func(ctx context.Context, run *callkernel.Run) error { return run.DisableCancel(ctx) }
	for name, callMethod := range map[string]func(context.Context, *callkernel.Run) error{
		"DisableCancel": disableCancel,
		"DisableCancel on another goroutine": func(ctx context.Context, run *callkernel.Run) error {
			return callStepOnOtherGoroutine(func() error { return disableCancel(ctx, run) })
		},
		"ReportProgress": func(ctx context.Context, run *callkernel.Run) error { return run.ReportProgress(ctx, "held") },
	} {
		t.Run(name, func(t *testing.T) {
			var releaseCount atomic.Int32
			blocker := newLatch()
			_, caller, callee := newPair(t)
			callee.Config.ShutdownGracePeriod = time.Millisecond
			startNode(callee, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
				_ = blocker.blockAttempt(ctx, nil, 0)
				err := callMethod(ctx, run)
				if err != nil {
					releaseCount.Add(1)
				}
				return err
			}))
			startNode(caller)
			id := kerneltest.Call(caller, charge, 1)
			receiveValue(t, blocker.arrivals)
			callee.Stop()
			blocker.release()
			callee.Start()
			requireDone(t, caller, charge, id, 1)
			require.Zero(t, releaseCount.Load(), "the handler has released a hold of a call that is done")
		})
	}
}

func TestProgressWithinStepReturnsEndOfAttempt(t *testing.T) {
	progressErrors := make(chan error, 2)
	_, node := startSingleNode(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
		_, err := callkernel.Do(ctx, run, "upload", func(ctx context.Context) (bool, error) {
			if run.Info().Attempt == 1 {
				<-ctx.Done()
				progressErrors <- run.ReportProgress(ctx, "uploading")
				progressErrors <- callStepOnOtherGoroutine(func() error { return run.ReportProgress(ctx, "uploading") })
			}
			return true, nil
		})
		return err
	}, unlimitedRetries, callkernel.WithAttemptTimeout(100*time.Millisecond)))
	completeCall(t, node, charge, 1)
	require.ErrorIs(t, receiveValue(t, progressErrors), callkernel.ErrAttemptTimeout)
	require.ErrorIs(t, receiveValue(t, progressErrors), callkernel.ErrAttemptTimeout)
}

// In a later attempt the step "check" is replayed at once, so that the step "card" would no longer overlap it.
func TestOverlappingStepsFailCallBeforeAnyFallback(t *testing.T) {
	var cardCount, accountCount atomic.Int32
	returns := make(chan struct{}, 2)
	_, node := startSingleNode(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
		defer func() { returns <- struct{}{} }()
		checkStarted, cardEnded, checkEnded := make(chan struct{}), make(chan struct{}), make(chan struct{})
		go func() {
			defer close(checkEnded)
			_, _ = callkernel.Do(ctx, run, "check", func(context.Context) (bool, error) {
				close(checkStarted)
				<-cardEnded
				return true, nil
			})
		}()
		select {
		case <-checkStarted:
		case <-checkEnded:
		}
		_, err := callkernel.Do(ctx, run, "card", func(context.Context) (int32, error) { return cardCount.Add(1), nil })
		close(cardEnded)
		if <-checkEnded; err != nil {
			_, err = callkernel.Do(ctx, run, "account", func(context.Context) (int32, error) { return accountCount.Add(1), nil })
		}
		if err == nil && run.Info().Attempt == 1 {
			return errTransient
		}
		return err
	}))
	status := node.WaitForStatus(kerneltest.Call(node, charge, 1), func(status callkernel.Status) bool { return status.State.IsFinal() })
	receiveValue(t, returns)
	require.Equal(t, []int32{0, 0}, []int32{cardCount.Load(), accountCount.Load()})
	require.Equal(t, callkernel.StateFailed, status.State)
	require.ErrorContains(t, status.Err, "one step or wait at a time")
}

func TestChildOutlastsRejectionTimeout(t *testing.T) {
	var fallbackCount atomic.Int32
	_, parent, callee := newPair(t)
	log := watchLog(parent, "a child call is suspended")
	parent.Config.RejectionTimeout = time.Millisecond
	startNode(callee, handleRefund)
	startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
		if _, err := charge.RunChild(ctx, run, "card", 2); err != nil {
			fallbackCount.Add(1)
		}
		return nil
	}))
	getSuspendedCount := func() int { return getMethodStats(parent, "payments.charge").SuspendedRuns }
	doneID, cancelledID := kerneltest.Call(parent, book, 1), kerneltest.Call(parent, book, 1)
	kerneltest.WaitUntil(t, "the end of RejectionTimeout", func() bool { return getSuspendedCount()+int(fallbackCount.Load()) == 2 })
	require.Zero(t, fallbackCount.Load())
	require.True(t, log.hasMatch.Load())

	parent.Restart()
	kerneltest.WaitUntil(t, "two suspended children", func() bool { return getSuspendedCount() == 2 })
	parent.Cancel(cancelledID)
	kerneltest.WaitUntil(t, "one suspended child", func() bool { return getSuspendedCount() == 1 })
	callee.Stop()
	startNode(callee, handleCharge)
	requireDone(t, parent, book, doneID, 1)
	require.Equal(t, []int{2}, listEffects(t, callee, "charge"))
	require.Zero(t, getSuspendedCount())
}
