package callkernel_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestErrorIsNotRetriedWhileLaterCauseFollowsItsFallback(t *testing.T) {
	t.Parallel()
	type combineFunc = func(ctx context.Context, run *callkernel.Run, fallback *callkernel.Child[int], cardErr error) error
	for name, test := range map[string]struct {
		expectedCount int32
		combine       combineFunc
	}{
		"error of no step": {1, func(_ context.Context, _ *callkernel.Run, _ *callkernel.Child[int], cardErr error) error {
			return fmt.Errorf("dock: %w (card: %w)", errDeclined, cardErr)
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
				_, cardErr := callkernel.Do(ctx, run, "card", func(context.Context) (int32, error) { return executionCount.Add(1), errTransient })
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
		work          string
		handlerErr    error
		expectedCount int32
	}{
		"no work":             {"", errDeclined, 2},
		"text of the error":   {"update", errors.New("card: " + errTransient.Error()), 2},
		"update":              {"update", errDeclined, 1},
		"outside request":     {"key", errDeclined, 1},
		"update and re-drive": {"update", callkernel.Permanent(errDeclined), 1},
	} {
		t.Run(name, func(t *testing.T) {
			var executionCount, attemptCount atomic.Int32
			_, parent, _ := newPair(t)
			startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) (err error) {
				_, _ = callkernel.Do(ctx, run, "card", func(context.Context) (int32, error) { return executionCount.Add(1), errTransient })
				switch test.work {
				case "update":
					err = parent.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error { return insertEffect(ctx, tx, "account", 1) })
				case "key":
					_ = run.IdempotencyKey()
				}
				if err != nil || attemptCount.Add(1) > 1 {
					return err
				}
				return test.handlerErr
			}))
			id := kerneltest.Call(parent, book, 1)
			if _, err := book.Wait(t.Context(), parent.Kernel, id); err != nil {
				requireDone(t, parent, book, redriveCall(t, parent, id, callkernel.RedriveOptions{}).NewCallID, 1)
			}
			require.Equal(t, test.expectedCount, executionCount.Load())
		})
	}
}
