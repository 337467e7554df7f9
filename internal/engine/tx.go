package engine

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/store"
)

var (
	errTxEnded    = base.Errorf(base.CodeStatementDenied, "the Tx was used after its function returned")
	errTxReadOnly = base.Errorf(base.CodeStatementDenied, "a call, signal, cancel or timer needs Update, not View")
	errTxTooLarge = base.Errorf(base.CodeTransactionTooLarge,
		"one transaction function can add %d calls, signals and timers with %d MiB of payloads; split the work into several transactions",
		base.MaxTransactionCalls, base.MaxTransactionBytes>>20)
)

// Tx is the access of one application function to a transaction.
type Tx struct {
	engine *Engine
	sql    *database.Tx
	// draft is shared by all functions of the writer, and valid until ended is set.
	draft       *protocol.Draft
	context     txContext
	readOnly    bool
	isMigration bool
	// isUpdate says that the caller of Update continues after the commit, unlike a handler or hook that the transaction ends.
	isUpdate bool
	ended    atomic.Bool
	// callingAttempt is set if the long handler of that attempt makes a call outside steps in this transaction.
	callingAttempt *protocol.Attempt
	// callCount and callBytes sum the calls, signals and timers of the function.
	callCount, callBytes int
	// deferredOutcomes are those that the snapshot of a View may lack.
	deferredOutcomes protocol.DeferredOutcomes
	// nestedUnconfirmed is protocol.Draft.Unconfirmed for a View inside the function.
	nestedUnconfirmed atomic.Pointer[protocol.UnconfirmedCallError]
}

// update is the operation of Update.
type update struct {
	operation

	engine      *Engine
	ctx         context.Context
	fn          TxFunc
	isMigration bool
	// hasFailed says that the latest run of fn was discarded with an error.
	hasFailed bool
	// schemaVersion is that of the database after the latest run of fn.
	schemaVersion int
}

type updateKind uint8

const (
	applicationUpdate updateKind = iota
	migrationUpdate
	requestUpdate
)

var updatePool base.Pool[update]

func (u *update) run() error {
	if err := u.engine.machine.CheckAvailable(); err != nil {
		return err
	}
	err := u.engine.runWithSchemaVersion(func() error { return u.engine.runTx(u.ctx, &Tx{isMigration: u.isMigration, isUpdate: true}, u.fn) })
	u.hasFailed, u.schemaVersion = err != nil, u.engine.machine.GetSchemaVersion()
	return err
}

// Update runs fn in the next group commit. It serves a request that continues at the next leader.
func (e *Engine) Update(ctx context.Context, fn TxFunc) error {
	return e.UpdateForRequest(ctx, GetSource(fn), fn)
}

// UpdateForRequest is Update for a request whose share of the writer is that of source.
func (e *Engine) UpdateForRequest(ctx context.Context, source Source, fn TxFunc) error {
	return e.submitUpdate(ctx, source, fn, requestUpdate)
}

// UpdateFrom is Update for an fn that wraps the application's function of source.
func (e *Engine) UpdateFrom(ctx context.Context, source Source, fn TxFunc) error {
	return e.submitUpdate(ctx, source, fn, applicationUpdate)
}

// Migrate is Update with foreign keys checked at the end of fn instead of enforced.
func (e *Engine) Migrate(ctx context.Context, fn TxFunc) error {
	return e.submitUpdate(ctx, GetSource(fn), fn, migrationUpdate)
}

func (e *Engine) submitUpdate(ctx context.Context, source Source, fn TxFunc, kind updateKind) error {
	err := CheckOutsideTransaction(ctx)
	for runCount := 1; err == nil; runCount++ {
		unconfirmed := e.executeUpdate(ctx, source, fn, kind)
		if !isUnconfirmedRead(unconfirmed) {
			return unconfirmed
		}
		if err = e.delayRerun(ctx, runCount); err != nil {
			err = fmt.Errorf("%w; %s", err, unconfirmed.Error())
		}
	}
	return err
}

func (e *Engine) executeUpdate(ctx context.Context, source Source, fn TxFunc, kind updateKind) error {
	u := updatePool.Get()
	u.change, u.class, u.source, u.engine, u.ctx, u.fn = u.run, classClient, source, e, ctx, fn
	u.mayDetach, u.mayMove, u.isMigration, u.startsBatch = true, kind == requestUpdate, kind == migrationUpdate, kind == migrationUpdate
	u.isOutsideTransaction = true
	err := e.execute(ctx, &u.operation)
	// Without a commit, nothing shows that fn has read the latest state.
	isUnconfirmed := e.isReplicated() && u.owner.Load() == ownerWriter && !u.isConfirmed
	if isUnconfirmed && base.GetCode(err) != base.CodeCommitUnknown {
		if cause := e.Err(); err == nil || cause == nil {
			err = cmp.Or(e.confirmLeadership(ctx), err)
		} else if u.hasFailed {
			err = cause // A stopped engine cannot confirm the state from which fn derived its error.
		}
	}
	if err != nil {
		return err // The inbox may still refer to u.
	}
	if u.schemaVersion == e.options.SchemaVersion && u.schemaVersion > e.GetSchemaVersion() {
		e.committedSchemaVersion.Store(int64(u.schemaVersion))
	}
	*u = update{}
	updatePool.Put(u)
	return nil
}

// runFunction runs fn on the writer. If it fails, its statements, calls and cancels are discarded.
func (e *Engine) runFunction(ctx context.Context, fn TxFunc) error { return e.runTx(ctx, &Tx{}, fn) }

func (e *Engine) runTx(ctx context.Context, tx *Tx, fn TxFunc) (err error) {
	e.draft.Reset()
	e.draft.MayRepeat, e.draft.FollowsCancel = MayRepeat(ctx), e.followsCancel(ctx)
	tx.engine, tx.draft, tx.context = e, &e.draft, txContext{Context: ctx, tx: tx}
	var functionErr error
	run := func(sqlTx *database.Tx) error {
		tx.sql = sqlTx
		functionErr = e.invokeOnWriter(tx, fn)
		if unconfirmed := tx.findUnconfirmedRead(); unconfirmed != nil {
			e.machine.NoteDiscardedFunction(unconfirmed.ID)
			functionErr = unconfirmed
		}
		return functionErr
	}
	if tx.isMigration {
		err = e.db.RunMigration(run)
	} else {
		err = e.db.RunFunction(run)
	}
	switch {
	case err == nil:
		if e.machine.ApplyDraft(tx.draft); tx.callingAttempt != nil {
			e.machine.SaveUnsavedWork(tx.callingAttempt)
		}
		e.hasUncommittedFunction = true
	case functionErr != nil && database.IsAbortedByFunction(err):
		return functionErr // The function has seen the rollback, and decides whether it is permanent.
	}
	return err
}

func (e *Engine) invoke(ctx context.Context, tx *Tx, fn TxFunc) (err error) {
	defer tx.ended.Store(true)
	defer e.recoverPanic(&err)
	return inspectError(fn(ctx, tx))
}

// View runs fn on a read-only snapshot.
func (e *Engine) View(ctx context.Context, fn TxFunc) error {
	depth := countEnclosingFunctions(ctx)
	view := func() error {
		deferredOutcomes := e.machine.GetEarlyResults().ListDeferred()
		return e.db.View(database.WithSnapshotDepth(ctx, depth), func(sqlTx *database.Tx) (err error) {
			markViewStack(func() {
				tx := &Tx{engine: e, sql: sqlTx, readOnly: true, deferredOutcomes: deferredOutcomes}
				tx.context = txContext{Context: database.WithSnapshotDepth(ctx, depth+1), tx: tx}
				err = e.invoke(&tx.context, tx, fn)
			})
			return err
		})
	}
	// A database that has become available stays so until the engine stops.
	if !e.wasAvailable.Load() {
		if err := e.read(ctx, func() error { return e.machine.CheckAvailable() }); err != nil {
			return err
		}
	}
	if err := e.confirmLeadership(ctx); err != nil {
		return err
	}
	if err := e.Err(); err != nil {
		return err
	}
	return view()
}

// IsInsideFunction reports whether a View or a transaction function waits for the caller. The next engine of a replicated
// instance opens only after those have returned, so such a caller must not wait for it.
func IsInsideFunction(ctx context.Context) bool { return countEnclosingFunctions(ctx) > 0 }

// countEnclosingFunctions returns the number of Views and transaction functions that wait for a View with ctx.
// The context reveals those of other goroutines, and the stack those whose context was not passed on.
func countEnclosingFunctions(ctx context.Context) int {
	depth := database.GetSnapshotDepth(ctx)
	if ctx.Value(txContextKey{}) != nil {
		depth++
	}
	return max(depth, countMarks(viewMark, transactionMark))
}

// SQL returns the application's access to the database.
func (tx *Tx) SQL() *database.Tx { return tx.sql }

func (tx *Tx) checkWritable() error {
	switch {
	case tx.ended.Load():
		return errTxEnded
	case tx.readOnly:
		return errTxReadOnly
	}
	return nil
}

// reserveMessage counts a call, signal or timer against the limits of the function.
func (tx *Tx) reserveMessage(payloadBytes int) error {
	if err := tx.checkWritable(); err != nil {
		return err
	}
	if tx.callCount == base.MaxTransactionCalls || tx.callBytes+payloadBytes > base.MaxTransactionBytes {
		return errTxTooLarge
	}
	tx.callCount, tx.callBytes = tx.callCount+1, tx.callBytes+payloadBytes
	return nil
}

// Call adds a call or timer to the transaction.
func (tx *Tx) Call(ctx context.Context, request *protocol.CallRequest) (base.CallID, error) {
	tx.noteUnsavedWork()
	if err := tx.reserveMessage(len(request.Payload)); err != nil {
		return base.CallID{}, err
	}
	tx.engine.interceptCall(ctx, request)
	MarkCompensation(tx.context.Context, request)
	if tx.isUpdate {
		request.Submitter = GetSubmitter(tx.context.Context)
	}
	if request.OrderingKey != "" {
		if run := tx.engine.findRedrive(tx.context.Context); run != nil && run.endPredecessorDeferrals(request) {
			return base.CallID{}, errChildIsRepeated
		}
	}
	return tx.CallWithoutInterceptor(request)
}

// CallWithoutInterceptor is Call for a request that has passed InterceptCall and MarkCompensation, in a transaction of Update.
func (tx *Tx) CallWithoutInterceptor(request *protocol.CallRequest) (base.CallID, error) {
	if request.HasRelativeTime() { // The function may have run for long.
		tx.engine.machine.SetTime(tx.engine.scheduler.Now())
	}
	tx.engine.batchBytes += len(request.Payload)
	tx.draft.MayRepeat = tx.draft.MayRepeat || request.MayRepeat
	return tx.engine.machine.DraftCall(tx.draft, request)
}

// Cancel adds a cancel request to the transaction.
func (tx *Tx) Cancel(id base.CallID) (base.CancelID, error) {
	if err := tx.checkWritable(); err != nil {
		return base.CancelID{}, err
	}
	if err := tx.prepareUse(id, cancelUse); err != nil {
		return base.CancelID{}, err
	}
	return tx.engine.machine.DraftCancel(tx.draft, id)
}

// CancelWithToken is Cancel for a request that may be repeated with the same token. It must be the only cancel of an Update.
func (tx *Tx) CancelWithToken(id base.CallID, token uint64) (base.CancelID, error) {
	return tx.engine.machine.DraftCancelWithToken(tx.draft, id, token)
}

// ReadCall returns the call id as the transaction sees it.
func (tx *Tx) ReadCall(id base.CallID, payloads Payloads) (Call, error) {
	if tx.ended.Load() {
		return Call{}, errTxEnded
	}
	if err := tx.prepareUse(id, readUse); err != nil {
		return Call{}, err
	}
	call, err := tx.readCall(id, payloads)
	switch {
	case err != nil || !call.AllowsEarlyResult || base.AllowsUnconfirmedStatus(tx.context.Context):
	case !tx.readOnly:
		if err := tx.engine.machine.CheckConfirmed(tx.draft, &call.CallRecord); err != nil {
			return Call{}, err
		}
	case tx.isUnconfirmedInSnapshot(&call.CallRecord):
		return tx.waitForConfirmedCall(id, payloads)
	}
	return call, err
}

func (tx *Tx) readCall(id base.CallID, payloads Payloads) (call Call, err error) {
	if tx.readOnly {
		return readStoredCall(store.NewReader(tx.sql), id, payloads)
	}
	record, err := tx.engine.machine.ReadCall(tx.draft, id)
	if err != nil {
		return call, err
	}
	err = tx.engine.fillCall(&call, &record, payloads)
	return call, err
}
