package database

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

func TestBackupRefusesStalePageOfReplica(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		leader, loseUpdate := openLeaderAfterUpdate(t)
		if isStopped {
			leader.stop(t)
		}
		require.Equal(t, []int64{1}, readBackupItems(t, leader.options.Path))
		loseUpdate()
		destination := newTestPath(t)
		requireCode(t, base.CodeCorrupt, openTestReader(t, leader.options.Path).Backup(t.Context(), destination))
		require.NoFileExists(t, destination)
	}
}

func TestBackupDuringCommitsFindsNoStalePage(t *testing.T) {
	leader, path := (&testLeader{}).open(t), newTestPath(t)
	for path, db := range map[string]*DB{leader.options.Path: leader.DB, path: openTestDB(t, Options{Path: path, CheckpointPages: 8})} {
		reader, directory, result := openTestReader(t, path), t.TempDir(), make(chan error, 1)
		go func() {
			var err error
			for name := 'a'; name < 'k' && err == nil; name++ {
				err = reader.Backup(t.Context(), directory+"/"+string(name))
			}
			result <- err
		}()
		for id := int64(0); len(result) == 0; id++ {
			commitStatement(t, db, "REPLACE INTO items VALUES (?, randomblob(2000))", id%100)
		}
		require.NoError(t, <-result)
	}
}

// openSingleCopyAfterUpdate returns a database whose file has updateAmount until loseUpdate, and whose WAL does not.
func openSingleCopyAfterUpdate(t *testing.T) (db *DB, path string, loseUpdate func()) {
	t.Helper()
	path = newTestPath(t)
	db = openTestDB(t, Options{Path: path})
	commitAndCheckpoint(t, db, insertAmount)
	loseUpdate = saveItemsPage(t, path, "")
	commitAndCheckpoint(t, db, updateAmount)
	commitAndCheckpoint(t, db, insertRecord)
	return db, path, loseUpdate
}

func copyWithChecksumsAsAfterKill(t *testing.T, path string) string {
	t.Helper()
	copied := copyAsAfterKill(t, path)
	copyFile(t, path+"-checksums", copied+"-checksums")
	return copied
}

func TestSingleCopyDetectsLostWriteAfterRestart(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		db, path, loseUpdate := openSingleCopyAfterUpdate(t)
		if loseUpdate(); isKilled {
			path = copyWithChecksumsAsAfterKill(t, path)
		}
		require.NoError(t, db.Close())
		for range 2 {
			db = openTestDB(t, Options{Path: path})
			require.Equal(t, []int64{1}, queryIntegers(t, db, "SELECT id FROM callkernel_records"))
			requireFailedReads(t, db)
			require.NoError(t, db.Close())
		}
		_, err := OpenReplica(ReplicaOptions{Path: path})
		requireCode(t, base.CodeStorageFailed, err)
		reader := openTestReader(t, path)
		requireCode(t, base.CodeStorageFailed, reader.Backup(t.Context(), newTestPath(t)))
		require.NoError(t, reader.Close())
		require.NoError(t, Adopt(path, base.Environment{}))
		require.Equal(t, "amount 1500", scanValue[string](t, openTestDB(t, Options{Path: path}), selectAmount))
	}
}

func TestSingleCopyDetectsLostWriteAfterPowerLoss(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		disk := newFaultDisk(t)
		db := openTestDB(t, disk.options)
		pageBytes := scanValue[int64](t, db, "PRAGMA page_size")
		offset := (scanValue[int64](t, db, "SELECT rootpage FROM sqlite_schema WHERE name = 'items'") - 1) * pageBytes
		commitAndCheckpoint(t, db, insertAmount)
		stalePage := bytes.Clone(disk.files["test.db"].cached[offset:][:pageBytes])
		commitAndCheckpoint(t, db, updateAmount)
		commitAndCheckpoint(t, db, insertRecord)
		if isClosed {
			require.NoError(t, db.Close())
		}
		disk = disk.clone(t)
		copy(disk.files["test.db"].durable[offset:], stalePage)
		disk.losePower()
		requireFailedReads(t, openTestDB(t, disk.options))
	}
}

func runOtherProgramWithoutCheckpoint(t testing.TB, path, query string) {
	t.Helper()
	other, err := openConnection(sqlite.Options{Path: path, Access: sqlite.ReadWrite, Sleep: time.Sleep})
	require.NoError(t, err)
	require.NoError(t, errors.Join(other.DisableCheckpointOnClose(), other.exec(query), other.close()))
}

func TestSingleCopyDetectsLostWriteAfterAnotherProgramsWrite(t *testing.T) {
	for _, isInWAL := range []bool{false, true} {
		db, path, loseUpdate := openSingleCopyAfterUpdate(t)
		require.NoError(t, db.Close())
		if loseUpdate(); isInWAL {
			runOtherProgramWithoutCheckpoint(t, path, "CREATE TABLE notes (body)")
		} else {
			runOtherProgram(t, path, "CREATE TABLE notes (body)")
		}
		for range 2 {
			if isInWAL {
				db = openTestDB(t, Options{Path: path})
				commitStatement(t, db, "INSERT INTO notes VALUES (1)")
				requireFailedReads(t, db)
				require.NoError(t, db.Close())
			} else {
				_, err := Open(Options{Path: path})
				requireCode(t, base.CodeStorageFailed, err)
			}
		}
		require.NoError(t, Adopt(path, base.Environment{}))
		require.Equal(t, "amount 1500", scanValue[string](t, openTestDB(t, Options{Path: path}), selectAmount))
	}
}

func TestSingleCopyIgnoresChecksumsOfAnotherState(t *testing.T) {
	const laterUpdate = "UPDATE items SET body = 'amount 1700'"
	for name, change := range map[string]func(t *testing.T, db *DB, path string) string{
		"write of another program": func(t *testing.T, db *DB, path string) string {
			require.NoError(t, db.Close())
			runOtherProgram(t, path, laterUpdate)
			return path
		},
		"vacuum of another program": func(t *testing.T, db *DB, path string) string {
			require.NoError(t, db.Close())
			runOtherProgram(t, path, laterUpdate+"; DROP TABLE callkernel_records; VACUUM")
			return path
		},
		"edited backup that another program has written to": func(t *testing.T, db *DB, path string) string {
			require.NoError(t, db.Close())
			reader := openTestReader(t, path)
			require.NoError(t, reader.Backup(t.Context(), path+".copy", func(querier Querier) error {
				return querier.(*Tx).conn.exec(laterUpdate)
			}))
			require.NoError(t, reader.Close())
			copyFile(t, path+".copy", path)
			runOtherProgram(t, path, "CREATE TABLE notes (body)")
			return path
		},
		"write of another program after the kernel has copied an earlier one": func(t *testing.T, db *DB, path string) string {
			require.NoError(t, db.Close())
			runOtherProgramWithoutCheckpoint(t, path, laterUpdate)
			openTestDB(t, Options{Path: path})
			path = copyWithChecksumsAsAfterKill(t, path)
			runOtherProgram(t, path, "CREATE TABLE notes (body)")
			return path
		},
		"checkpoint of another program": func(t *testing.T, db *DB, path string) string {
			commitStatement(t, db, laterUpdate)
			path = copyWithChecksumsAsAfterKill(t, path)
			runOtherProgram(t, path, selectItems)
			return path
		},
		"restored file": func(t *testing.T, db *DB, path string) string {
			commitStatement(t, db, laterUpdate)
			require.NoError(t, db.Close())
			copyFile(t, path, path+".copy")
			db = openTestDB(t, Options{Path: path})
			commitStatement(t, db, updateAmount)
			require.NoError(t, db.Close())
			copyFile(t, path+".copy", path)
			return path
		},
		"outdated table": func(t *testing.T, db *DB, path string) string {
			copyFile(t, path+"-checksums", path+".copy")
			commitStatement(t, db, laterUpdate)
			require.NoError(t, db.Close())
			require.NoError(t, os.Rename(path+".copy", path+"-checksums"))
			return path
		},
	} {
		t.Run(name, func(t *testing.T) {
			db, path, _ := openSingleCopyAfterUpdate(t)
			require.Equal(t, "amount 1700", scanValue[string](t, openTestDB(t, Options{Path: change(t, db, path)}), selectAmount))
		})
	}
}

func TestLargeReplicaStartsFromSavedChecksums(t *testing.T) {
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, "ALTER TABLE items RENAME TO archive; INSERT INTO archive VALUES (1, zeroblob(34e6));"+testSchema)
	commitAndCheckpoint(t, leader.DB, insertAmount)
	loseUpdate := saveItemsPage(t, leader.options.Path, "")
	commitAndCheckpoint(t, leader.DB, updateAmount)
	leader.stop(t)
	loseUpdate()

	replica := openTestReplica(t, &leader.options)
	require.NoError(t, replica.FinishRecovery())
	leader.DB = openTestDB(t, Options{Replica: replica, CommitHook: func([]byte, Span) (uint64, error) { return 9, nil }})
	requireFailedReads(t, leader.DB)
	leader.stop(t)
	requireCode(t, base.CodeCorrupt, openTestReplica(t, &leader.options).finishVerification())
}

func TestReplicaDetectsLostWriteAfterAnotherProgramsWrite(t *testing.T) {
	for _, runProgram := range []func(testing.TB, string, string){runOtherProgram, runOtherProgramWithoutCheckpoint} {
		leader, loseUpdate := openLeaderAfterUpdate(t)
		leader.stop(t)
		loseUpdate()
		runProgram(t, leader.options.Path, "CREATE TABLE notes (body)")
		for range 2 {
			_, err := OpenReplica(leader.options)
			requireCode(t, base.CodeCorrupt, err)
		}
		require.NoError(t, Adopt(leader.options.Path, base.Environment{}))
		require.Equal(t, "amount 1500", scanValue[string](t, openTestDB(t, Options{Path: leader.options.Path}), selectAmount))
	}
}

func TestChecksumsOfClosedReplicaSurvivePowerLoss(t *testing.T) {
	disk, leader := newFaultDisk(t), &testLeader{}
	leader.options = ReplicaOptions{Path: disk.options.Path, Environment: disk.options.Environment}
	commitAndCheckpoint(t, leader.open(t).DB, insertAmount)
	leader.stop(t)
	table := disk.files[disk.options.Path+checksumSuffix]
	saved := bytes.Clone(table.cached)
	require.NotEmpty(t, saved)
	disk.losePower()
	require.Equal(t, saved, table.cached)
}
