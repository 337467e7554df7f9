package database

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const testDiskBytes = 3 << 20

func getSizeOrZero(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}

// limitDiskSpace returns hooks with which the database at path and its WAL share testDiskBytes.
func limitDiskSpace(path string) base.FileHooks {
	return base.FileHooks{BeforeWrite: func(written string, offset int64, length int) error {
		growth := offset + int64(length) - getSizeOrZero(written)
		if growth > 0 && getSizeOrZero(path)+getSizeOrZero(path+walSuffix)+growth > testDiskBytes {
			return syscall.ENOSPC
		}
		return nil
	}}
}

func TestRollbackOnFullDiskFreesItsSpace(t *testing.T) {
	path := newTestPath(t)
	db := openTestDB(t, newHookedOptions(path, limitDiskSpace(path)))
	commitStatement(t, db, "INSERT INTO items VALUES (1, zeroblob(300000))")
	require.NoError(t, runStatement(db, "INSERT INTO items VALUES (2, zeroblob(?))", testDiskBytes))
	requireCode(t, base.CodeDiskFull, db.Commit())
	require.NoError(t, db.Rollback())
	require.Less(t, getSizeOrZero(path+walSuffix), int64(400_000))
	require.NoError(t, db.Close())
	require.Equal(t, []int64{1}, queryIntegers(t, openTestDB(t, Options{Path: path}), selectItems))
}

// A kill during the transaction leaves its frames behind.
func TestOpenOnFullDiskFreesSpaceOfDiscardedFrames(t *testing.T) {
	copyWithDiscardedFrames := func(db *DB, path string) string {
		commitStatement(t, db, "INSERT INTO items VALUES (1, zeroblob(300000))")
		path = copyAsAfterKill(t, path)
		require.NoError(t, os.Truncate(path+walSuffix, testDiskBytes))
		return path
	}
	path := newTestPath(t)
	path = copyWithDiscardedFrames(openTestDB(t, Options{Path: path}), path)
	require.Equal(t, []int64{1}, queryIntegers(t, openTestDB(t, newHookedOptions(path, limitDiskSpace(path))), selectItems))
	require.Less(t, getSizeOrZero(path+walSuffix), int64(400_000))

	leader := (&testLeader{}).open(t)
	path = copyWithDiscardedFrames(leader.DB, leader.options.Path)
	environment := base.Environment{FileHooks: limitDiskSpace(path)}
	replica := openTestReplica(t, &ReplicaOptions{Path: path, Durable: leader.options.Durable, Environment: environment})
	require.NoError(t, replica.Apply(leader.log))
	require.NoError(t, replica.FinishRecovery())
}
