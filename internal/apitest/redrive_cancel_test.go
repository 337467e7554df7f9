package apitest_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func commitRedrive(node *kerneltest.Node, id callkernel.CallID, options callkernel.RedriveOptions) (newID callkernel.CallID, err error) {
	err = node.Kernel.Update(node.Cluster.Context, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		newID, err = tx.Redrive(ctx, id, options)
		return err
	})
	return newID, err
}

func TestRedriveAfterCommittedCancelNeedsForce(t *testing.T) {
	_, node := startSingleNode(t, declineReservation)
	id := kerneltest.Call(node, reserve, 1)
	node.WaitForState(id, callkernel.StateFailed)
	node.Cancel(id)
	_, err := commitRedrive(node, id, callkernel.RedriveOptions{})
	require.ErrorContains(t, err, "its caller has asked to cancel it")
	_, err = commitRedrive(node, id, callkernel.RedriveOptions{Force: true})
	require.NoError(t, err)
}

func TestRedriveKeepsPointOfNoReturn(t *testing.T) {
	var hasFailed atomic.Bool
	blocker := newLatch()
	_, node := startSingleNode(t, handleRefund, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		if hasFailed.Swap(true) {
			return blocker.blockAttempt(ctx, run, request)
		}
		if err := run.DisableCancel(ctx); err != nil {
			return err
		}
		return callkernel.Permanent(errDeclined)
	}))
	id := kerneltest.Call(node, charge, 1)
	node.WaitForState(id, callkernel.StateFailed)
	id, err := commitRedrive(node, id, callkernel.RedriveOptions{})
	require.NoError(t, err)
	receiveValue(t, blocker.arrivals)
	cancelID := node.Cancel(id)
	completeCall(t, node, refund, 1) // It follows the cancel.
	blocker.release()
	require.Equal(t, alreadyDoneOutcome, node.WaitCancel(cancelID))
}
