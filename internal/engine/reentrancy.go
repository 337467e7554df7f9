package engine

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A transaction function that waits for the writer would wait for itself. Two signs reveal one: its
// context, which also covers the goroutines that it starts, and its stack, which covers a function
// that uses some other context.

var errInTransaction = base.Errorf(base.CodeInTransaction,
	"this method waits for a commit, so a transaction function cannot call it; use the methods of Tx")

// txContext is the context of a transaction function or a View.
type txContext struct {
	context.Context

	tx *Tx
}

// txContextKey finds the innermost Tx of the writer, and innermostTxKey that of the writer or of a View.
type (
	txContextKey   struct{}
	innermostTxKey struct{}
)

func (c *txContext) Value(key any) any {
	if key == (txContextKey{}) && !c.tx.readOnly || key == (innermostTxKey{}) {
		return c.tx
	}
	return c.Context.Value(key)
}

func (e *Engine) invokeOnWriter(tx *Tx, fn TxFunc) (err error) {
	e.stallMonitor.runningTx.Store(tx)
	defer e.stallMonitor.runningTx.Store(nil)
	e.armStallCheck(nil, 0)
	base.EnsurePreemption(e.scheduler)
	markTransactionStack(func() { err = e.invoke(&tx.context, tx, fn) })
	return err
}

func (e *Engine) checkOutsideTransaction(ctx context.Context) error {
	if e.stallMonitor.runningTx.Load() == nil {
		return nil
	}
	tx, ok := ctx.Value(txContextKey{}).(*Tx)
	hasOpenTx := ok && tx.engine == e && !tx.ended.Load()
	if hasOpenTx || transactionMark.isOnStack() {
		return errInTransaction
	}
	return nil
}
