package database

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func openTestReader(t *testing.T, path string) *Reader {
	t.Helper()
	reader, err := OpenReader(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reader.Close()) })
	return reader
}

func readItems(t *testing.T, reader *Reader) (ids []int64) {
	t.Helper()
	require.NoError(t, reader.Read(t.Context(), func(querier Querier) error {
		require.ErrorContains(t, querier.Query("DELETE FROM items", nil), "readonly")
		ids = queryIntegers(t, querier, selectItems)
		return nil
	}))
	return ids
}

func TestReaderFollowsStoppedAndRunningInstance(t *testing.T) {
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	commitStatement(t, db, insertItem, int64(1))
	require.NoError(t, db.Close())
	reader := openTestReader(t, path)
	require.Equal(t, []int64{1}, readItems(t, reader))

	require.NoError(t, reader.Read(t.Context(), func(querier Querier) error {
		for _, id := range []int64{2, 3} {
			db = openTestDB(t, Options{Path: path})
			commitStatement(t, db, insertItem, id)
			require.NoError(t, db.Close())
		}
		require.Equal(t, []int64{1}, queryIntegers(t, querier, selectItems))
		return nil
	}))
	require.Equal(t, []int64{1, 2, 3}, readItems(t, reader))
}

func TestReadStopsAtDeadline(t *testing.T) {
	path := newTestPath(t)
	openTestDB(t, Options{Path: path})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	err := openTestReader(t, path).Read(ctx, func(querier Querier) error { return querier.Query(endlessQuery, nil) })
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestBackupUnderWritesIsConsistent(t *testing.T) {
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path, CheckpointPages: testCheckpointPages})
	const insertPair = "INSERT INTO items (body) VALUES (zeroblob(?)); INSERT INTO callkernel_records DEFAULT VALUES"
	commitStatement(t, db, insertPair, int64(10<<20))
	repeatConcurrently(t, 1, func() {
		assert.NoError(t, db.Exec(insertPair, int64(100)))
		assert.NoError(t, db.Commit())
		assert.NoError(t, db.Maintain())
	})
	destination := newTestPath(t)
	require.NoError(t, openTestReader(t, path).Backup(t.Context(), destination))

	ids := readItems(t, openTestReader(t, destination))
	require.NotEmpty(t, ids)
	entries, err := os.ReadDir(filepath.Dir(destination))
	require.NoError(t, err)
	require.Len(t, entries, 1, "the copy is one file, even while it is read")
	restored := openTestDB(t, Options{Path: destination})
	require.Equal(t, ids, queryIntegers(t, restored, "SELECT id FROM callkernel_records"))
	requireIntegrity(t, restored)
}

func TestFailedBackupChangesNoFile(t *testing.T) {
	path, directory := newTestPath(t), t.TempDir()
	commitStatement(t, openTestDB(t, Options{Path: path}), insertItem, int64(1))
	reader := openTestReader(t, path)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, reader.Backup(t.Context(), path), fs.ErrExist)
	require.ErrorIs(t, reader.Backup(cancelled, filepath.Join(directory, "copy.db")), context.Canceled)
	require.ErrorContains(t, reader.Backup(t.Context(), filepath.Join(directory, "missing", "copy.db")), "does not exist")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	require.Equal(t, []int64{1}, readItems(t, reader))
}

func TestBackupBesideLeftoverWALIsRefused(t *testing.T) {
	path, restored := newTestPath(t), newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	require.NoError(t, openTestReader(t, path).Backup(t.Context(), restored))
	commitStatement(t, db, insertItem, int64(1))
	require.NoError(t, db.checkpointer.checkpoint())
	commitStatement(t, db, "INSERT INTO callkernel_records (id) VALUES (1)")
	copyFile(t, path+"-wal", restored+"-wal")

	_, err := Open(Options{Path: restored})
	requireCode(t, base.CodeCorrupt, err)
	require.ErrorContains(t, err, "test.db-wal")
	require.NoError(t, os.Remove(restored+"-wal"))
	require.Empty(t, queryIntegers(t, openTestDB(t, Options{Path: restored}), "SELECT id FROM callkernel_records"))
}
