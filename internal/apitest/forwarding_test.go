package apitest_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

var (
	allNodes = []int{0, 1, 2}

	reserve = callkernel.NewMethod[int, int]("payments", "reserve", callkernel.WithOptionalRoutingKey())
	release = callkernel.NewMethod[int, int]("payments", "release", callkernel.WithOptionalRoutingKey())
)

func extendSetup(registrations []registration) func(context.Context, *callkernel.Kernel) error {
	return func(ctx context.Context, k *callkernel.Kernel) error {
		for _, register := range registrations {
			register(k)
		}
		return setUpCharges(ctx, k)
	}
}

var declineReservation = handleLong(reserve, func(context.Context, *callkernel.Run, int) error { return callkernel.Permanent(errDeclined) })

func runInBackground(operation func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	return result
}

func TestSubmitWithLostResponseDoesNotDenyItsCommit(t *testing.T) {
	s := newForwardingService(t, 1)
	s.startNodes(allNodes)
	leader, follower := s.waitForLeader()
	s.chargeAmount(follower, "first", 1)
	s.networks[follower].holdFrames(requestFrames)
	result := runInBackground(func() error {
		_, err := charge.Submit(s.ctx, s.nodes[follower], "second", 2, callkernel.WithRoutingKey("2"))
		return err
	})
	s.waitUntil("the response is held", s.networks[follower].hasHeldFrame)
	require.NoError(t, s.nodes[follower].ShutdownForRestart(s.ctx))
	err := receiveValue(t, result)
	require.ErrorIs(t, err, callkernel.ErrCommitUnknown)
	require.NotErrorIs(t, err, callkernel.ErrMoved)
	require.NotErrorIs(t, err, callkernel.ErrStopped)
	assert.Equal(t, 1, s.chargeAmount(leader, "second", 2))
}

func TestCallAndWaitDoesNotDenyItsCommit(t *testing.T) {
	blocker := newLatch()
	ctx, caller, _ := startPair(t, handleLong(charge, blocker.blockAttempt))
	kernel := caller.Kernel
	result := runInBackground(func() error {
		_, err := charge.CallAndWait(ctx, kernel, 1)
		return err
	})
	receiveValue(t, blocker.arrivals)
	caller.Stop()
	err := receiveValue(t, result)
	require.ErrorIs(t, err, callkernel.ErrCommitUnknown)
	require.NotErrorIs(t, err, callkernel.ErrStopped)
}

func TestPartitionedLeaderDeniesNeitherCancelNorRedrive(t *testing.T) {
	s := newForwardingService(t, 1)
	s.startNodes(allNodes, declineReservation)
	leader, _ := s.waitForLeader()
	id, err := reserve.Submit(s.ctx, s.nodes[leader], "key", 1)
	require.NoError(t, err)
	_, err = reserve.WaitAt(s.ctx, s.nodes[leader], id)
	require.ErrorIs(t, err, errDeclined)

	// A successor may have committed either, which this leader cannot know.
	s.networks[leader].holdFrames(allFrames)
	defer s.networks[leader].releaseFrames()
	ctx, cancel := context.WithTimeout(s.ctx, 200*time.Millisecond)
	defer cancel()
	statusResult := runInBackground(func() error {
		_, err := s.nodes[leader].GetStatus(ctx, id)
		return err
	})
	_, err = s.nodes[leader].WaitCancel(ctx, callkernel.CancelID{CallID: id, Number: 1})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorIs(t, receiveValue(t, statusResult), context.DeadlineExceeded)
}

func TestRepeatedAttemptOfCancelReportsThatItStoppedTheCall(t *testing.T) {
	s := newForwardingService(t, 1)
	s.startNodes(allNodes)
	_, follower := s.waitForLeader()
	node := s.nodes[follower]
	id, err := refund.Submit(s.ctx, node, "key", 1)
	require.NoError(t, err)
	s.networks[follower].holdFrames(requestFrames)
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
	assert.Equal(t, stoppedOutcome, outcome)

	cancelID, err = node.Cancel(s.ctx, id)
	require.NoError(t, err)
	outcome, err = node.WaitCancel(s.ctx, cancelID)
	require.NoError(t, err)
	assert.Equal(t, callkernel.CancelOutcome{State: callkernel.StateCancelled}, outcome)
}

func TestTimeoutIncludesDelayOfForwardedSubmit(t *testing.T) {
	s := newForwardingService(t, 1)
	s.startNodes(allNodes)
	leader, follower := s.waitForLeader()
	s.chargeAmount(follower, "connect", 0)
	for _, key := range []string{"without a clock reading", "with a clock reading"} {
		s.networks[leader].holdFrames(requestFrames)
		result := runInBackground(func() error {
			_, err := charge.SubmitAndWait(s.ctx, s.nodes[follower], key, 1, callkernel.WithTimeout(100*time.Millisecond))
			return err
		})
		s.waitUntil("the request is held", s.networks[leader].hasHeldFrame)
		time.Sleep(time.Second)
		s.networks[leader].releaseFrames()
		require.ErrorIs(t, receiveValue(t, result), callkernel.ErrDeadlineExceeded, key)
	}
	count, err := charge.SubmitAndWait(s.ctx, s.nodes[follower], "undelayed", 1, callkernel.WithTimeout(time.Minute))
	require.NoError(t, err)
	assert.Equal(t, 1, count)
}

func TestEveryNodeReportsTheSameStatusOfRedrive(t *testing.T) {
	s := newForwardingService(t, 1)
	s.startNodes(allNodes, declineReservation)
	leader, follower := s.waitForLeader()
	failedID, err := reserve.Submit(s.ctx, s.nodes[follower], "key", 1)
	require.NoError(t, err)
	_, err = reserve.WaitAt(s.ctx, s.nodes[follower], failedID)
	require.ErrorIs(t, err, errDeclined)
	kernel := s.nodes[leader].ListKernels()[0]
	before, err := kernel.GetStatus(s.ctx, failedID)
	require.NoError(t, err)
	var newID callkernel.CallID
	require.NoError(t, kernel.Update(s.ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		newID, err = tx.Redrive(ctx, failedID, callkernel.RedriveOptions{Force: true})
		return err
	}))
	_, err = reserve.WaitAt(s.ctx, s.nodes[follower], newID)
	require.ErrorIs(t, err, errDeclined)
	for _, id := range []callkernel.CallID{failedID, newID} {
		expected, err := kernel.GetStatus(s.ctx, id)
		require.NoError(t, err)
		if id == failedID {
			assert.Greater(t, expected.Revision, before.Revision)
		}
		require.NotEqual(t, expected.Redrives, expected.RedrivenAs)
		actual, err := s.nodes[follower].GetStatus(s.ctx, id)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
}

// submitReleases is an OnAbort hook whose keys belong to all instances.
func submitReleases(s *forwardingService, nodeIndex, count int) registration {
	return func(k *callkernel.Kernel) {
		reserve.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, _ int) (_ callkernel.TxFunc, err error) {
			for index := 0; index < count && err == nil; index++ {
				_, err = release.Submit(ctx, s.nodes[nodeIndex], fmt.Sprint("release-", index), index)
			}
			return nil, err
		})
	}
}

// failReleases registers a handler that succeeds only beyond its retry limit.
func failReleases(doneCount *atomic.Int32) registration {
	return func(k *callkernel.Kernel) {
		release.HandleTx(k, func(ctx context.Context, _ *callkernel.Tx, _ int) (int, error) {
			if info, _ := callkernel.GetCallInfo(ctx); info.Attempt <= 5 {
				return 0, errTransient
			}
			doneCount.Add(1)
			return 0, nil
		}, quickRetries)
	}
}

func TestForwardedSubmitOfOnAbortIsCompensation(t *testing.T) {
	const releaseCount = 12
	s := newForwardingService(t, 3)
	var doneCount atomic.Int32
	s.startNodes(allNodes, declineReservation, submitReleases(s, 0, releaseCount), failReleases(&doneCount))
	s.waitForKernelCounts(3, 1, 1, 1)
	_, err := reserve.SubmitAndWait(s.ctx, s.nodes[0], "key", 1)
	require.ErrorIs(t, err, errDeclined)
	s.waitUntil("every release is done", func() bool { return doneCount.Load() >= releaseCount })
}

func TestTransactionFunctionCannotUseOtherInstances(t *testing.T) {
	s := newForwardingService(t, 3)
	s.startNodes(allNodes)
	s.waitForKernelCounts(3, 1, 1, 1)
	node := s.nodes[0]
	for index := range 6 {
		key := fmt.Sprint("key-", index)
		id, err := refund.Submit(s.ctx, node, key, 1)
		require.NoError(t, err)
		errs := map[string]error{}
		otherKernel, err := s.nodes[1].GetKernel(s.ctx)
		require.NoError(t, err)
		s.waitUntil("the function has run", func() bool { // A slow sync can move the instance.
			k, err := node.GetKernel(s.ctx)
			require.NoError(t, err)
			err = k.Update(s.ctx, func(ctx context.Context, _ *callkernel.Tx) error {
				ctx = []context.Context{ctx, s.ctx}[index%2]
				_, errs["Submit"] = charge.Submit(ctx, node, key, 1)
				_, errs["Cancel"] = node.Cancel(ctx, id)
				_, errs["GetStatus"] = node.GetStatus(ctx, id)
				_, errs["RunAt"] = callkernel.NewQuery[int, int]("payments", "count").RunAt(ctx, node, key, 1)
				errs["Signal.Submit"] = callkernel.NewSignal[int]("approval").Submit(ctx, node, id, key, 1)
				errs["Update"] = otherKernel.Update(ctx, insertCharge)
				return nil
			})
			if !errors.Is(err, callkernel.ErrMoved) && !errors.Is(err, callkernel.ErrCommitUnknown) {
				require.NoError(t, err)
			}
			return err == nil
		})
		for operation, err := range errs {
			assert.ErrorIs(t, err, callkernel.ErrInTransaction, "%s with %s", operation, key)
		}
	}
}

func TestQueryWithDelayedResponseIsNotRepeated(t *testing.T) {
	s := newForwardingService(t, 1)
	count := callkernel.NewQuery[int, int32]("payments", "count")
	var executionCount atomic.Int32
	s.startNodes(allNodes, func(k *callkernel.Kernel) {
		count.Handle(k, func(context.Context, *callkernel.Tx, int) (int32, error) { return executionCount.Add(1), nil })
	})
	_, follower := s.waitForLeader()
	s.networks[follower].holdFrames(requestFrames)
	result := runInBackground(func() error {
		_, err := count.RunAt(s.ctx, s.nodes[follower], "key", 0)
		return err
	})
	s.waitUntil("a second frame follows the response", func() bool { return s.networks[follower].countHeldFrames() > 1 })
	assert.EqualValues(t, 1, executionCount.Load())
	s.networks[follower].releaseFrames()
	require.NoError(t, receiveValue(t, result))
}
