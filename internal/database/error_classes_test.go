package database

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// stageRows exceeds the cache of the temporary database, so SQLite writes the remaining pages of that during the commit.
const stageRows = `CREATE TEMP TABLE IF NOT EXISTS staging (body BLOB);
	WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 3000) INSERT INTO staging SELECT zeroblob(1000) FROM numbers`

func TestFullDiskCommitsNothingBesideTemporaryTable(t *testing.T) {
	isFull := false
	db := openTestDB(t, newHookedOptions("", base.FileHooks{BeforeWrite: func(path string, _ int64, _ int) error {
		if isFull && strings.HasSuffix(path, "-temp") {
			return syscall.ENOSPC
		}
		return nil
	}}))
	require.NoError(t, runStatement(db, stageRows))
	require.NoError(t, runStatement(db, insertItem, 1))
	isFull = true
	requireCode(t, base.CodeDiskFull, db.Commit())
	require.NoError(t, db.Rollback())
	require.Empty(t, queryIntegers(t, db, selectItems))
	commitStatement(t, db, insertItem, int64(2))

	isFull = false
	require.NoError(t, runStatement(db, stageRows+"; INSERT INTO items (id) SELECT count(*) FROM staging"))
	commitStatement(t, db, insertItem, int64(3))
	require.Equal(t, []int64{2, 3, 3000}, queryIntegers(t, db, selectItems))
}

// runForEachRow runs action while the rows of query are open.
func runForEachRow(t *testing.T, tx *Tx, query string, action func() error) error {
	rows, err := tx.QueryContext(t.Context(), query)
	require.NoError(t, err)
	defer rows.Close()
	for rows.Next() {
		if err := action(); err != nil {
			return err
		}
	}
	return rows.Err()
}

func TestCorruptionErrorOfIntactFileAbortsOnlyTransaction(t *testing.T) {
	const schema = `CREATE TABLE bookings (id INTEGER PRIMARY KEY, status TEXT, note TEXT); CREATE INDEX by_status ON bookings (status);
		CREATE TABLE pallets (booking_id INTEGER, note TEXT); CREATE INDEX by_booking ON pallets (booking_id);
		INSERT INTO bookings VALUES (1, 'expired', 'a'); INSERT INTO pallets VALUES (1, 'b'), (1, NULL)`
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, schema)
	err := leader.RunFunction(func(tx *Tx) error {
		return runForEachRow(t, tx, "SELECT coalesce(p.note, b.note) FROM bookings b LEFT JOIN pallets p ON p.booking_id = b.id WHERE b.status = 'expired'",
			func() error { return execStatement(tx, "DELETE FROM bookings WHERE id = 1") })
	})
	require.ErrorContains(t, err, "malformed")
	require.True(t, IsAbortedByFunction(err), err)
	require.NoError(t, leader.Rollback())
	commitStatement(t, leader.DB, insertItem, int64(1))
	require.Equal(t, []int64{1}, queryIntegers(t, leader, "SELECT id FROM bookings"))
	require.NoError(t, leader.Close())
	require.NoError(t, leader.replica.FinishRecovery())
}

func markNothing() (func(), func() bool) { return func() {}, func() bool { return false } }

func TestSavepointBesideRunningWriteFailsOnlyItsFunction(t *testing.T) {
	db := openTestDB(t, Options{})
	require.NoError(t, runStatement(db, insertItem, 1))
	err := db.RunFunction(func(tx *Tx) error {
		return runForEachRow(t, tx, "UPDATE items SET id = 2 RETURNING id", func() error {
			_, err := tx.OpenPool(markNothing).BeginTx(t.Context(), nil)
			return err
		})
	})
	require.ErrorContains(t, err, "SQL statements in progress")
	require.False(t, IsTemporary(err))
	require.NoError(t, db.Commit())
	require.Equal(t, []int64{1}, queryIntegers(t, db, selectItems))
}
