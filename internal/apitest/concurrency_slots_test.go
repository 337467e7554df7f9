package apitest_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestOnAbortContinuesAfterWaitOnceSlotIsFree(t *testing.T) {
	_, parent, callee := newPair(t)
	refundBlocker, bookBlocker := newLatch(), newLatch()
	startNode(callee, handleLong(refund, refundBlocker.blockAttempt), handleCharge)
	startNode(parent, handleLong(book, bookBlocker.blockAttempt, callkernel.WithConcurrencyLimit(1)), func(k *callkernel.Kernel) {
		book.OnAbort(k, func(ctx context.Context, run *callkernel.AbortedRun, request int) (callkernel.TxFunc, error) {
			_, err := refund.CallAndWait(ctx, k, request, callkernel.WithIdempotencyKey(run.IdempotencyKey()))
			return func(ctx context.Context, tx *callkernel.Tx) error { return insertEffect(ctx, tx, "undo", request) }, err
		})
	})
	id := kerneltest.Call(parent, book, 1)
	receiveValue(t, bookBlocker.arrivals)
	parent.Cancel(id)
	receiveValue(t, refundBlocker.arrivals)
	kerneltest.Call(parent, book, 2)
	receiveValue(t, bookBlocker.arrivals)
	refundBlocker.release()
	for request := range 20 { // The hook's wait ends during these round trips.
		completeCall(t, parent, charge, request)
	}
	bookBlocker.release()
	waitForEffects(t, parent, "undo", 1)
}

func TestAbandonedWaitContinuesOnlyWithSlot(t *testing.T) {
	t.Parallel()
	for _, usesChild := range []bool{true, false} {
		t.Run(fmt.Sprint("child=", usesChild), func(t *testing.T) {
			_, parent, callee := newPair(t)
			refundBlocker, bookBlocker, cancels := newLatch(), newLatch(), make(chan context.CancelFunc, 1)
			startNode(callee, handleLong(refund, refundBlocker.blockAttempt), handleCharge)
			startNode(parent, handleLong(book, func(ctx context.Context, run *callkernel.Run, request int) error {
				if request == 1 {
					waitCtx, cancel := context.WithCancel(ctx)
					if cancels <- cancel; usesChild {
						_, _ = refund.RunChild(waitCtx, run, "refund", request)
					} else {
						_, _ = refund.CallAndWait(waitCtx, parent.Kernel, request)
					}
				}
				return bookBlocker.blockAttempt(ctx, run, request)
			}, callkernel.WithConcurrencyLimit(1)))
			id := kerneltest.Call(parent, book, 1)
			receiveValue(t, refundBlocker.arrivals)
			kerneltest.Call(parent, book, 2)
			require.Equal(t, 2, receiveValue(t, bookBlocker.arrivals))
			receiveValue(t, cancels)()
			for request := range 20 { // The wait ends during these round trips.
				completeCall(t, parent, charge, request)
			}
			require.Empty(t, bookBlocker.arrivals)
			bookBlocker.release()
			requireDone(t, parent, book, id, 1)
		})
	}
}
