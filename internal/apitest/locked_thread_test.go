package apitest_test

import (
	"context"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestHandlerMayLeaveItsThreadLocked(t *testing.T) {
	_, caller, callee := startPair(t, func(k *callkernel.Kernel) {
		charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
			for range 40 {
				runtime.LockOSThread()
			}
			return applyCharge(ctx, tx, request)
		})
	})
	for request := range 3 {
		completeCall(t, caller, charge, request)
	}
	require.NoError(t, caller.Kernel.Update(t.Context(), func(context.Context, *callkernel.Tx) error {
		for range 40 {
			runtime.LockOSThread()
		}
		return nil
	}))
	require.Equal(t, []int{0, 1, 2}, listEffects(t, callee, "charge"))
}
