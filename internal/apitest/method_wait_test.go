package apitest_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// handleWithWait is handleWithChild for a call from Kernel.Update, which is no child.
func handleWithWait(node *kerneltest.Node, outer, inner intMethod, blocker *latch, options ...callkernel.CallOption) registration {
	return handleLong(outer, func(ctx context.Context, run *callkernel.Run, request int) error {
		err := blocker.blockAttempt(ctx, run, request)
		if err == nil {
			_, err = inner.Wait(ctx, node.Kernel, kerneltest.Call(node, inner, request, options...))
		}
		return callkernel.Permanent(err)
	})
}

func TestDrainAcceptsCallThatHandlerWaitsFor(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		option   callkernel.CallOption
		expected []int
	}{
		"in the backlog":         {expected: []int{2}},
		"behind an ordering key": {callkernel.WithOrderingKey("a"), []int{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			_, booking, payments := newPair(t)
			blocker := newLatch()
			startNode(payments, handleRefund, handleWithWait(payments, charge, book, blocker))
			startNode(booking, handleWithWait(booking, book, refund, blocker, testCase.option))
			id := kerneltest.Call(booking, charge, 2)
			receiveValue(t, blocker.arrivals)

			drained := startDrain(t, payments, booking)
			kerneltest.Call(booking, refund, 1, testCase.option)
			blocker.release()
			require.NoError(t, receiveValue(t, drained))
			requireDone(t, booking, charge, id, 2)
			require.Equal(t, testCase.expected, listEffects(t, payments, "refund"))
		})
	}
}

func TestOrderingCycleThroughWaitFailsWithDeadlock(t *testing.T) {
	t.Parallel()
	for name, isChild := range map[string]bool{"child behind the key": true, "plain call behind the key": false} {
		t.Run(name, func(t *testing.T) {
			ctx, booking, payments := newPair(t)
			blocker, ordered := newLatch(), callkernel.WithOrderingKey("a")
			startNode(payments, handleRefund, handleWithWait(payments, charge, book, blocker))
			if isChild {
				startNode(booking, handleWithChild(book, refund, blocker, ordered))
			} else {
				startNode(booking, handleWithWait(booking, book, refund, blocker, ordered))
			}
			holder, later := kerneltest.Call(booking, charge, 1, ordered), kerneltest.Call(booking, refund, 2, ordered)
			blocker.release()
			_, err := charge.Wait(ctx, booking.Kernel, holder)
			require.ErrorIs(t, err, callkernel.ErrDeadlock)
			require.ErrorContains(t, err, holder.String())
			requireDone(t, booking, refund, later, 2)
			require.Equal(t, []int{2}, listEffects(t, payments, "refund"))
		})
	}
}

func TestOrderingCycleThroughWaitWithUnrelatedContextFailsWithDeadlock(t *testing.T) {
	ctx, _, payments := newPair(t)
	ordered := callkernel.WithOrderingKey("a")
	startNode(payments, handleRefund, handleLong(charge, func(_ context.Context, _ *callkernel.Run, request int) error {
		_, err := refund.Wait(context.Background(), payments.Kernel, kerneltest.Call(payments, refund, request, ordered))
		return callkernel.Permanent(err)
	}))
	_, err := charge.Wait(ctx, payments.Kernel, kerneltest.Call(payments, charge, 1, ordered))
	require.ErrorIs(t, err, callkernel.ErrDeadlock)
	require.Empty(t, listEffects(t, payments, "refund"))
}

func TestWaitWithUnrelatedContextKeepsItsSlot(t *testing.T) {
	ctx, booking, payments := newPair(t)
	var workingCount atomic.Int32
	startNode(payments, handleRefund)
	startNode(booking, handleLong(book, func(_ context.Context, _ *callkernel.Run, request int) error {
		defer workingCount.Add(-1)
		assert.EqualValues(t, 1, workingCount.Add(1))
		_, err := refund.CallAndWait(context.Background(), booking.Kernel, request)
		return err
	}, callkernel.WithConcurrencyLimit(1)))
	for _, id := range []callkernel.CallID{kerneltest.Call(booking, book, 1), kerneltest.Call(booking, book, 2), kerneltest.Call(booking, book, 3)} {
		_, err := book.Wait(ctx, booking.Kernel, id)
		require.NoError(t, err)
	}
}

func TestWaitThatCannotBlockHandlerIsNoDeadlock(t *testing.T) {
	ordered := callkernel.WithOrderingKey("a")
	_, nodes := newCluster(t, "payments-1")
	node, waitErrors := nodes[0], make(chan error, 2)
	startNode(node, handleRefund, handleLong(charge, func(ctx context.Context, _ *callkernel.Run, request int) error {
		id := kerneltest.Call(node, refund, request, ordered)
		waitForRefund := func(ctx context.Context) {
			_, err := refund.Wait(ctx, node.Kernel, id)
			waitErrors <- err
		}
		go waitForRefund(context.WithoutCancel(ctx))
		ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		defer cancel()
		waitForRefund(ctx)
		return nil
	}))
	kerneltest.Call(node, charge, 1, ordered)
	require.ErrorIs(t, receiveValue(t, waitErrors), context.DeadlineExceeded)
	require.NoError(t, receiveValue(t, waitErrors))
}

func TestHandlerWaitsBehindUnrelatedHolderOfOrderingKey(t *testing.T) {
	_, booking, payments := newPair(t)
	holderBlocker, waiterBlocker, ordered := newLatch(), newLatch(), callkernel.WithOrderingKey("a")
	traces := make(chan struct{}, 1024)
	filterInboundMessages(payments, func(messages []wire.Message) []wire.Message {
		for _, message := range messages {
			if _, ok := message.(*wire.Dependency); ok {
				traces <- struct{}{}
			}
		}
		return messages
	})
	startNode(payments, handleRefund, handleLong(charge, holderBlocker.blockAttempt))
	startNode(booking, handleWithWait(booking, book, refund, waiterBlocker, ordered))
	kerneltest.Call(booking, charge, 1, ordered)
	waiterBlocker.release()
	id := kerneltest.Call(payments, book, 2)
	for range 2 { // The first trace has ended when the second arrives.
		receiveValue(t, traces)
	}
	holderBlocker.release()
	requireDone(t, payments, book, id, 2)
}

func TestOrderingCycleThroughWaitThatIsNeverAbandonedFailsWithDeadlock(t *testing.T) {
	ctx, nodes := newCluster(t, "payments-1")
	node, ordered := nodes[0], callkernel.WithOrderingKey("a")
	node.Config.RejectionTimeout = 100 * time.Millisecond
	startNode(node, handleRefund, handleLong(charge, func(ctx context.Context, _ *callkernel.Run, request int) error {
		id, waitErrors := kerneltest.Call(node, refund, request, ordered), make(chan error)
		go func() {
			_, err := refund.Wait(ctx, node.Kernel, id)
			waitErrors <- err
		}()
		return callkernel.Permanent(<-waitErrors)
	}))
	_, err := charge.Wait(ctx, node.Kernel, kerneltest.Call(node, charge, 1, ordered))
	require.ErrorContains(t, err, "deadlock")
	require.Empty(t, listEffects(t, node, "refund"))
}

func TestWaitThatHandlerAbandonsIsNoDeadlock(t *testing.T) {
	t.Parallel()
	const waitDuration = 100 * time.Millisecond
	for name, abandonWait := range map[string]func(ctx context.Context, wait func(context.Context)){
		"on another goroutine": func(ctx context.Context, wait func(context.Context)) {
			go wait(ctx)
			time.Sleep(waitDuration)
		},
		"with its own cancel function": func(ctx context.Context, wait func(context.Context)) {
			ctx, cancel := context.WithCancel(ctx)
			time.AfterFunc(waitDuration, cancel)
			wait(ctx)
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, nodes := newCluster(t, "payments-1")
			node, ordered, ids := nodes[0], callkernel.WithOrderingKey("a"), make(chan callkernel.CallID, 1)
			startNode(node, handleRefund, handleLong(charge, func(ctx context.Context, _ *callkernel.Run, request int) error {
				id := kerneltest.Call(node, refund, request, ordered)
				abandonWait(ctx, func(ctx context.Context) { _, _ = refund.Wait(ctx, node.Kernel, id) })
				ids <- id
				return nil
			}))
			kerneltest.Call(node, charge, 1, ordered)
			requireDone(t, node, refund, receiveValue(t, ids), 1)
		})
	}
}
