package apitest_test

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// refundCharges compensates each child of charge with a call of refund.
func refundCharges(k *callkernel.Kernel) {
	charge.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, child intResult) error {
		_, err := refund.Call(ctx, tx, child.Request, callkernel.WithSameInstanceAs(child.CallID))
		return err
	})
}

// startParent starts an instance that handles book with work and compensates charge, and an
// instance that handles the children.
func startParent(t *testing.T, handleChild registration, work func(context.Context, *callkernel.Run, int) error) (parent, callee *kerneltest.Node) {
	_, parent, callee = newPair(t)
	startNode(callee, handleChild, handleRefund)
	startNode(parent, handleLong(book, work), recordResults, refundCharges)
	return parent, callee
}

func TestParentOfCancelledChildDoesNotLookCancelled(t *testing.T) {
	parent, _ := startParent(t, handleCharge, func(ctx context.Context, run *callkernel.Run, request int) error {
		_, err := charge.RunChild(ctx, run, "charge", request, callkernel.WithTimeout(0))
		assert.ErrorIs(t, err, callkernel.ErrDeadlineExceeded)
		return err
	})
	_, err := kerneltest.CallAndWait(parent, book, 1)
	require.ErrorIs(t, err, callkernel.ErrHandlerFailed)
	require.NotErrorIs(t, err, callkernel.ErrCancelled)
	require.ErrorContains(t, err, "deadline_exceeded")
}

func TestLaterAttemptReusesParallelChildren(t *testing.T) {
	const childCount = 5
	blocker := newLatch()
	parent, callee := startParent(t, handleLong(charge, blocker.blockAttempt), func(ctx context.Context, run *callkernel.Run, _ int) (err error) {
		var children [childCount]*callkernel.Child[int]
		for index := range children {
			if children[index], err = charge.CallChild(ctx, run, strconv.Itoa(index), index*run.Info().Attempt); err != nil {
				return err
			}
		}
		for index, child := range children {
			response, err := child.Wait(ctx)
			if err != nil {
				return err
			}
			assert.Equal(t, 2*index, response, "response of child %s", child.ID())
		}
		return nil
	})
	id := kerneltest.Call(parent, book, 1)
	kerneltest.WaitUntil(t, "concurrent children", func() bool { return len(blocker.arrivals) == childCount })
	parent.Restart()
	blocker.release()

	requireDone(t, parent, book, id, 1)
	require.NoError(t, parent.Kernel.Drain(parent.Cluster.Context))
	require.ElementsMatch(t, makeRange(childCount), listEffects(t, callee, "charge"))
	require.Empty(t, listEffects(t, callee, "refund"))
}

func TestFailedChildFailsParentAndCompensatesSibling(t *testing.T) {
	declineSecond := handleLong(charge, func(_ context.Context, _ *callkernel.Run, request int) error {
		return map[int]error{2: callkernel.Permanent(errDeclined)}[request]
	})
	parent, callee := startParent(t, declineSecond, func(ctx context.Context, run *callkernel.Run, _ int) error {
		_, firstErr := charge.RunChild(ctx, run, "first", 1)
		_, secondErr := charge.RunChild(ctx, run, "second", 2)
		return cmp.Or(firstErr, secondErr)
	})
	status := parent.WaitForState(kerneltest.Call(parent, book, 1), callkernel.StateFailed)
	require.ErrorIs(t, status.Err, errDeclined)
	require.Equal(t, 1, status.Attempt)
	require.NoError(t, parent.Kernel.DrainAndAbandonFailedCalls(parent.Cluster.Context))
	require.Equal(t, []int{1}, listEffects(t, callee, "refund"))
}

func TestCancelCascadesToDescendants(t *testing.T) {
	blocker := newLatch()
	_, caller, callee := startPair(t, recordResults, handleLong(charge, func(ctx context.Context, run *callkernel.Run, depth int) error {
		if depth == 3 {
			return blocker.blockAttempt(ctx, run, depth)
		}
		_, err := charge.RunChild(ctx, run, "child", depth+1)
		return err
	}, callkernel.WithConcurrencyLimit(1)))
	id := kerneltest.Call(caller, charge, 0)
	receiveValue(t, blocker.arrivals)
	require.Equal(t, stoppedOutcome, caller.WaitCancel(caller.Cancel(id)))
	waitForEffects(t, callee, "cancelled", 1, 2, 3)
}

func TestFinishedParentCancelsChildrenUnlessDetached(t *testing.T) {
	blocker := newLatch()
	parent, callee := startParent(t, handleLong(charge, blocker.blockAttempt), func(ctx context.Context, run *callkernel.Run, _ int) error {
		_, attachedErr := charge.CallChild(ctx, run, "attached", 1)
		_, detachedErr := charge.CallChild(ctx, run, "detached", 2, callkernel.WithDetached())
		return cmp.Or(attachedErr, detachedErr)
	})
	completeCall(t, parent, book, 1)
	waitForEffects(t, parent, "cancelled", 1)
	blocker.release()
	waitForEffects(t, parent, "done", 2)
	require.Equal(t, []int{2}, listEffects(t, callee, "charge"))
}

func TestChildThatFinishesAfterCancelledParentIsCompensated(t *testing.T) {
	blocker := newLatch()
	parent, callee := startParent(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		return cmp.Or(run.DisableCancel(ctx), blocker.blockAttempt(ctx, run, request))
	}), func(ctx context.Context, run *callkernel.Run, request int) error {
		_, err := charge.RunChild(ctx, run, "charge", request)
		return err
	})
	id := kerneltest.Call(parent, book, 1)
	receiveValue(t, blocker.arrivals)
	require.Equal(t, stoppedOutcome, parent.WaitCancel(parent.Cancel(id)))
	parent.Restart()

	blocker.release()
	require.NoError(t, parent.Kernel.Drain(parent.Cluster.Context))
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))
	require.Equal(t, []int{1}, listEffects(t, callee, "refund"))
}

func TestOpenParentKeepsChildPastRetention(t *testing.T) {
	_, parent, callee := newPair(t)
	clock := installClock(parent)
	blocker := newLatch()
	startNode(callee, handleCharge, handleRefund)
	startNode(parent, refundCharges, handleLong(book, func(ctx context.Context, run *callkernel.Run, request int) error {
		response, err := charge.RunChild(ctx, run, "charge", request)
		return cmp.Or(err, blocker.blockAttempt(ctx, run, response))
	}))
	id := kerneltest.Call(parent, book, 1)
	receiveValue(t, blocker.arrivals)
	unrelatedID := completeCall(t, parent, charge, 7)
	waitForExpiry(t, parent, unrelatedID, clock.elapseFiveMinutes)
	parent.Restart()
	require.Equal(t, 2, receiveValue(t, blocker.arrivals))

	parent.Cancel(id)
	waitForEffects(t, callee, "refund", 1)
	require.Equal(t, []int{1, 7}, listEffects(t, callee, "charge"))
}

func TestCallOnHandlerTxIsPartOfItsEffect(t *testing.T) {
	ctx, caller, callee := startPair(t, handleRefund, func(k *callkernel.Kernel) {
		charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
			_, err := refund.Call(ctx, tx, request)
			if request == 2 {
				err = callkernel.Permanent(errDeclined)
			}
			return 2 * request, err
		})
	})
	completeCall(t, caller, charge, 1)
	caller.WaitForState(kerneltest.Call(caller, charge, 2), callkernel.StateFailed)
	require.NoError(t, callee.Kernel.Drain(ctx))
	require.Equal(t, []int{1}, listEffects(t, callee, "refund"))
}

func TestParentCanStopWaitingAndWaitAgain(t *testing.T) {
	blocker := newLatch()
	parent, _ := startParent(t, handleLong(charge, blocker.blockAttempt), func(ctx context.Context, run *callkernel.Run, request int) error {
		child, err := charge.CallChild(ctx, run, "charge", request)
		if err != nil {
			return err
		}
		waitCtx, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
		defer cancel()
		_, err = child.Wait(waitCtx)
		assert.ErrorIs(t, err, context.DeadlineExceeded)
		blocker.release()
		response, err := child.Wait(ctx)
		assert.Equal(t, 2*request, response)
		return err
	})
	completeCall(t, parent, book, 1)
}

func TestDetachedChildOfFailedParentFinishesAndIsCompensated(t *testing.T) {
	parent, callee := startParent(t, handleCharge, func(ctx context.Context, run *callkernel.Run, request int) error {
		_, err := charge.CallChild(ctx, run, "charge", request, callkernel.WithDetached())
		return cmp.Or(err, callkernel.Permanent(errDeclined))
	})
	parent.WaitForState(kerneltest.Call(parent, book, 1), callkernel.StateFailed)
	require.NoError(t, parent.Kernel.DrainAndAbandonFailedCalls(parent.Cluster.Context))
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))
	require.Equal(t, []int{1}, listEffects(t, callee, "refund"))
}

func TestChildStepOfAnotherMethodSuspendsParent(t *testing.T) {
	_, node := startSingleNode(t, handleRefund, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		if run.Info().Attempt > 1 {
			_, err := charge.RunChild(ctx, run, "payment", request)
			return err
		}
		_, err := refund.RunChild(ctx, run, "payment", request)
		return errors.Join(err, errors.New("retry"))
	}))
	status := node.WaitForStatus(kerneltest.Call(node, charge, 1), isSuspended)
	require.ErrorContains(t, status.Err, refund.String())
}
