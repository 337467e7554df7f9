package database

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	sqlite3 "modernc.org/sqlite/lib"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	testCheckpointPages = 20
	testWALLimitBytes   = int64(walLimitFactor * testCheckpointPages * 4096)
)

// repeatConcurrently calls action in a loop on goroutineCount goroutines until the test ends.
func repeatConcurrently(t *testing.T, goroutineCount int, action func()) {
	t.Helper()
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	for range goroutineCount {
		goroutines.Go(func() {
			for t.Context().Err() == nil {
				action()
			}
		})
	}
}

// The clock is fake, so only transactionDuration decides whether the writer reaches a pause in time.
func TestWALStaysBoundedUnderOverlappingViews(t *testing.T) {
	for name, transactionDuration := range map[string]time.Duration{"short transactions": 0, "long transactions": 2 * pauseTimeout} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				options := newHookedOptions(newTestPath(t), base.FileHooks{BeforeSync: func(string) error {
					time.Sleep(time.Millisecond)
					return nil
				}})
				options.CheckpointPages = testCheckpointPages
				db := openTestDB(t, options)
				startOverlappingViews(t, db)
				for range 200 {
					time.Sleep(transactionDuration)
					commitStatement(t, db, insertLargeItem)
					// The bound must not depend on how many commits fit into the time in which the Views end.
					for db.readers.isPausedWithSnapshots() {
						time.Sleep(time.Millisecond)
					}
					require.Less(t, db.GetStats().WALBytes, 4*testWALLimitBytes)
				}
				require.Positive(t, db.GetStats().BlockedCheckpoints)
			})
		})
	}
}

// startOverlappingViews repeats two Views that end alternately, further apart than the writer waits for readers.
// The offset of 1 ns keeps a View from ending at the same instant as a step of the writer.
func startOverlappingViews(t *testing.T, db *DB) {
	t.Helper()
	const period = 6 * readerWaitTimeout
	for _, offset := range []time.Duration{time.Nanosecond, period/2 + time.Nanosecond} {
		origin := time.Now().Add(offset - period)
		repeatConcurrently(t, 1, func() {
			assert.NoError(t, db.View(context.WithoutCancel(t.Context()), func(*Tx) error {
				time.Sleep(period - time.Since(origin)%period)
				return nil
			}))
		})
	}
	synctest.Wait()
}

func (p *readerPool) isPausedWithSnapshots() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isPaused && p.activeCount > 0
}

func TestPauseRestartsWALOfIdleWriter(t *testing.T) {
	db := openTestDB(t, Options{CheckpointPages: testCheckpointPages})
	require.NoError(t, db.View(t.Context(), func(*Tx) error {
		for !db.readers.isPausedWithSnapshots() {
			commitStatement(t, db, insertLargeItem)
		}
		return nil
	}))
	require.NoError(t, db.Maintain())
	require.NoError(t, db.View(t.Context(), func(*Tx) error {
		commitStatement(t, db, insertLargeItem)
		require.Less(t, db.checkpointer.walFrames, testCheckpointPages)
		return nil
	}))
}

func TestWALShrinksAfterLongReader(t *testing.T) {
	db := openTestDB(t, Options{CheckpointPages: testCheckpointPages})
	require.NoError(t, db.View(t.Context(), func(tx *Tx) error {
		for range 60 {
			commitStatement(t, db, insertLargeItem)
		}
		require.Zero(t, countItems(t, tx))
		return nil
	}))
	blocked := db.GetStats()
	require.Greater(t, blocked.WALBytes, 4*testWALLimitBytes)
	require.Positive(t, blocked.BlockedCheckpoints)
	require.Zero(t, blocked.Checkpoints)

	for range 12 {
		commitStatement(t, db, insertLargeItem)
	}
	require.LessOrEqual(t, db.GetStats().WALBytes, testWALLimitBytes)
}

func TestConcurrentCheckpointsLoseNoCommit(t *testing.T) {
	require.GreaterOrEqual(t, sqlite3.SQLITE_VERSION_NUMBER, 3_051_003, "older versions race a WAL restart with a checkpoint")
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path, CheckpointPages: testCheckpointPages})
	other := openOtherConnection(t, path)
	repeatConcurrently(t, 1, func() { assert.NoError(t, other.exec("PRAGMA wal_checkpoint")) })
	const commitCount = 300
	for range commitCount {
		commitStatement(t, db, insertLargeItem)
	}
	require.NoError(t, db.View(t.Context(), func(tx *Tx) error {
		var report string
		require.NoError(t, tx.QueryRowContext(t.Context(), "PRAGMA integrity_check").Scan(&report))
		require.Equal(t, "ok", report)
		require.Equal(t, commitCount, countItems(t, tx))
		return nil
	}))
}

func TestStatsMatchDisk(t *testing.T) {
	disk := newFaultDisk(t)
	disk.options.CheckpointPages = 1
	db := openTestDB(t, disk.options)
	diskSyncCount, initial := disk.syncCount, db.GetStats()
	commitStatement(t, db, insertLargeItem)
	commitStatement(t, db, "DELETE FROM items")
	databaseBytes := int64(len(disk.files["test.db"].cached))
	require.Equal(t, Stats{
		DatabaseBytes: databaseBytes,
		FreeBytes:     databaseBytes - initial.DatabaseBytes,
		WALBytes:      int64(len(disk.files["test.db-wal"].cached)),
		Syncs:         initial.Syncs + uint64(disk.syncCount-diskSyncCount),
		Checkpoints:   initial.Checkpoints + 2,
	}, db.GetStats())
}
