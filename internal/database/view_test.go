package database

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// runOnFilesAndVFS covers both kinds of WAL index.
func runOnFilesAndVFS(t *testing.T, test func(*testing.T, *DB)) {
	t.Run("files", func(t *testing.T) { test(t, openTestDB(t, Options{})) })
	t.Run("vfs", func(t *testing.T) { test(t, openTestDB(t, newFaultDisk(t).options)) })
}

func TestViewDeniesWrites(t *testing.T) {
	runOnFilesAndVFS(t, func(t *testing.T, db *DB) {
		require.NoError(t, runStatement(db, "DELETE FROM items"))
		require.NoError(t, db.Commit())
		for _, query := range []string{"DELETE FROM items", "PRAGMA user_version = 1", "CREATE TEMP TABLE scratch (id)", "COMMIT"} {
			requireCode(t, base.CodeStatementDenied, db.View(t.Context(), func(tx *Tx) error { return execStatement(tx, query) }))
		}
	})
}

func TestViewsNestBeyondPoolSize(t *testing.T) {
	runOnFilesAndVFS(t, func(t *testing.T, db *DB) {
		depth := 0
		var openNested func(*Tx) error
		openNested = func(tx *Tx) error {
			require.Zero(t, countItems(t, tx))
			depth++
			if depth == 2*readerSlotCount {
				return assert.AnError
			}
			return db.View(t.Context(), openNested)
		}
		require.ErrorIs(t, db.View(t.Context(), openNested), assert.AnError)
	})
}

func TestPanicInViewReleasesSnapshot(t *testing.T) {
	runOnFilesAndVFS(t, func(t *testing.T, db *DB) {
		require.Panics(t, func() {
			_ = db.View(t.Context(), func(tx *Tx) error {
				require.NoError(t, tx.QueryRowContext(t.Context(), "SELECT * FROM sqlite_schema").Err())
				panic("application bug")
			})
		})
		db.checkpointer.requestCheckpoint()
		commitStatement(t, db, insertItem, int64(1))
		require.EqualValues(t, 1, db.GetStats().Checkpoints)
	})
}

func TestViewSeesOnlyCommittedChanges(t *testing.T) {
	db := openTestDB(t, Options{})
	commitStatement(t, db, insertItem, int64(1))
	require.NoError(t, runStatement(db, insertItem, 2))
	require.NoError(t, db.View(t.Context(), func(tx *Tx) error {
		require.NoError(t, db.Commit())
		require.NoError(t, db.Close())
		require.Equal(t, 1, countItems(t, tx))
		return nil
	}))
}

func TestViewQueryStopsAtDeadline(t *testing.T) {
	db := openTestDB(t, Options{})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	err := db.View(ctx, func(tx *Tx) error { return tx.QueryRowContext(ctx, endlessQuery).Scan(new(int)) })
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
