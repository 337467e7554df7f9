package apitest_test

import (
	"context"
	"errors"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var hold = callkernel.NewMethod[int, int]("trucks", "hold")

// handleWithChild registers a handler of parent that passes blocker, and then waits for a call of child.
func handleWithChild(parent, child intMethod, blocker *latch, options ...callkernel.CallOption) registration {
	return handleLong(parent, func(ctx context.Context, run *callkernel.Run, request int) error {
		err := blocker.blockAttempt(ctx, run, request)
		if err == nil {
			_, err = child.RunChild(ctx, run, "child", request, options...)
		}
		return err
	})
}

// startDrain returns once each of peers knows of the drain. The channel receives its result.
func startDrain(t *testing.T, node *kerneltest.Node, peers ...*kerneltest.Node) <-chan error {
	result, kernel := make(chan error, 1), node.Kernel
	go func() { result <- kernel.Drain(node.Cluster.Context) }()
	for _, peer := range peers {
		kerneltest.WaitUntil(t, "the peer knows of the drain", func() bool { return getPeerStats(peer, node).Draining })
	}
	return result
}

func TestDrainAcceptsOnlyCallsThatItsRunsWaitFor(t *testing.T) {
	t.Parallel()
	for name, option := range map[string]callkernel.CallOption{"keyed": callkernel.WithRoutingKey("a"), "unkeyed": {}} {
		t.Run(name, func(t *testing.T) {
			_, nodes := newCluster(t, "booking-1", "payments-1", "trucks-1")
			booking, payments, trucks, blocker := nodes[0], nodes[1], nodes[2], newLatch()
			startNode(payments, handleRefund, handleWithChild(charge, book, blocker))
			startNode(booking, handleWithChild(book, hold, blocker))
			startNode(trucks, handleWithChild(hold, refund, blocker, option))
			completeCall(t, trucks, refund, 0)
			id := kerneltest.Call(booking, charge, 1)
			receiveValue(t, blocker.arrivals)

			drained := startDrain(t, payments, booking, trucks)
			unrelated := kerneltest.Call(trucks, hold, 2)
			blocker.release()
			require.NoError(t, receiveValue(t, drained))
			requireDone(t, booking, charge, id, 1)
			require.Equal(t, []int{0, 1}, listEffects(t, payments, "refund"))
			require.False(t, trucks.GetStatus(unrelated).State.IsFinal())
		})
	}
}

func TestDrainAcceptsCallThatHoldsOrderingKeyOfDependency(t *testing.T) {
	_, booking, payments := newPair(t)
	blocker, ordered := newLatch(), callkernel.WithOrderingKey("a")
	startNode(payments, handleRefund, handleWithChild(charge, book, blocker))
	startNode(booking, handleWithChild(book, refund, blocker, ordered))
	kerneltest.Call(booking, charge, 2)
	receiveValue(t, blocker.arrivals)

	drained := startDrain(t, payments, booking)
	kerneltest.Call(booking, refund, 1, ordered)
	blocker.release()
	require.NoError(t, receiveValue(t, drained))
	require.Equal(t, []int{1, 2}, listEffects(t, payments, "refund"))
}

func TestDrainFinishesAlthoughItHasFilledBacklogOfPeer(t *testing.T) {
	_, booking, payments := newPair(t)
	booking.Config.MaxBacklogCalls = 1
	blocker := newLatch()
	startNode(payments, handleRefund, handleWithChild(charge, book, blocker))
	startNode(booking, handleWithChild(book, refund, blocker))
	id := kerneltest.Call(booking, charge, 1)
	receiveValue(t, blocker.arrivals)

	drained := startDrain(t, payments, booking)
	kerneltest.Call(booking, refund, 2)
	blocker.release()
	require.NoError(t, receiveValue(t, drained))
	requireDone(t, booking, charge, id, 1)
	require.Equal(t, []int{1}, listEffects(t, payments, "refund"))
}

func TestInstancesThatCallEachOtherDrainTogether(t *testing.T) {
	_, booking, payments := newPair(t)
	blocker, confirm := newLatch(), callkernel.NewMethod[int, int]("booking", "confirm")
	startNode(payments, handleRefund, handleWithChild(charge, confirm, blocker))
	startNode(booking, handleWithChild(book, charge, blocker), handleWithChild(confirm, refund, blocker))
	completeCall(t, booking, refund, 0)
	kerneltest.Call(payments, book, 1)
	receiveValue(t, blocker.arrivals)

	first, second := startDrain(t, payments, booking), startDrain(t, booking, payments)
	blocker.release()
	require.NoError(t, errors.Join(receiveValue(t, first), receiveValue(t, second)))
	require.Equal(t, []int{0, 1}, listEffects(t, payments, "refund"))
}

func TestRepeatedDrainFinishesCallThatDrainedInstanceMade(t *testing.T) {
	ctx, booking, payments := newPair(t)
	blocker := newLatch()
	blocker.release()
	startNode(payments, handleRefund)
	startNode(booking, handleWithChild(book, refund, blocker))
	completeCall(t, booking, refund, 0)
	require.NoError(t, payments.Kernel.Drain(ctx))

	kerneltest.Call(payments, book, 1)
	require.NoError(t, payments.Kernel.Drain(ctx))
	require.Equal(t, []int{0, 1}, listEffects(t, payments, "refund"))
}

func TestChildrenOvertakeParentWithSameOrderingKeyInOrder(t *testing.T) {
	ordered := callkernel.WithOrderingKey("a")
	_, node := startSingleNode(t, handleRefund, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		_, err := refund.CallChild(ctx, run, "first", 2*request, ordered)
		if err == nil {
			_, err = refund.RunChild(ctx, run, "second", 2*request+1, ordered)
		}
		return err
	}))
	requireAllDone(t, node, charge, callRange(node, charge, 3, ordered))
	require.Equal(t, makeRange(3), listEffects(t, node, "charge"))
	require.Equal(t, makeRange(6), listEffects(t, node, "refund"))
}

func TestDescendantOvertakesAncestorThroughAnotherInstance(t *testing.T) {
	_, booking, payments := newPair(t)
	blocker, ordered := newLatch(), callkernel.WithOrderingKey("a")
	startNode(payments, handleRefund, handleWithChild(charge, book, blocker))
	startNode(booking, handleWithChild(book, refund, blocker, ordered))
	ancestor, later := kerneltest.Call(booking, charge, 1, ordered), kerneltest.Call(booking, refund, 2, ordered)
	blocker.release()
	requireDone(t, booking, charge, ancestor, 1)
	requireDone(t, booking, refund, later, 2)
	require.Equal(t, []int{1, 2}, listEffects(t, payments, "refund"))
}

func TestDescendantKeepsOrderingKeyAfterAncestorIsCancelled(t *testing.T) {
	parentBlocker, childBlocker, ordered := newLatch(), newLatch(), callkernel.WithOrderingKey("a")
	capture := callkernel.NewMethod[int, int]("payments", "capture")
	_, node := startSingleNode(t, handleRefund, handleLong(capture, childBlocker.blockAttempt),
		handleWithChild(charge, capture, parentBlocker, ordered, callkernel.WithDetached()))
	ancestor, later := kerneltest.Call(node, charge, 1, ordered), kerneltest.Call(node, refund, 2, ordered)
	parentBlocker.release()
	receiveValue(t, childBlocker.arrivals)

	require.True(t, node.WaitCancel(node.Cancel(ancestor)).Stopped)
	completeCall(t, node, refund, 3)
	require.Empty(t, node.GetStatus(later).Instance, "the later call was sent while the descendant ran")
	childBlocker.release()
	requireDone(t, node, refund, later, 2)
}

func TestDetachedChildThatIsNotAwaitedKeepsItsOrder(t *testing.T) {
	blocker, ordered := newLatch(), callkernel.WithOrderingKey("a")
	_, node := startSingleNode(t, handleRefund, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		err := blocker.blockAttempt(ctx, run, request)
		if err == nil {
			_, err = refund.CallChild(ctx, run, "child", 2, ordered, callkernel.WithDetached())
		}
		return err
	}))
	kerneltest.Call(node, charge, 0, ordered)
	kerneltest.Call(node, refund, 1, ordered)
	blocker.release()
	waitForEffects(t, node, "refund", 1, 2)
	require.Equal(t, []int{1, 2}, listEffects(t, node, "refund"))
}

func TestOppositeOrderOfOrderingKeysFailsOneChild(t *testing.T) {
	blocker := newLatch()
	ctx, node := startSingleNode(t, handleRefund, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		err := blocker.blockAttempt(ctx, run, request)
		if err == nil {
			_, err = refund.RunChild(ctx, run, "child", request, callkernel.WithOrderingKey(strconv.Itoa(1-request)))
		}
		return err
	}))
	first := kerneltest.Call(node, charge, 0, callkernel.WithOrderingKey("0"))
	second := kerneltest.Call(node, charge, 1, callkernel.WithOrderingKey("1"))
	blocker.release()
	_, firstErr := charge.Wait(ctx, node.Kernel, first)
	_, secondErr := charge.Wait(ctx, node.Kernel, second)
	require.ErrorIs(t, errors.Join(firstErr, secondErr), callkernel.ErrDeadlock)
	require.Len(t, listEffects(t, node, "refund"), 1)
	require.Equal(t, listEffects(t, node, "refund"), listEffects(t, node, "charge"))
}

// The operator is told to wait for the result of a call in doubt that its callee still runs.
func TestDescendantOvertakesAncestorThatIsInDoubt(t *testing.T) {
	t.Parallel()
	for name, isBoundInBackup := range map[string]bool{"bound in the backup": true, "unbound in the backup": false} {
		t.Run(name, func(t *testing.T) {
			_, booking, payments := newPair(t)
			blocker, ordered := newLatch(), callkernel.WithOrderingKey("a")
			startNode(payments, handleRefund, handleWithChild(charge, book, blocker))
			startNode(booking, handleWithChild(book, refund, blocker, ordered))
			completeCall(t, booking, refund, 0)
			if !isBoundInBackup {
				payments.Stop()
				kerneltest.WaitUntil(t, "the connection is closed", func() bool { return !getPeerStats(booking, payments).Connected })
			}
			ancestor := kerneltest.Call(booking, charge, 2, ordered)
			if isBoundInBackup {
				booking.WaitForState(ancestor, callkernel.StateRunning)
			}
			restore := backUpDatabase(t, booking)
			if !isBoundInBackup {
				payments.Start()
			}
			booking.WaitForState(ancestor, callkernel.StateRunning)
			completeCall(t, booking, refund, 1)
			restore()
			requireEntries(t, recoverNode(t, booking).InDoubt, ancestor)

			booking.Start()
			blocker.release()
			booking.WaitForState(ancestor, callkernel.StateDone)
			require.Equal(t, []int{0, 1, 2}, listEffects(t, payments, "refund"))
		})
	}
}

func TestDrainAcceptsCallThatItsLostCallWaitsFor(t *testing.T) {
	_, nodes := newCluster(t, "booking-1", "payments-1", "trucks-1")
	booking, payments, trucks, blocker := nodes[0], nodes[1], nodes[2], newLatch()
	startNode(payments, handleRefund)
	startNode(booking, handleWithChild(book, hold, blocker))
	startNode(trucks, handleWithChild(hold, refund, blocker))
	completeCall(t, trucks, refund, 0)
	restore := backUpDatabase(t, payments)
	lostID := kerneltest.Call(payments, book, 1)
	receiveValue(t, blocker.arrivals)
	restore()
	requireEntries(t, recoverNode(t, payments).LostCalls, lostID)
	payments.Start()

	drained := startDrain(t, payments, booking, trucks)
	blocker.release()
	require.NoError(t, receiveValue(t, drained))
	require.Equal(t, []int{0, 1}, listEffects(t, payments, "refund"))
}

func TestDrainAcceptsCallOfOtherInstanceThatItsRunWaitsFor(t *testing.T) {
	_, booking, payments := newPair(t)
	blocker := newLatch()
	startNode(booking)
	startNode(payments, handleRefund, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		err := blocker.blockAttempt(ctx, run, request)
		if err == nil {
			_, err = refund.CallAndWait(ctx, booking.Kernel, request)
		}
		return err
	}))
	id := kerneltest.Call(booking, charge, 1)
	receiveValue(t, blocker.arrivals)
	drained := startDrain(t, payments, booking)
	blocker.release()
	require.NoError(t, receiveValue(t, drained))
	requireDone(t, booking, charge, id, 1)
}
