package apitest_test

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// chargeOrExit is applyCharge, and then exits its goroutine for an odd request.
func chargeOrExit(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
	response, err := applyCharge(ctx, tx, request)
	if request%2 == 1 {
		runtime.Goexit()
	}
	return response, err
}

func TestGoexitInUpdateFailsOnlyThatUpdate(t *testing.T) {
	ctx, node := startSingleNode(t, handleRefund)
	var expected []int
	var group sync.WaitGroup
	for request := range 40 {
		expectedErr := callkernel.ErrPanic
		if request%2 == 0 {
			expected, expectedErr = append(expected, request), nil
		}
		group.Go(func() {
			assert.ErrorIs(t, node.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := refund.Call(ctx, tx, request)
				if err == nil {
					_, err = chargeOrExit(ctx, tx, request)
				}
				return err
			}), expectedErr)
		})
	}
	group.Wait()
	require.NoError(t, node.Kernel.Drain(ctx))
	require.ElementsMatch(t, expected, listEffects(t, node, "charge"))
	require.ElementsMatch(t, expected, listEffects(t, node, "refund"))
}

func TestGoexitInHandlerFailsOnlyItsCall(t *testing.T) {
	t.Parallel()
	for name, register := range map[string]registration{
		"HandleTx": func(k *callkernel.Kernel) { charge.HandleTx(k, chargeOrExit, quickRetries) },
		"CommitFunc": func(k *callkernel.Kernel) {
			charge.Handle(k, func(_ context.Context, _ *callkernel.Run, request int) (intCommit, error) {
				return func(ctx context.Context, tx *callkernel.Tx) (int, error) { return chargeOrExit(ctx, tx, request) }, nil
			}, quickRetries)
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, caller, callee := startPair(t, register)
			ids := callRange(caller, charge, 5)
			waitForEffects(t, caller, "done", 0, 2, 4)
			waitForEffects(t, caller, "failed", 1, 3)
			require.ElementsMatch(t, []int{0, 2, 4}, listEffects(t, callee, "charge"))
			status := caller.GetStatus(ids[1])
			require.ErrorIs(t, status.Err, callkernel.ErrPanic)
			require.Equal(t, 3, status.Attempt)
		})
	}
}

func TestHookIsRetriedAfterGoexit(t *testing.T) {
	var hasExited atomic.Bool
	_, node := startSingleNode(t, handleCharge, func(k *callkernel.Kernel) {
		charge.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, result intResult) error {
			err := insertEffect(ctx, tx, "done", result.Request)
			if result.Request == 1 && !hasExited.Swap(true) {
				runtime.Goexit()
			}
			return err
		})
	})
	callRange(node, charge, 3)
	waitForEffects(t, node, "done", 0, 1, 2)
}
