package callkernel_test

import (
	"context"
	"testing"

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
