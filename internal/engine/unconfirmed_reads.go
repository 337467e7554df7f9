package engine

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// A call is unconfirmed while a Wait may have returned an outcome that its record lacks. No read shows such a record (G4):
//
//   - A watcher waits for the next publication of the call.
//   - A transaction function cannot wait on the writer, so it is discarded and runs again.
//   - A View is never repeated. Its read waits, and returns the call's current record in place of the snapshot's.

// The bounds of the delay before a function that has read an unconfirmed call runs again.
const (
	minRerunDelay = time.Millisecond
	maxRerunDelay = 100 * time.Millisecond
)

func isUnconfirmedRead(err error) bool {
	_, isUnconfirmed := errors.AsType[*protocol.UnconfirmedCallError](err)
	return isUnconfirmed
}

// delayRerun waits before the next run of a function that has read an unconfirmed call in runCount runs. It returns the error of ctx.
func (e *Engine) delayRerun(ctx context.Context, runCount int) error {
	signal := e.scheduler.NewSignal()
	defer e.scheduler.AfterFunc(base.ComputeBackoff(minRerunDelay, maxRerunDelay, runCount-1), signal.Notify).Stop()
	return signal.Wait(ctx)
}

// isUnconfirmedInSnapshot requires a View.
func (tx *Tx) isUnconfirmedInSnapshot(call *record.CallRecord) bool {
	return tx.engine.machine.GetEarlyResults().IsUnconfirmedInSnapshot(call, tx.deferredOutcomes)
}

// waitForConfirmedCall reads the call id for a View, once it is confirmed. Inside a transaction function, it makes that run again instead.
func (tx *Tx) waitForConfirmedCall(id base.CallID, payloads Payloads) (call Call, err error) {
	ctx := tx.context.Context
	if enclosing := tx.engine.findEnclosingFunction(ctx); enclosing != nil {
		unconfirmed := &protocol.UnconfirmedCallError{ID: id}
		enclosing.nestedUnconfirmed.Store(unconfirmed)
		return call, unconfirmed
	}
	err = tx.engine.WaitForCall(ctx, id, payloads, record.WaitCondition{}, func(confirmed *Call) error {
		call = *confirmed
		return nil
	})
	return call, err
}

// findEnclosingFunction returns the transaction function that waits for the caller, or nil. Without its context, that must be one of e.
func (e *Engine) findEnclosingFunction(ctx context.Context) *Tx {
	if tx, ok := ctx.Value(txContextKey{}).(*Tx); ok && !tx.ended.Load() {
		return tx
	}
	if running := e.stallMonitor.runningTx.Load(); running != nil && transactionMark.isOnStack() &&
		e.stallMonitor.writerGoroutine.Load() == getGoroutineID() {
		return running
	}
	return nil
}

// findUnconfirmedRead returns the error that replaces the result of the function of tx, which has returned, or nil.
func (tx *Tx) findUnconfirmedRead() *protocol.UnconfirmedCallError {
	return cmp.Or(tx.draft.Unconfirmed, tx.nestedUnconfirmed.Load())
}

// ConfirmMatches waits until no call that search may select is unconfirmed in a later snapshot, unless its outcome arrives meanwhile.
// It requires a View.
func (tx *Tx) ConfirmMatches(search *CallSearch) error {
	table, reader := tx.engine.machine.GetEarlyResults(), store.NewReader(tx.sql)
	for _, id := range append(table.ListInherited(), tx.deferredOutcomes.ListCalls()...) {
		call, isStored, err := reader.ReadCall(id)
		if err == nil && isStored && tx.isUnconfirmedInSnapshot(&call) && search.mayMatchOutcome(call) {
			_, err = tx.waitForConfirmedCall(call.ID, NoPayloads)
		}
		if err != nil && base.GetCode(err) != base.CodeExpired {
			return err
		}
	}
	return nil
}

// mayMatchOutcome reports whether s may select the open call, now or once that has finished.
func (s *CallSearch) mayMatchOutcome(call record.CallRecord) bool {
	if !s.Terms.IsEmpty() && !s.Terms.Matches(call.Options) {
		return false
	}
	for _, call.State = range [...]base.State{base.StatePending, base.StateDone, base.StateFailed, base.StateCancelled} {
		if s.IncludesState(call.State) && s.Matches(&call) {
			return true
		}
	}
	return false
}
