package database

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// These tests cover the cases in which SQLite's result codes, counters and locks are easy to misread.

func TestOpenDoesNotOverwriteCommitOfOtherWriter(t *testing.T) {
	path := newTestPath(t)
	other := openOtherConnection(t, path)
	other.SetBusyTimeout(0)
	// After the checkpoint, the next commit overwrites the start of the WAL.
	require.NoError(t, other.exec("PRAGMA journal_mode = WAL;"+testSchema+"\nPRAGMA wal_checkpoint(RESTART)"))
	var committedIDs []int64
	hasAttempted := false
	options := newHookedOptions(path, base.FileHooks{BeforeWrite: func(name string, _ int64, _ int) error {
		if strings.HasSuffix(name, "-wal") && !hasAttempted {
			hasAttempted = true
			if other.exec("INSERT INTO items (id) VALUES (1)") == nil {
				committedIDs = []int64{1}
			}
		}
		return nil
	}})
	db := openTestDB(t, options)
	require.True(t, hasAttempted)
	require.Equal(t, committedIDs, queryIntegers(t, db, selectItems))
	requireIntegrity(t, db)
}

func TestExhaustedRowIDsAreNotFullDisk(t *testing.T) {
	db := openTestDB(t, Options{})
	commitStatement(t, db, "CREATE TABLE orders (id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO orders VALUES (9223372036854775807)")
	requireCode(t, base.CodeTransactionAborted, runStatement(db, "INSERT INTO orders DEFAULT VALUES"))
}

// Inserting the parent decrements SQLite's count of violations for both children, to -1, which COMMIT refuses.
func TestNegativeViolationCountFailsOnlyItsFunction(t *testing.T) {
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	require.NoError(t, openOtherConnection(t, path).exec(`PRAGMA foreign_keys = OFF; CREATE TABLE parents (id INTEGER PRIMARY KEY);
		CREATE TABLE children (parent REFERENCES parents DEFERRABLE INITIALLY DEFERRED); INSERT INTO children VALUES (7)`))
	require.NoError(t, runStatement(db, insertItem, 1))
	require.ErrorIs(t, runStatement(db, "INSERT INTO children VALUES (7); INSERT INTO parents VALUES (7)"), errDeferredViolation)
	require.NoError(t, db.Commit())
	require.Equal(t, []int64{1}, queryIntegers(t, db, selectItems))
}
