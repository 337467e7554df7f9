package apitest_test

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

func TestRestartedCallerEnforcesADeadlineThatItsCalleeHasNotReached(t *testing.T) {
	ctx, caller, callee := newPair(t)
	clock, blocker := installClock(caller), newLatch()
	startNode(callee, handleLong(charge, blocker.blockAttempt))
	startNode(caller)
	id := kerneltest.Call(caller, charge, 1, callkernel.WithTimeout(time.Hour))
	caller.WaitForState(id, callkernel.StateRunning)
	clock.restartAfter(2 * time.Hour)
	_, err := charge.Wait(ctx, caller.Kernel, id)
	require.ErrorIs(t, err, callkernel.ErrDeadlineExceeded)
}
