package database

import (
	"context"
	"database/sql"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// expiringContext is cancelled after its first check, and therefore during the first statement.
type expiringContext struct {
	context.Context
	wasChecked atomic.Bool
}

func (c *expiringContext) Err() error {
	if c.wasChecked.Swap(true) {
		return context.Canceled
	}
	return nil
}

func TestCancelledContextDoesNotInterruptWrite(t *testing.T) {
	db := openTestDB(t, Options{})
	require.NoError(t, runStatement(db, insertItem, 0))
	require.ErrorIs(t, db.RunFunction(func(tx *Tx) error {
		ctx := &expiringContext{Context: t.Context()}
		_, err := tx.ExecContext(ctx, `WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 5000)
			INSERT INTO items (id) SELECT n FROM numbers`)
		require.NoError(t, err)
		require.Equal(t, 5001, countItems(t, tx))
		_, err = tx.ExecContext(ctx, insertItem, -1)
		return err
	}), context.Canceled)
	require.NoError(t, db.Commit())
	require.Equal(t, []int64{0}, queryIntegers(t, db, selectItems))
}

func TestCancelledContextInterruptsReadAndKeepsTransaction(t *testing.T) {
	db := openTestDB(t, Options{})
	require.NoError(t, db.RunFunction(func(tx *Tx) error {
		require.NoError(t, execStatement(tx, insertItem, 1))
		require.ErrorIs(t, tx.QueryRowContext(&expiringContext{Context: t.Context()}, endlessQuery).Err(), context.Canceled)
		return execStatement(tx, insertItem, 2)
	}))
	require.NoError(t, db.Commit())
	require.Equal(t, []int64{1, 2}, queryIntegers(t, db, selectItems))
}

func TestHandlesFailAfterTheirFunctionReturned(t *testing.T) {
	db := openTestDB(t, Options{})
	var staleTx *Tx
	var staleStatement *sql.Stmt
	var staleRows *sql.Rows
	var staleRow *sql.Row
	require.NoError(t, db.RunFunction(func(tx *Tx) (err error) {
		staleTx, staleRow = tx, tx.QueryRowContext(t.Context(), "SELECT 1")
		staleStatement, err = tx.PrepareContext(t.Context(), insertItem)
		require.NoError(t, err)
		staleRows, err = tx.QueryContext(t.Context(), "INSERT INTO items (id) VALUES (1), (2) RETURNING id")
		require.NoError(t, err)
		return staleRows.Err()
	}))
	require.NoError(t, db.RunFunction(func(tx *Tx) error {
		require.Equal(t, 2, countItems(t, tx))
		require.ErrorIs(t, execStatement(staleTx, insertItem, 3), sql.ErrTxDone)
		require.ErrorIs(t, staleTx.QueryRowContext(t.Context(), insertItem, 4).Err(), sql.ErrTxDone)
		_, err := staleTx.PrepareContext(t.Context(), insertItem)
		require.ErrorIs(t, err, sql.ErrTxDone)
		_, err = staleStatement.ExecContext(t.Context(), 5)
		require.Error(t, err)
		require.False(t, staleRows.Next())
		require.ErrorIs(t, staleRows.Err(), sql.ErrTxDone)
		require.ErrorIs(t, staleRow.Scan(new(int)), sql.ErrTxDone)
		return nil
	}))
	require.NoError(t, db.Commit())
	require.Equal(t, []int64{1, 2}, queryIntegers(t, db, selectItems))
}

func TestLeakedGoroutinesNeverJoinAnotherFunction(t *testing.T) {
	db := openTestDB(t, Options{})
	var goroutines sync.WaitGroup
	for range 50 {
		require.ErrorIs(t, db.RunFunction(func(tx *Tx) error {
			goroutines.Go(func() {
				for err := error(nil); err == nil; {
					err = tx.QueryRowContext(t.Context(), "INSERT INTO items DEFAULT VALUES RETURNING id").Scan(new(int))
				}
			})
			for len(queryIntegers(t, db, selectItems)) == 0 {
				time.Sleep(time.Microsecond)
			}
			return assert.AnError
		}), assert.AnError)
		require.NoError(t, db.RunFunction(func(tx *Tx) error {
			require.Zero(t, countItems(t, tx))
			return nil
		}))
	}
	goroutines.Wait()
	require.NoError(t, db.Commit())
	require.Empty(t, queryIntegers(t, db, selectItems))
}

func TestOpenRowsSurviveNestingAndCacheEviction(t *testing.T) {
	db := openTestDB(t, Options{})
	commitStatement(t, db, "INSERT INTO items (id) VALUES (1), (2)")
	var ids []int
	require.NoError(t, db.RunFunction(func(tx *Tx) error {
		rows, err := tx.QueryContext(t.Context(), selectItems)
		require.NoError(t, err)
		for rows.Next() {
			var id, firstID int
			require.NoError(t, rows.Scan(&id))
			require.NoError(t, tx.QueryRowContext(t.Context(), selectItems).Scan(&firstID))
			ids = append(ids, id, firstID)
			for number := range 2 * maxCachedScripts {
				require.NoError(t, execStatement(tx, fmt.Sprint("SELECT ", number)))
			}
		}
		return rows.Err()
	}))
	require.Equal(t, []int{1, 1, 2, 1}, ids)
	require.LessOrEqual(t, len(db.writer.updateScripts.scripts), maxCachedScripts)
}

func TestArgumentsAndResults(t *testing.T) {
	instant := time.Date(2030, 1, 2, 3, 4, 5, 6, time.FixedZone("", 3600))
	callID := base.CallID{Epoch: 1, Counter: 2}
	testCases := []struct {
		query         string
		args          []any
		expected      any
		expectedError string
	}{
		{query: "SELECT ?", args: []any{uint8(7)}, expected: int64(7)},
		{query: "SELECT ?", args: []any{true}, expected: int64(1)},
		{query: "SELECT ?", args: []any{1.5}, expected: 1.5},
		{query: "SELECT ?", args: []any{"'; --\x00é"}, expected: "'; --\x00é"},
		{query: "SELECT ?", args: []any{""}, expected: ""},
		{query: "SELECT ?", args: []any{[]byte{}}, expected: []byte{}},
		{query: "SELECT ?", args: []any{[]byte(nil)}},
		{query: "SELECT ?", args: []any{(*int)(nil)}},
		{query: "SELECT ?", args: []any{callID}, expected: callID.String()},
		{query: "SELECT datetime(?)", args: []any{instant}, expected: "2030-01-02 02:04:05"},
		{query: "CREATE TABLE log (at datetime); INSERT INTO log VALUES (?); SELECT at FROM log", args: []any{instant}, expected: instant.UTC()},
		{query: "SELECT ?2 || ?1 || ?2", args: []any{"a", "b"}, expected: "bab"},
		{query: "SELECT $2 || $1", args: []any{"a", "b"}, expected: "ba"},
		{query: "SELECT :x || @y", args: []any{sql.Named("y", "b"), sql.Named("x", "a")}, expected: "ab"},
		{query: "SELECT :x || :y || :x", args: []any{"a", "b"}, expected: "aba"},
		{query: "SELECT :x; SELECT :y || :x", args: []any{sql.Named("x", "a"), sql.Named("y", "b")}, expected: "ba"},
		{query: "SELECT ?1; SELECT ?2", args: []any{"a", "b"}, expected: "b"},
		{query: "\ufeffSELECT ?;\r\nSELECT ?;; -- end\r\n/* open", args: []any{"a", "b"}, expected: "b"},
		{query: "SELECT ?, ?", args: []any{1}, expectedError: "expects 2 arguments, got 1"},
		{query: "SELECT ?", args: []any{1, 2}, expectedError: "expects 1 arguments, got 2"},
		{query: "SELECT :x", args: []any{sql.Named("y", 1)}, expectedError: `no argument is named "x"`},
		{query: "SELECT ?", args: []any{struct{}{}}, expectedError: "unsupported type"},
		{query: "DELETE FROM items\x00 WHERE id = 1", expectedError: "NUL byte at offset 17"},
		{query: "SELEC 1", expectedError: "syntax error"},
	}
	db := openTestDB(t, Options{})
	for _, testCase := range testCases {
		var actual any
		err := db.RunFunction(func(tx *Tx) error {
			return tx.QueryRowContext(t.Context(), testCase.query, testCase.args...).Scan(&actual)
		})
		if testCase.expectedError != "" {
			assert.ErrorContains(t, err, testCase.expectedError)
		} else if assert.NoError(t, err, testCase.query) {
			assert.Equal(t, testCase.expected, actual, testCase.query)
		}
	}
}

func TestResultReportsRowCountAndInsertID(t *testing.T) {
	db := openTestDB(t, Options{})
	require.NoError(t, db.RunFunction(func(tx *Tx) error {
		actual, err := tx.ExecContext(t.Context(), "INSERT INTO items (id) VALUES (?), (?)", 5, 9)
		require.Equal(t, result{lastInsertID: 9, rowCount: 2}, actual)
		return err
	}))
}
