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

func TestCancelOfFailedCallStopsItsLatestRedrive(t *testing.T) {
	var runCount atomic.Int64
	blocker := newLatch()
	_, node := startSingleNode(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		if runCount.Add(1) <= 2 {
			return callkernel.Permanent(errDeclined)
		}
		return blocker.blockAttempt(ctx, run, request)
	}))
	id := failCharge(node)
	latestID := node.WaitForState(redriveCall(t, node, id, callkernel.RedriveOptions{}).NewCallID, callkernel.StateFailed).CallID
	latestID = redriveCall(t, node, latestID, callkernel.RedriveOptions{}).NewCallID
	receiveValue(t, blocker.arrivals)

	cancelID := node.Cancel(id)
	require.Equal(t, stoppedOutcome, node.WaitCancel(cancelID))
	require.Equal(t, latestID, cancelID.CallID)
	require.Equal(t, callkernel.CancelOutcome{State: callkernel.StateCancelled}, node.WaitCancel(node.Cancel(id)))
	require.Equal(t, callkernel.StateFailed, node.GetStatus(id).State)
}

func TestCancelOfFailedCallReportsThatItsRedriveIsDone(t *testing.T) {
	_, node := startSingleNode(t, handleRefund, refundThenDeclineOnce())
	id := failCharge(node)
	node.WaitForState(redriveCall(t, node, id, callkernel.RedriveOptions{}).NewCallID, callkernel.StateDone)
	require.Equal(t, callkernel.CancelOutcome{State: callkernel.StateDone}, node.WaitCancel(node.Cancel(id)))
}

func TestCancelStopsRedriveOfSameTransaction(t *testing.T) {
	_, node := startSingleNode(t, handleRefund, refundThenDeclineOnce())
	id := failCharge(node)
	var cancelID callkernel.CancelID
	node.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		if _, err = tx.Redrive(ctx, id, callkernel.RedriveOptions{}); err == nil {
			cancelID, err = tx.Cancel(ctx, id)
		}
		return err
	})
	require.Equal(t, stoppedOutcome, node.WaitCancel(cancelID))
}

func TestForwardedCancelOfFailedCallStopsItsRedrive(t *testing.T) {
	s, decline, blocker := newForwardingService(t, 1), declineOnce(), newLatch()
	s.startNodes(allNodes, handleLong(reserve, func(ctx context.Context, run *callkernel.Run, request int) error {
		if err := decline(); err != nil {
			return err
		}
		return blocker.blockAttempt(ctx, run, request)
	}))
	leader, follower := s.waitForLeader()
	node := s.nodes[follower]
	id, err := reserve.Submit(s.ctx, node, "key", 1)
	require.NoError(t, err)
	_, err = reserve.WaitAt(s.ctx, node, id)
	require.ErrorIs(t, err, errDeclined)
	k, err := s.nodes[leader].GetKernel(s.ctx)
	require.NoError(t, err)
	_, err = k.RedriveCalls(s.ctx, []callkernel.CallID{id}, callkernel.RedriveOptions{})
	require.NoError(t, err)
	receiveValue(t, blocker.arrivals)

	s.networks[follower].holdFrames(requestFrames) // The lost response makes the node repeat its request.
	var cancelID callkernel.CancelID
	result := runInBackground(func() (err error) {
		cancelID, err = node.Cancel(s.ctx, id)
		return err
	})
	s.waitUntil("the response is held", s.networks[follower].hasHeldFrame)
	s.networks[follower].dropFrames()
	require.NoError(t, receiveValue(t, result))
	outcome, err := node.WaitCancel(s.ctx, cancelID)
	require.NoError(t, err)
	require.Equal(t, stoppedOutcome, outcome)
}
