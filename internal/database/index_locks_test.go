package database

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// openWithOtherWriter returns a database and a second connection that never waits for a lock.
func openWithOtherWriter(t *testing.T, path string) (*DB, *connection) {
	t.Helper()
	db, other := openTestDB(t, Options{Path: path, CacheBytes: 1}), openOtherConnection(t, path)
	other.SetBusyTimeout(0)
	return db, other
}

func TestOtherCheckpointsKeepSnapshotOfTransaction(t *testing.T) {
	db, other := openWithOtherWriter(t, newTestPath(t))
	for index, mode := range []string{"PASSIVE", "FULL", "RESTART", "TRUNCATE"} {
		commitStatement(t, db, "INSERT INTO items VALUES (NULL, randomblob(200000))")
		require.NoError(t, db.Exec("INSERT INTO items VALUES (NULL, randomblob(200000))"))
		require.NoError(t, other.exec("PRAGMA wal_checkpoint("+mode+")"))
		requireIntegrity(t, db)
		require.NoError(t, db.Commit())
		rowCount, err := queryValue[int64](other, "SELECT count(*) FROM items")
		require.NoError(t, err)
		require.EqualValues(t, 2*(index+1), rowCount)
	}
	requireIntegrity(t, db)
}

func TestTransactionBeginsWithUnusableWALIndex(t *testing.T) {
	for name, field := range map[string]struct{ offset, length int }{"header": {0, 48}, "read marks": {104, 16}} {
		t.Run(name, func(t *testing.T) {
			path := newTestPath(t)
			db, other := openWithOtherWriter(t, path)
			index, err := os.OpenFile(path+"-shm", os.O_WRONLY, 0)
			require.NoError(t, err)
			defer index.Close()
			_, err = index.WriteAt(bytes.Repeat([]byte{0xff}, field.length), int64(field.offset))
			require.NoError(t, err)

			require.NoError(t, db.Exec(insertItem, int64(1)))
			require.Equal(t, sqlite.ClassBusy, sqlite.GetClass(other.exec("BEGIN IMMEDIATE")))
			require.NoError(t, db.Commit())
			require.NoError(t, other.exec("INSERT INTO items (id) VALUES (2)"))
			isBlocked, err := queryValue[int64](other, "PRAGMA wal_checkpoint(TRUNCATE)")
			require.NoError(t, err)
			require.EqualValues(t, 1, isBlocked, "another program must not checkpoint its frames without checksums")
			require.Equal(t, []int64{1, 2}, queryIntegers(t, db, selectItems))
		})
	}
}
