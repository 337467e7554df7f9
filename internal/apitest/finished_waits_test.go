package apitest_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestWaitsForFinishedCallsDoNotNeedTheWriter(t *testing.T) {
	ctx, caller, _ := startPair(t, handleCharge)
	doneID := completeCall(t, caller, charge, 1)
	lateCancel := caller.Cancel(doneID)
	var cancelledID callkernel.CallID
	var earlyCancel callkernel.CancelID
	caller.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		if cancelledID, err = charge.Call(ctx, tx, 2); err == nil {
			earlyCancel, err = tx.Cancel(ctx, cancelledID)
		}
		return err
	})
	unawaitedID := kerneltest.Call(caller, charge, 3)
	caller.WaitForState(unawaitedID, callkernel.StateDone)

	blocker := newLatch()
	defer blocker.release()
	runInBackground(func() error {
		return caller.Kernel.Update(ctx, func(ctx context.Context, _ *callkernel.Tx) error { return blocker.blockAttempt(ctx, nil, 0) })
	})
	receiveValue(t, blocker.arrivals)

	require.Equal(t, callkernel.CancelOutcome{State: callkernel.StateDone}, caller.WaitCancel(lateCancel))
	require.Equal(t, stoppedOutcome, caller.WaitCancel(earlyCancel))
	requireDone(t, caller, charge, doneID, 1)
	requireDone(t, caller, charge, unawaitedID, 3)
	_, err := charge.Wait(ctx, caller.Kernel, cancelledID)
	require.ErrorIs(t, err, callkernel.ErrCancelled)
	_, err = refund.Wait(ctx, caller.Kernel, doneID)
	require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
}
