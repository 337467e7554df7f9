package database

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	sqlite3 "modernc.org/sqlite/lib"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestFailedFunctionDiscardsOnlyItsOwnChanges(t *testing.T) {
	db := openTestDB(t, Options{})
	require.NoError(t, runStatement(db, insertItem, 1))
	require.ErrorIs(t, db.RunFunction(func(tx *Tx) error {
		require.NoError(t, db.Exec("INSERT INTO callkernel_records (id) VALUES (2)"))
		require.NoError(t, execStatement(tx, insertItem, 2))
		require.Equal(t, 2, countItems(t, tx))
		return assert.AnError
	}), assert.AnError)
	requireCode(t, base.CodeStatementDenied, runStatement(db, "INSERT INTO items (id) VALUES (4); COMMIT"))
	require.NoError(t, runStatement(db, insertItem, 3))
	require.NoError(t, db.Commit())

	require.Equal(t, []int64{1, 3}, queryIntegers(t, db, selectItems))
	require.Empty(t, queryIntegers(t, db, "SELECT id FROM callkernel_records"))
	require.NoError(t, db.View(t.Context(), func(tx *Tx) error {
		require.Equal(t, 2, countItems(t, tx))
		return nil
	}))
	requireIntegrity(t, db)
}

func TestFunctionWithoutStatementsBeginsNoTransaction(t *testing.T) {
	db := openTestDB(t, Options{})
	syncCount := db.GetStats().Syncs
	require.NoError(t, db.RunFunction(func(*Tx) error {
		require.Empty(t, queryIntegers(t, db, selectItems))
		return nil
	}))
	require.False(t, db.InTransaction())
	require.NoError(t, db.Commit())
	require.NoError(t, db.Rollback())
	require.Equal(t, syncCount, db.GetStats().Syncs)
}

func TestBatchOfFunctionsCostsOneSync(t *testing.T) {
	disk := newFaultDisk(t)
	db := openTestDB(t, disk.options)
	diskSyncCount, reportedSyncCount := disk.syncCount, db.GetStats().Syncs
	for id := range 100 {
		require.NoError(t, runStatement(db, insertItem, id))
	}
	require.NoError(t, db.Commit())
	require.Equal(t, diskSyncCount+1, disk.syncCount)
	require.Equal(t, reportedSyncCount+1, db.GetStats().Syncs)
}

func TestPanicDiscardsFunction(t *testing.T) {
	db := openTestDB(t, Options{})
	require.Panics(t, func() {
		_ = db.RunFunction(func(tx *Tx) error {
			require.NoError(t, execStatement(tx, insertItem, 1))
			panic("handler bug")
		})
	})
	require.NoError(t, runStatement(db, insertItem, 2))
	require.NoError(t, db.Commit())
	require.Equal(t, []int64{2}, queryIntegers(t, db, selectItems))
}

func TestNothingAutocommitsAfterSQLiteAbortsTransaction(t *testing.T) {
	for _, query := range []string{"INSERT OR ROLLBACK INTO items (id) VALUES (1)", "DELETE FROM items"} {
		t.Run(query, func(t *testing.T) {
			db := openTestDB(t, Options{})
			commitStatement(t, db, "CREATE TRIGGER refuse BEFORE DELETE ON items BEGIN SELECT RAISE(ROLLBACK, 'refused'); END")
			require.NoError(t, runStatement(db, insertItem, 1))
			err := db.RunFunction(func(tx *Tx) error {
				prepared, err := tx.PrepareContext(t.Context(), insertItem)
				require.NoError(t, err)
				requireCode(t, base.CodeTransactionAborted, execStatement(tx, query))
				requireCode(t, base.CodeTransactionAborted, execStatement(tx, insertItem, 2))
				_, err = prepared.ExecContext(t.Context(), 3)
				requireCode(t, base.CodeTransactionAborted, err)
				return nil
			})
			for _, err := range []error{err, db.Err(), db.Exec(insertItem, int64(4)), runStatement(db, insertItem, 5), db.Commit()} {
				requireCode(t, base.CodeTransactionAborted, err)
			}
			require.NoError(t, db.Rollback())
			commitStatement(t, db, insertItem, int64(6))
			require.Equal(t, []int64{6}, queryIntegers(t, db, selectItems))
		})
	}
}

func TestFunctionContinuesAfterConstraintViolation(t *testing.T) {
	db := openTestDB(t, Options{})
	require.NoError(t, db.RunFunction(func(tx *Tx) error {
		require.NoError(t, execStatement(tx, insertItem, 1))
		var coded interface{ Code() int }
		require.ErrorAs(t, execStatement(tx, "INSERT INTO items (id) VALUES (3), (1)"), &coded)
		require.Equal(t, sqlite3.SQLITE_CONSTRAINT_PRIMARYKEY, coded.Code())
		return execStatement(tx, insertItem, 2)
	}))
	require.NoError(t, db.Commit())
	require.Equal(t, []int64{1, 2}, queryIntegers(t, db, selectItems))
}

func TestDeferredForeignKeyViolationFailsOnlyItsFunction(t *testing.T) {
	db := openTestDB(t, Options{})
	require.NoError(t, runStatement(db, "CREATE TABLE parts (item REFERENCES items DEFERRABLE INITIALLY DEFERRED)"))
	require.ErrorContains(t, runStatement(db, "INSERT INTO parts VALUES (1)"), "FOREIGN KEY")
	require.NoError(t, runStatement(db, "INSERT INTO parts VALUES (2); INSERT INTO items (id) VALUES (2)"))
	require.NoError(t, db.Commit())
	require.Equal(t, []int64{2}, queryIntegers(t, db, "SELECT item FROM parts"))
}

func TestKernelFailureIsStickyUntilRollback(t *testing.T) {
	db := openTestDB(t, Options{})
	require.NoError(t, db.Exec(insertItem, int64(1)))
	requireCode(t, base.CodeStorageFailed, db.Exec(insertItem, int64(1)))
	requireCode(t, base.CodeStorageFailed, db.Query(selectItems, nil))
	requireCode(t, base.CodeStorageFailed, db.Commit())
	require.NoError(t, db.Rollback())
	require.Empty(t, queryIntegers(t, db, selectItems))

	scanErr := fmt.Errorf("record 1: %w", base.Errorf(base.CodeCorrupt, "truncated"))
	require.ErrorIs(t, db.Query("SELECT 1", func(Row) error { return scanErr }), scanErr)
	require.IsType(t, &base.Error{}, db.Err())
	requireCode(t, base.CodeCorrupt, db.Err())
}

func TestKernelQueriesNest(t *testing.T) {
	db := openTestDB(t, Options{})
	commitStatement(t, db, "INSERT INTO items (id) VALUES (1), (2)")
	require.NoError(t, db.RunFunction(func(*Tx) error {
		return db.Query(selectItems, func(row Row) error {
			require.Equal(t, []int64{1, 2}, queryIntegers(t, db, selectItems))
			return db.Exec("INSERT INTO callkernel_records (id) VALUES (?)", row.Int(0))
		})
	}))
	require.Equal(t, []int64{1, 2}, queryIntegers(t, db, "SELECT id FROM callkernel_records"))
}

func TestKernelValuesRoundTrip(t *testing.T) {
	db := openTestDB(t, Options{})
	large := bytes.Repeat([]byte{0, 0xff}, 1<<20)
	var actual []any
	require.NoError(t, db.Query("SELECT ?, ?, ?, ?", func(row Row) error {
		actual = []any{row.Int(0), row.Text(1), row.Bytes(2), row.Int(3), row.Text(3), row.Bytes(3)}
		return nil
	}, int64(math.MinInt64), "a\x00é", large, nil))
	require.Equal(t, []any{int64(math.MinInt64), "a\x00é", large, int64(0), "", []byte(nil)}, actual)
}

func TestClosedDatabaseRefusesEverything(t *testing.T) {
	db := openTestDB(t, Options{})
	require.NoError(t, db.Close())
	require.NoError(t, db.Rollback())
	for _, err := range []error{db.Exec("SELECT 1"), db.Query("SELECT 1", nil), db.Commit(), db.RunFunction(nil), db.View(t.Context(), nil)} {
		requireCode(t, base.CodeStopped, err)
	}
}

func TestCommitBytesDescribeLatestCommit(t *testing.T) {
	const frameBytes = 24 + 4096
	db := openTestDB(t, Options{})
	commitStatement(t, db, "INSERT INTO items (id, body) VALUES (1, zeroblob(1 << 20))")
	require.Greater(t, db.GetCommitBytes(), int64(1<<20))
	commitStatement(t, db, "PRAGMA user_version = 1")
	require.EqualValues(t, frameBytes, db.GetCommitBytes())
}
