package callkernel_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestTimeoutCountsFromCallAndNotFromStartOfTransaction(t *testing.T) {
	_, caller, callee := newPair(t)
	clock := installClock(caller)
	startNode(callee, handleCharge)
	startNode(caller)
	var id callkernel.CallID
	caller.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		clock.addFiveMinutes()
		id, err = charge.Call(ctx, tx, 1, callkernel.WithTimeout(2*time.Minute))
		return err
	})
	requireDone(t, caller, charge, id, 1)
}

func TestClockOfRestartedCalleeExpiresNoRunEarly(t *testing.T) {
	_, caller, callee := newPair(t)
	clock, blocker := installClock(callee), newLatch()
	startNode(callee, handleLong(charge, blocker.blockAttempt))
	startNode(caller)
	id := kerneltest.Call(caller, charge, 1, callkernel.WithTimeout(time.Hour))
	receiveValue(t, blocker.arrivals)
	clock.restartAfter(2 * time.Hour)
	blocker.release()
	requireDone(t, caller, charge, id, 1)
}

func TestStepOfCallersClockExpiresNoRunOfARestartedCallee(t *testing.T) {
	_, caller, callee := newPair(t)
	clock, blocker := installClock(caller), newLatch()
	startNode(callee, handleLong(charge, blocker.blockAttempt), handleRefund)
	startNode(caller)
	id := kerneltest.Call(caller, charge, 1, callkernel.WithTimeout(time.Hour))
	receiveValue(t, blocker.arrivals)
	clock.offset.Store(int64(2 * time.Hour))
	callee.Restart()
	for request := range 3 { // The reading of the clock takes one round trip.
		completeCall(t, caller, refund, request)
	}
	blocker.release()
	requireDone(t, caller, charge, id, 1)
}

func TestClockOfRestartedCallerExpiresNoRunningCallEarly(t *testing.T) {
	ctx, caller, callee := newPair(t)
	callerClock, calleeClock, blocker := installClock(caller), installClock(callee), newLatch()
	startNode(callee, handleLong(charge, blocker.blockAttempt), handleRefund)
	startNode(caller)
	var ids []callkernel.CallID
	for _, timeout := range []time.Duration{time.Hour, 3 * time.Hour} {
		ids = append(ids, kerneltest.Call(caller, charge, 1, callkernel.WithTimeout(timeout)))
		receiveValue(t, blocker.arrivals)
		caller.WaitForState(ids[len(ids)-1], callkernel.StateRunning)
	}
	callerClock.restartAfter(4 * time.Hour)
	calleeClock.elapsed.Add(int64(2 * time.Hour))
	completeCall(t, caller, refund, 0)
	_, err := charge.Wait(ctx, caller.Kernel, ids[0])
	require.ErrorIs(t, err, callkernel.ErrDeadlineExceeded)
	blocker.release()
	requireDone(t, caller, charge, ids[1], 1)
}
