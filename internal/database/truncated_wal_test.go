package database

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestEmptiedWALStopsWriter(t *testing.T) {
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	commitStatement(t, db, insertItem, int64(1))
	require.NoError(t, db.Close())
	db = openTestDB(t, Options{Path: path})
	commitStatement(t, db, insertItem, int64(2))
	require.NoError(t, os.Truncate(path+"-wal", 0))
	require.NoError(t, db.Exec(insertItem, int64(3)))
	require.ErrorContains(t, db.Commit(), "was emptied")
	requireCode(t, base.CodeSyncFailed, db.Exec(insertItem, int64(4)))
	require.NoError(t, db.Close())
	_, err := Open(Options{Path: path})
	requireCode(t, base.CodeCorrupt, err)
	require.NoError(t, Adopt(path, base.Environment{}))
	require.Equal(t, []int64{1}, queryIntegers(t, openTestDB(t, Options{Path: path}), selectItems))
}

func TestWALTruncatedAfterItsHeaderStopsWriter(t *testing.T) {
	const headerBytes, frameBytes = 32, 24 + 4096
	for _, size := range []int64{headerBytes, headerBytes + 100, headerBytes + frameBytes} {
		path := newTestPath(t)
		db := openTestDB(t, Options{Path: path})
		commitStatement(t, db, insertItem, int64(1))
		require.NoError(t, db.Exec(insertItem, int64(2)))
		require.NoError(t, os.Truncate(path+walSuffix, size))
		require.ErrorContains(t, db.Commit(), "was truncated", "size %d", size)
		requireCode(t, base.CodeSyncFailed, db.Err())
	}
}
