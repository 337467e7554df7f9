package apitest_test

import (
	"context"
	"database/sql"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

const insertRow = "INSERT INTO effects VALUES ('row', ?)"

func TestNestedRollbackDiscardsItsRowsCallsKeysAndCancels(t *testing.T) {
	_, node := startSingleNode(t, handleCharge)
	var keptID, discardedID, repeatedID callkernel.CallID
	node.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		var errs [7]error
		keptID, errs[0] = charge.Call(ctx, tx, 1)
		nested, err := tx.DB().BeginTx(ctx, nil)
		if err != nil {
			return err
		}
		_, errs[1] = nested.ExecContext(ctx, insertRow, 2)
		discardedID, errs[2] = charge.Call(ctx, tx, 2, callkernel.WithIdempotencyKey("key"))
		_, errs[3] = tx.Cancel(ctx, keptID)
		errs[4] = nested.Rollback()
		repeatedID, errs[5] = charge.Call(ctx, tx, 3, callkernel.WithIdempotencyKey("key"))
		_, errs[6] = tx.ExecContext(ctx, insertRow, 3)
		return errors.Join(errs[:]...)
	})
	requireDone(t, node, charge, keptID, 1)
	requireDone(t, node, charge, repeatedID, 3)
	_, err := node.Kernel.GetStatus(t.Context(), discardedID)
	require.ErrorIs(t, err, callkernel.ErrUnknownCall)
	waitForEffects(t, node, "charge", 1, 3)
	waitForEffects(t, node, "row", 3)
}

func TestRollbackOfReadOnlyTransactionAfterACallFailsTheFunction(t *testing.T) {
	ctx, node := startSingleNode(t, handleCharge)
	var id callkernel.CallID
	callInReadOnlyTransaction := func(request int, endTransaction func(*sql.Tx) error) error {
		return node.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			nested, err := tx.DB().BeginTx(ctx, &sql.TxOptions{ReadOnly: true})
			if err != nil {
				return err
			}
			id, err = charge.Call(ctx, tx, request)
			_ = endTransaction(nested) // As after "defer nested.Rollback()".
			return err
		})
	}
	err := callInReadOnlyTransaction(1, (*sql.Tx).Rollback)
	require.ErrorIs(t, err, callkernel.ErrStatementDenied)
	require.ErrorContains(t, err, "read-only")
	require.NoError(t, callInReadOnlyTransaction(2, (*sql.Tx).Commit))
	requireDone(t, node, charge, id, 2)
	require.Equal(t, []int{2}, listEffects(t, node, "charge"))
}

func TestSavepointsReachNeitherTheKernelNorAnotherFunction(t *testing.T) {
	ctx, node := startSingleNode(t)
	runStatements := func(statements ...string) error {
		return node.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
			for index, statement := range statements {
				if statement == insertRow {
					_, err = tx.DB().ExecContext(ctx, statement, index)
				} else {
					_, err = tx.DB().ExecContext(ctx, statement)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, runStatements(`SAVEPOINT "function"`, insertRow, "savepoint b;", insertRow, "ROLLBACK TRANSACTION TO SAVEPOINT B", insertRow))
	denied := []string{"RELEASE function", "ROLLBACK TO b", "RELEASE application_0", "ROLLBACK TRANSACTION", "COMMIT", "SAVEPOINT a; COMMIT"}
	for _, statement := range denied {
		require.ErrorIs(t, runStatements("SAVEPOINT a", insertRow, statement), callkernel.ErrStatementDenied, statement)
	}
	require.Equal(t, []int{1, 5}, listEffects(t, node, "row"))
}

func TestFunctionFailsUnlessItEndsItsNestedTransaction(t *testing.T) {
	ctx, node := startSingleNode(t)
	var pool *sql.DB
	for _, isCancelled := range []bool{false, true} {
		nestedContext, cancel := context.WithCancel(ctx)
		require.ErrorContains(t, node.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			pool = tx.DB()
			nested, err := pool.BeginTx(nestedContext, nil)
			if err != nil {
				return err
			}
			_, err = nested.ExecContext(ctx, insertRow, 1)
			if isCancelled {
				cancel()
				_ = nested.Rollback()
			}
			return err
		}), "neither committed nor rolled back")
		cancel()
	}
	_, err := pool.ExecContext(ctx, insertRow, 2)
	require.ErrorContains(t, err, "closed")
	require.Empty(t, listEffects(t, node, "row"))
}
