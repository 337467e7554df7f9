package apitest_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestUpdateReturnsWhileLaterFunctionOfItsBatchBlocks(t *testing.T) {
	blocker := newLatch()
	ctx, node := startSingleNode(t, func(k *callkernel.Kernel) {
		charge.OnResult(k, func(ctx context.Context, _ *callkernel.Tx, _ callkernel.Result[int, int]) error {
			return blocker.blockAttempt(ctx, nil, 0)
		})
	})
	defer blocker.release()
	id := kerneltest.Call(node, charge, 1, callkernel.WithDelay(10*kerneltest.Timeout))
	updateCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	updated := runInBackground(func() error {
		return node.Kernel.Update(updateCtx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.Cancel(ctx, id) // The hook of an unsent call runs in the same batch.
			return err
		})
	})
	receiveValue(t, blocker.arrivals)
	cancel()
	require.ErrorIs(t, receiveValue(t, updated), callkernel.ErrCommitUnknown)
}
