package database

import (
	"context"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// openOtherConnection returns a connection that locks and writes as any other program would.
func openOtherConnection(t *testing.T, path string) *connection {
	t.Helper()
	other, err := openConnection(sqlite.Options{Path: path, Access: sqlite.ReadWrite, Sleep: time.Sleep})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, other.close()) })
	other.SetBusyTimeout(time.Minute)
	return other
}

func TestOtherWriterIsExcludedOnlyDuringTransaction(t *testing.T) {
	path := newTestPath(t)
	db, other := openTestDB(t, Options{Path: path}), openOtherConnection(t, path)
	other.SetBusyTimeout(0)
	db.writer.SetBusyTimeout(0)
	require.NoError(t, db.Exec(insertItem, int64(1)))
	require.Equal(t, sqlite.ClassBusy, sqlite.GetClass(other.exec("BEGIN IMMEDIATE")))
	require.NoError(t, db.Commit())

	require.NoError(t, other.exec("BEGIN IMMEDIATE; INSERT INTO items (id) VALUES (2)"))
	require.Equal(t, []int64{1}, queryIntegers(t, db, selectItems))
	requireCode(t, base.CodeTransactionAborted, db.Exec(insertItem, int64(3)))
	require.NoError(t, db.Rollback())
	require.NoError(t, other.exec("COMMIT"))
	require.Equal(t, []int64{1, 2}, queryIntegers(t, db, selectItems))
}

func TestRolledBackFramesNeverOverwriteOtherWriter(t *testing.T) {
	path := newTestPath(t)
	db, other := openTestDB(t, Options{Path: path, CacheBytes: 1}), openOtherConnection(t, path)
	require.NoError(t, db.Exec("INSERT INTO items VALUES (1, randomblob(100000))"))
	require.NoError(t, db.Rollback())
	require.NoError(t, other.exec("INSERT INTO items VALUES (2, randomblob(200000))"))
	requireIntegrity(t, db)
	require.Equal(t, []int64{2}, queryIntegers(t, db, selectItems))
}

// The small cache and the frequent checkpoints make every transaction spill, evict and rebalance.
func TestTransfersStayBalancedAmongWritersReadersAndCheckpoints(t *testing.T) {
	const transfer = `UPDATE accounts SET balance = balance + 1, padding = randomblob(abs(random() % 3000)) WHERE id % 10 = 0;
		UPDATE accounts SET balance = balance - 1, padding = randomblob(abs(random() % 3000)) WHERE id % 10 = 5`
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path, CacheBytes: 64 << 10, CheckpointPages: 40, Wake: func() {}})
	commitStatement(t, db, `CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance, padding);
		WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 100) INSERT INTO accounts SELECT id, 0, zeroblob(900) FROM ids`)
	var transferCount atomic.Int64
	t.Run("load", func(t *testing.T) {
		other := openOtherConnection(t, path)
		repeatConcurrently(t, 1, func() {
			assert.NoError(t, other.exec("BEGIN IMMEDIATE;"+transfer+"; COMMIT; PRAGMA wal_checkpoint"))
			transferCount.Add(1)
			time.Sleep(20 * time.Millisecond)
		})
		repeatConcurrently(t, 2, func() {
			committedCount := transferCount.Load()
			assert.NoError(t, db.View(context.WithoutCancel(t.Context()), func(tx *Tx) error {
				time.Sleep(rand.N(5 * time.Millisecond))
				return tx.Query("SELECT sum(balance), max(balance) FROM accounts", func(row Row) error {
					assert.Zero(t, row.Int(0))
					assert.GreaterOrEqual(t, row.Int(1), committedCount)
					return nil
				})
			}))
		})
		for index := range 150 {
			db.writer.SetBusyTimeout(time.Minute)
			require.NoError(t, db.Exec(transfer))
			if index%5 != 0 {
				require.NoError(t, db.Commit())
				transferCount.Add(1)
			}
			require.NoError(t, db.Rollback())
			require.NoError(t, db.Maintain())
		}
	})
	require.Equal(t, []int64{transferCount.Load()}, queryIntegers(t, db, "SELECT max(balance) FROM accounts"))
	requireIntegrity(t, db)
}

func TestTemporaryTableOutgrowsCache(t *testing.T) {
	db := openTestDB(t, Options{CacheBytes: 1})
	commitStatement(t, db, `PRAGMA temp.cache_size = 10; CREATE TEMP TABLE scratch AS
		WITH RECURSIVE ids(id) AS (SELECT 1 UNION SELECT id + 1 FROM ids LIMIT 1000) SELECT id, zeroblob(1000) FROM ids`)
	require.Equal(t, []int64{500500}, queryIntegers(t, db, "SELECT sum(id) FROM scratch"))
}

// losePartiallyCheckpointedPage makes a checkpoint that a reader limits, and then drops one of its unsynced
// pages, as the page cache can after a failed write. The reader keeps the WAL index, which counts the page as copied.
func losePartiallyCheckpointedPage(t *testing.T, options Options) *DB {
	t.Helper()
	options.CheckpointPages = 1
	db, path := openTestDB(t, options), options.Path
	// The descriptor stays open to the end, since closing it would drop SQLite's locks.
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	syncedBytes := db.GetStats().DatabaseBytes
	require.NoError(t, db.Exec(insertLargeItem))
	require.NoError(t, db.Commit())
	require.NoError(t, openTestReader(t, path).Read(t.Context(), func(Querier) error {
		commitStatement(t, db, "INSERT INTO callkernel_records DEFAULT VALUES")
		return nil
	}))
	_, err = file.WriteAt(make([]byte, 4096), syncedBytes)
	require.NoError(t, err)
	return db
}

func TestOpenRepeatsPartialCheckpointWhileReaderKeepsWALIndex(t *testing.T) {
	path := newTestPath(t)
	db := losePartiallyCheckpointedPage(t, Options{Path: path})
	db.fatalErr = errInjected // Close then leaves the files as a kill does.
	require.NoError(t, db.Close())
	requireIntegrity(t, openTestDB(t, Options{Path: path}))
}

func TestReadsAfterFailedCheckpointIgnorePartialOne(t *testing.T) {
	var failsSync atomic.Bool
	path := newTestPath(t)
	options := newHookedOptions(path, base.FileHooks{BeforeSync: func(path string) error {
		if failsSync.Load() && strings.HasSuffix(path, ".db") {
			return errInjected
		}
		return nil
	}})
	db := losePartiallyCheckpointedPage(t, options)
	failsSync.Store(true)
	requireCode(t, base.CodeStorageFailed, db.Close())
	failsSync.Store(false)
	report, err := queryValue[string](openOtherConnection(t, path), "PRAGMA integrity_check")
	require.NoError(t, err)
	require.Equal(t, "ok", report)
	requireIntegrity(t, openTestDB(t, Options{Path: path}))
}
