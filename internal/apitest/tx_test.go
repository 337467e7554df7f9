package apitest_test

import (
	"context"
	"database/sql"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

func TestFailedUpdateDiscardsRowsAndCalls(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	for expected, fail := range map[error]func() error{
		errTransient:        func() error { return errTransient },
		callkernel.ErrPanic: func() error { panic("injected panic") },
	} {
		var id callkernel.CallID
		require.ErrorIs(t, caller.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
			id, err = charge.Call(ctx, tx, 1)
			assert.NoError(t, errors.Join(err, insertEffect(ctx, tx, "booking", 1)))
			return fail()
		}), expected)
		require.NotEqual(t, id, completeCall(t, caller, charge, 2))
		_, err := caller.Kernel.GetStatus(ctx, id)
		require.ErrorIs(t, err, callkernel.ErrUnknownCall)
	}
	require.Empty(t, listEffects(t, caller, "booking"))
	require.Equal(t, []int{2, 2}, listEffects(t, callee, "charge"))
}

func TestRollbacksLeaveNoSequenceGap(t *testing.T) {
	ctx, caller, callee := newPair(t)
	filterInboundMessages(callee, func(messages []wire.Message) []wire.Message {
		slices.Reverse(messages)
		return slices.DeleteFunc(messages, func(message wire.Message) bool { return isType[*wire.Call](message) && rand.N(4) == 0 })
	})
	startNode(callee, handleCharge)
	startNode(caller, recordResults)
	caller.Exec("CREATE TABLE singleton (id INTEGER PRIMARY KEY); INSERT INTO singleton VALUES (1)")

	// The last statement commits, rolls back its savepoint, or rolls back the whole batch.
	statements := []string{"SELECT 1", "INSERT INTO singleton VALUES (1)", "INSERT OR ROLLBACK INTO singleton VALUES (1)"}
	var committed []int
	var group sync.WaitGroup
	for request := range 150 {
		if request%3 == 0 {
			committed = append(committed, request)
		}
		group.Go(func() {
			err := caller.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, callErr := charge.Call(ctx, tx, request)
				time.Sleep(rand.N(100 * time.Microsecond))
				_, err := tx.ExecContext(ctx, statements[request%3])
				return errors.Join(callErr, err)
			})
			assert.Equal(t, request%3 == 0, err == nil, "request %d: %v", request, err)
		})
	}
	group.Wait()
	waitForEffects(t, caller, "done", committed...)
	require.NoError(t, caller.Kernel.Drain(ctx))
	require.ElementsMatch(t, committed, listEffects(t, callee, "charge"))
}

func TestWritesAfterIgnoredErrorNeverAutocommit(t *testing.T) {
	const longWrite = `WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 10000)
		INSERT INTO effects SELECT 'discarded', n FROM numbers`
	ctx, caller, callee := startPair(t, func(k *callkernel.Kernel) {
		charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
			switch request {
			case 2:
				writeCtx, cancel := context.WithTimeout(ctx, time.Millisecond)
				defer cancel()
				_, _ = tx.ExecContext(writeCtx, longWrite)
				<-writeCtx.Done()
				_ = insertEffect(ctx, tx, "discarded", request)
				return 0, callkernel.Permanent(writeCtx.Err())
			case 4:
				_, _ = tx.ExecContext(ctx, "INSERT OR ROLLBACK INTO effects (rowid) VALUES (-1), (-1)")
				_ = insertEffect(ctx, tx, "discarded", request)
				return 0, nil
			}
			return applyCharge(ctx, tx, request)
		}, quickRetries)
	})
	ids := callRange(caller, charge, 6)
	waitForEffects(t, caller, "done", 0, 1, 3, 5)
	waitForEffects(t, caller, "failed", 2, 4)
	_, err := charge.Wait(ctx, caller.Kernel, ids[4])
	require.ErrorIs(t, err, callkernel.ErrTransactionAborted)
	require.ElementsMatch(t, []int{0, 1, 3, 5}, listEffects(t, callee, "charge"))
	require.Empty(t, listEffects(t, callee, "discarded"))
}

func TestUpdateObservesContextOnlyBeforeItStarts(t *testing.T) {
	ctx, node := startSingleNode(t)
	ctx, cancel := context.WithCancel(ctx)
	cancelAfterWrite := func(ctx context.Context, tx *callkernel.Tx) error {
		defer cancel()
		return insertEffect(ctx, tx, "row", 1)
	}
	require.NoError(t, node.Kernel.Update(ctx, cancelAfterWrite))
	require.ErrorIs(t, node.Kernel.Update(ctx, cancelAfterWrite), context.Canceled)
	require.Equal(t, []int{1}, listEffects(t, node, "row"))
}

func TestWaitingInsideTransactionReturnsError(t *testing.T) {
	outerCtx, node := startSingleNode(t)
	k := node.Kernel
	id := kerneltest.Call(node, charge, 1, callkernel.WithDelay(time.Hour))
	node.Update(func(innerCtx context.Context, _ *callkernel.Tx) error {
		for _, ctx := range []context.Context{innerCtx, outerCtx} {
			_, err := charge.Wait(ctx, k, id)
			assert.ErrorIs(t, err, callkernel.ErrInTransaction)
			assert.ErrorIs(t, k.Update(ctx, func(context.Context, *callkernel.Tx) error { return nil }), callkernel.ErrInTransaction)
			assert.ErrorIs(t, k.Shutdown(ctx), callkernel.ErrInTransaction)
			_, err = k.GetStatus(ctx, id)
			assert.ErrorIs(t, err, callkernel.ErrInTransaction)
			assert.ErrorIs(t, k.Drain(ctx), callkernel.ErrInTransaction)
		}
		return nil
	})
}

func TestTxDeniesStatementsThatAffectItsBatch(t *testing.T) {
	_, node := startSingleNode(t)
	node.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		for _, query := range []string{
			"COMMIT", "ROLLBACK", "SAVEPOINT nested", "SELECT 1; COMMIT", "ATTACH ':memory:' AS other",
			"PRAGMA synchronous = OFF", "DELETE FROM callkernel_meta", "CREATE TABLE callkernel_mine (id)",
		} {
			_, err := tx.ExecContext(ctx, query)
			assert.ErrorIs(t, err, callkernel.ErrStatementDenied, query)
		}
		return insertEffect(ctx, tx, "row", 1)
	})
	require.Equal(t, []int{1}, listEffects(t, node, "row"))
}

func TestTxAndItsStatementsEndWithTheFunction(t *testing.T) {
	ctx, node := startSingleNode(t)
	var retainedTx *callkernel.Tx
	var statement *sql.Stmt
	var rows *sql.Rows
	node.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		retainedTx = tx
		if statement, err = tx.PrepareContext(ctx, "INSERT INTO effects VALUES ('row', ?)"); err != nil {
			return err
		}
		if _, err = statement.ExecContext(ctx, 1); err != nil {
			return err
		}
		rows, err = tx.QueryContext(ctx, "SELECT value FROM effects") //nolint:rowserrcheck // The rows are left open on purpose.
		return err
	})
	node.Update(func(context.Context, *callkernel.Tx) error {
		assert.ErrorIs(t, insertEffect(ctx, retainedTx, "row", 2), callkernel.ErrStatementDenied)
		_, err := charge.Call(ctx, retainedTx, 1)
		assert.ErrorIs(t, err, callkernel.ErrStatementDenied)
		_, err = statement.ExecContext(ctx, 3)
		assert.Error(t, err)
		assert.False(t, rows.Next())
		return nil
	})
	require.Equal(t, []int{1}, listEffects(t, node, "row"))
}

func TestViewIsReadOnlySnapshot(t *testing.T) {
	ctx, node := startSingleNode(t)
	id := kerneltest.Call(node, charge, 1, callkernel.WithDelay(time.Hour))
	require.NoError(t, node.Kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, callErr := charge.Call(ctx, tx, 1)
		_, cancelErr := tx.Cancel(ctx, id)
		for _, err := range []error{insertEffect(ctx, tx, "row", 1), callErr, cancelErr} {
			assert.ErrorIs(t, err, callkernel.ErrStatementDenied)
		}

		node.Exec("INSERT INTO effects VALUES ('row', 2)")
		assert.Equal(t, stoppedOutcome, node.WaitCancel(node.Cancel(id)))
		var rowCount int
		assert.NoError(t, tx.QueryRowContext(ctx, "SELECT count(*) FROM effects").Scan(&rowCount))
		assert.Zero(t, rowCount)
		status, err := tx.GetStatus(ctx, id)
		assert.Equal(t, callkernel.StatePending, status.State)
		return err
	}))
	require.Equal(t, []int{2}, listEffects(t, node, "row"))
}
