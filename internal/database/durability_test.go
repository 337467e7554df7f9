package database

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const insertLargeItem = "INSERT INTO items (body) VALUES (randomblob(20000))"

// requireDurableItems checks what a power loss at this moment would leave.
func requireDurableItems(t *testing.T, disk *faultDisk, expected []int64) {
	t.Helper()
	restarted := disk.clone(t)
	restarted.losePower()
	db := openTestDB(t, restarted.options)
	require.Equal(t, expected, queryIntegers(t, db, selectItems))
	requireIntegrity(t, db)
	require.NoError(t, db.Close())
}

func TestEveryCommitSurvivesPowerLoss(t *testing.T) {
	disk := newFaultDisk(t)
	disk.options.CheckpointPages = 20
	db := openTestDB(t, disk.options)
	var expected []int64
	for id := range int64(20) {
		commitStatement(t, db, insertLargeItem)
		expected = append(expected, id+1)
		requireDurableItems(t, disk, expected)
	}
	require.Positive(t, db.GetStats().Checkpoints)
}

// failCommitSync returns a disk on which item 1 is committed in the page cache only.
func failCommitSync(t *testing.T) *faultDisk {
	t.Helper()
	disk := newFaultDisk(t)
	db := openTestDB(t, disk.options)
	require.NoError(t, db.Exec(insertLargeItem))
	disk.failingSyncSuffix = "-wal"
	requireCode(t, base.CodeSyncFailed, db.Commit())
	require.NoError(t, db.Close())
	requireDurableItems(t, disk, nil)
	return disk
}

func TestOpenMakesCachedCommitDurable(t *testing.T) {
	disk := failCommitSync(t)
	require.Equal(t, []int64{1}, queryIntegers(t, openTestDB(t, disk.options), selectItems))
	requireDurableItems(t, disk, []int64{1})
}

func TestInterruptedCheckpointOfCachedCommitCorruptsNothing(t *testing.T) {
	disk := failCommitSync(t)
	disk.failingSyncSuffix, disk.persistedWriteCount = ".db", 1
	_, err := Open(disk.options)
	requireCode(t, base.CodeStorageFailed, err)
	requireDurableItems(t, disk, []int64{1})
}

func TestCommitAfterInterruptedCreationSurvivesPowerLoss(t *testing.T) {
	for failingSync := 1; ; failingSync++ {
		disk, syncCount := newFaultDisk(t), 0
		options := disk.options
		options.Environment.FileHooks.BeforeSync = func(string) error {
			if syncCount++; syncCount == failingSync {
				disk.failingSyncSuffix = ".db"
			}
			return nil
		}
		if db, err := Open(options); err == nil {
			require.Greater(t, failingSync, 2)
			disk.failingSyncSuffix = ""
			_ = db.Close() // The fault can still occur here.
			return
		}
		commitStatement(t, openTestDB(t, disk.options), insertItem, int64(1))
		requireDurableItems(t, disk, []int64{1})
	}
}

func TestFailedCheckpointSyncIsFatalAndKeepsWAL(t *testing.T) {
	disk := newFaultDisk(t)
	disk.options.CheckpointPages = 1
	db := openTestDB(t, disk.options)
	require.NoError(t, db.Exec(insertLargeItem))
	require.NoError(t, db.Commit())
	disk.failingSyncSuffix = ".db"
	requireCode(t, base.CodeStorageFailed, db.Maintain())
	require.NoError(t, db.Close())
	require.Contains(t, disk.files, "test.db-wal")
	requireDurableItems(t, disk, []int64{1})
}

func TestFullDiskNeverLeavesFailedCommitBehind(t *testing.T) {
	failureCount := 0
	for freeBytes := 0; ; freeBytes += 2000 {
		disk := newFaultDisk(t)
		db := openTestDB(t, disk.options)
		disk.freeBytes = freeBytes
		require.NoError(t, runStatement(db, insertLargeItem))
		err := db.Commit()
		if err == nil {
			break
		}
		failureCount++
		requireCode(t, base.CodeDiskFull, err)
		require.NoError(t, db.Rollback())
		require.Empty(t, queryIntegers(t, openTestDB(t, disk.clone(t).options), selectItems))
		require.NoError(t, db.Maintain())

		disk.freeBytes = math.MaxInt
		commitStatement(t, db, insertItem, int64(7))
		requireDurableItems(t, disk, []int64{7})
	}
	require.Positive(t, failureCount)
}

func TestFullDiskPostponesCheckpoint(t *testing.T) {
	disk := newFaultDisk(t)
	disk.options.CheckpointPages = 1
	db := openTestDB(t, disk.options)
	checkpointCount := db.GetStats().Checkpoints
	require.NoError(t, db.Exec(insertLargeItem))
	require.NoError(t, db.Commit())
	disk.freeBytes = 0
	require.NoError(t, db.Maintain())
	require.Equal(t, checkpointCount, db.GetStats().Checkpoints)

	disk.freeBytes = math.MaxInt
	commitStatement(t, db, insertLargeItem)
	require.Equal(t, checkpointCount+1, db.GetStats().Checkpoints)
	requireDurableItems(t, disk, []int64{1, 2})
}

func TestFunctionCannotSwallowStorageFailure(t *testing.T) {
	for expected, injectFault := range map[base.Code]func(*faultDisk){
		base.CodeDiskFull:      func(disk *faultDisk) { disk.freeBytes = 0 },
		base.CodeStorageFailed: func(disk *faultDisk) { disk.failsReads = true },
		base.CodeCorrupt:       func(disk *faultDisk) { clear(disk.files["test.db"].cached[4096:]) },
	} {
		t.Run(string(expected), func(t *testing.T) {
			disk := newFaultDisk(t)
			disk.options.CacheBytes, disk.options.CheckpointPages = 1, 1
			db := openTestDB(t, disk.options)
			require.NoError(t, db.writer.exec("PRAGMA shrink_memory"))
			injectFault(disk)
			requireCode(t, expected, db.RunFunction(func(tx *Tx) error {
				requireCode(t, expected, execStatement(tx, "INSERT INTO items (body) VALUES (zeroblob(2000000))"))
				return nil
			}))
			requireCode(t, expected, db.Commit())
		})
	}
}
