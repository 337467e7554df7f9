package apitest_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var extendedRetries = callkernel.WithRetryPolicy(
	callkernel.RetryPolicy{MaxAttempts: 20, InitialBackoff: time.Millisecond, MaxBackoff: time.Millisecond})

func TestErrorIsNotRetriedWhileLaterCauseFollowsItsFallback(t *testing.T) {
	t.Parallel()
	type combineFunc = func(ctx context.Context, run *callkernel.Run, fallback *callkernel.Child[int], cardErr error) error
	for name, test := range map[string]struct {
		expectedCount int32
		combine       combineFunc
	}{
		"error of no step": {2, func(_ context.Context, _ *callkernel.Run, _ *callkernel.Child[int], cardErr error) error {
			return fmt.Errorf("dock: %w (card: %w)", errDeclined, cardErr)
		}},
		"error that a replay cannot rebuild": {2, func(ctx context.Context, run *callkernel.Run, _ *callkernel.Child[int], cardErr error) error {
			_ = errors.As(cardErr, new(net.Error))
			_, err := callkernel.Do(ctx, run, "dock", func(context.Context) (int, error) { return 0, errTransient })
			return errors.Join(cardErr, err)
		}},
		"interrupted wait": {1, func(ctx context.Context, _ *callkernel.Run, fallback *callkernel.Child[int], cardErr error) error {
			ctx, cancel := context.WithCancel(ctx)
			cancel()
			_, err := fallback.Wait(ctx)
			return errors.Join(cardErr, err)
		}},
		"classifying error": {2, func(_ context.Context, _ *callkernel.Run, _ *callkernel.Child[int], cardErr error) error {
			return fmt.Errorf("%w: %w", errDeclined, cardErr)
		}},
		"declared step": {2, func(_ context.Context, run *callkernel.Run, _ *callkernel.Child[int], cardErr error) error {
			run.DeclareAddedStep("card")
			return errors.Join(cardErr, errDeclined)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var executionCount atomic.Int32
			_, parent, _ := newPair(t)
			startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
				_, cardErr := callkernel.Do(ctx, run, "card", func(context.Context) (int32, error) { return executionCount.Add(1), os.ErrDeadlineExceeded })
				fallback, err := charge.CallChild(ctx, run, "account", 1)
				if err != nil || run.Info().Attempt > 1 {
					return err
				}
				return test.combine(ctx, run, fallback, cardErr)
			}))
			requireDone(t, parent, book, kerneltest.Call(parent, book, 1), 1)
			require.Equal(t, test.expectedCount, executionCount.Load())
		})
	}
}

func TestOneRedriveRepeatsAllCollectedFailures(t *testing.T) {
	startFailingBooking(t, newChildStep(holdTruck, "hold", 0), func(ctx context.Context, run *callkernel.Run) (joined error) {
		for index, method := range []intMethod{chargeUnreliably, charge, chargeUnreliably, charge, chargeUnreliably} {
			child, err := method.CallChild(ctx, run, fmt.Sprint("item-", index), index)
			if err == nil {
				_, err = run.Select(ctx, fmt.Sprint("end-", index), child)
			}
			if err == nil {
				_, err = child.Wait(ctx)
			}
			joined = errors.Join(joined, err)
		}
		return joined
	}).redriveAfterOutage(t).requireDone(t, 1, 3, 4, 2, 0)
}

func TestUnrelatedErrorRetriesLastStepOnlyWithoutLaterWork(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		work                        string
		handlerErr                  error
		failureCount, expectedCount int32
	}{
		"no work":               {"", errDeclined, 1, 2},
		"text of the error":     {"call", errors.New("card: " + context.DeadlineExceeded.Error()), 1, 2},
		"another timeout":       {"call", fmt.Errorf("account: %w", context.DeadlineExceeded), 1, 1},
		"row":                   {"update", errDeclined, 1, 2},
		"logged key":            {"key", errDeclined, 1, 2},
		"call":                  {"call", errDeclined, 12, 1},
		"call in a stalled run": {"call", errDeclined, 19, 1},
		"call and re-drive":     {"call", callkernel.Permanent(errDeclined), 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var executionCount, attemptCount atomic.Int32
			_, parent, _ := newPair(t)
			startNode(parent, handleLong(book, func(ctx context.Context, run *callkernel.Run, _ int) (err error) {
				_, _ = callkernel.Do(ctx, run, "card", func(context.Context) (int32, error) { return executionCount.Add(1), context.DeadlineExceeded })
				switch test.work {
				case "call":
					err = parent.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
						_, err := charge.Call(ctx, tx, 1, callkernel.WithIdempotencyKey(run.IdempotencyKey()))
						return err
					})
				case "update":
					err = parent.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error { return insertEffect(ctx, tx, "account", 1) })
				case "key":
					_ = run.IdempotencyKey()
				}
				if err == nil && attemptCount.Add(1) <= test.failureCount {
					err = test.handlerErr
				}
				return err
			}, extendedRetries))
			id := kerneltest.Call(parent, book, 1)
			if _, err := book.Wait(t.Context(), parent.Kernel, id); err != nil {
				requireDone(t, parent, book, redriveCall(t, parent, id, callkernel.RedriveOptions{}).NewCallID, 1)
			}
			require.Equal(t, test.expectedCount, executionCount.Load())
		})
	}
}

func TestStalledRunWithoutRetryLimitIsSuspendedUntilItWrapsTheError(t *testing.T) {
	var executionCount atomic.Int32
	var wrapsError atomic.Bool
	_, parent, _ := newPair(t)
	startNode(parent, handleLong(book, func(ctx context.Context, run *callkernel.Run, _ int) error {
		if err := run.DisableCancel(ctx); err != nil {
			return err
		}
		_, cardErr := callkernel.Do(ctx, run, "card", func(context.Context) (int, error) {
			if executionCount.Add(1) == 1 {
				return 0, errTransient
			}
			return 0, nil
		})
		if cardErr == nil || wrapsError.Load() {
			return cardErr
		}
		return errors.Join(errDeclined, parent.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := charge.Call(ctx, tx, 1, callkernel.WithIdempotencyKey(run.IdempotencyKey()))
			return err
		}))
	}, extendedRetries))
	id := kerneltest.Call(parent, book, 1)
	status := parent.WaitForStatus(id, func(status callkernel.Status) bool {
		return status.State.IsFinal() || errors.Is(status.Err, callkernel.ErrSuspended)
	})
	require.ErrorContains(t, status.Err, `step "card" is not retried`)
	require.EqualValues(t, 1, executionCount.Load())
	wrapsError.Store(true)
	parent.WaitForState(id, callkernel.StateDone)
	require.EqualValues(t, 2, executionCount.Load())
}

func TestStalledRunRetriesAllCollectedErrors(t *testing.T) {
	_, parent, _ := newPair(t)
	startNode(parent, handleLong(book, func(ctx context.Context, run *callkernel.Run, _ int) (joined error) {
		for _, name := range []string{"card", "voucher", "receipt"} {
			_, err := callkernel.Do(ctx, run, name, func(context.Context) (int, error) {
				if name == "card" && run.Info().Attempt == 1 || name == "receipt" && joined != nil {
					return 0, errTransient
				}
				return 0, nil
			})
			joined = errors.Join(joined, err)
		}
		return joined
	}, extendedRetries))
	parent.WaitForState(kerneltest.Call(parent, book, 1), callkernel.StateDone)
}

func TestRedriveAfterOnAbortEndsDespiteErrorPath(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		methods              []intMethod
		expectedCleanupCount int32
	}{
		"one error":        {[]intMethod{chargeUnreliably}, 1},
		"collected errors": {[]intMethod{chargeUnreliably, charge, chargeUnreliably}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			var cleanupCount atomic.Int32
			_, parent, callee := newPair(t)
			startNode(callee, handleCharge, func(k *callkernel.Kernel) {
				chargeUnreliably.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) {
					if cleanupCount.Load() == 0 {
						return 0, callkernel.Permanent(errDeclined)
					}
					return 0, nil
				})
			})
			startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
				_, joined := callkernel.Do(ctx, run, "reserve", func(context.Context) (int, error) { return 0, nil })
				for index, method := range test.methods {
					_, err := method.RunChild(ctx, run, fmt.Sprint("item-", index), index)
					joined = errors.Join(joined, err)
				}
				if joined != nil {
					cleanupCount.Add(1)
					_, _ = callkernel.Do(ctx, run, "alert", func(context.Context) (int, error) { return 0, nil })
					_, _ = charge.RunChild(ctx, run, "notify", 9)
				}
				return joined
			}), func(k *callkernel.Kernel) {
				book.OnAbort(k, func(context.Context, *callkernel.AbortedRun, int) (callkernel.TxFunc, error) { return nil, nil })
			})
			id := kerneltest.Call(parent, book, 1)
			parent.WaitForState(id, callkernel.StateFailed)
			parent.WaitForState(redriveCall(t, parent, id, callkernel.RedriveOptions{}).NewCallID, callkernel.StateDone)
			require.Equal(t, test.expectedCleanupCount, cleanupCount.Load())
		})
	}
}
