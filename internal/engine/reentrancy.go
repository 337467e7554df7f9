package engine

import (
	"context"
	"runtime"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A transaction function that waits for the writer would wait for itself. Two signs reveal one: its
// context, which also covers the goroutines that it starts, and its stack, which covers a function
// that uses some other context.

var errInTransaction = base.Errorf(base.CodeInTransaction,
	"this method waits for a commit, so a transaction function cannot call it; use the methods of Tx")

// txContext is the context of a transaction function.
type txContext struct {
	context.Context

	tx *Tx
}

type txContextKey struct{}

func (c *txContext) Value(key any) any {
	if key == (txContextKey{}) {
		return c.tx
	}
	return c.Context.Value(key)
}

func (e *Engine) invokeOnWriter(tx *Tx, fn TxFunc) (err error) {
	e.inFunction.Store(true)
	defer e.inFunction.Store(false)
	defer e.writer.unlockThread()
	markStack(func() { err = e.invoke(&tx.context, tx, fn) })
	return err
}

// markStack calls fn with stackMark on the stack.
//
//go:noinline
func markStack(fn func()) { fn() }

// stackMark is the return address in markStack.
var stackMark = func() uintptr {
	var addresses [1]uintptr
	markStack(func() { runtime.Callers(2, addresses[:]) })
	return addresses[0]
}()

func isStackMarked() bool {
	var addresses [64]uintptr
	for skip := 0; ; skip += len(addresses) {
		count := runtime.Callers(skip, addresses[:])
		if isMarked := slices.Contains(addresses[:count], stackMark); isMarked || count < len(addresses) {
			return isMarked
		}
	}
}

func (e *Engine) checkOutsideTransaction(ctx context.Context) error {
	if !e.inFunction.Load() {
		return nil
	}
	tx, ok := ctx.Value(txContextKey{}).(*Tx)
	hasOpenTx := ok && tx.engine == e && !tx.ended.Load()
	if hasOpenTx || isStackMarked() {
		return errInTransaction
	}
	return nil
}
