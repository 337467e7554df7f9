package database

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestCommitResultMatchesRecoveryAfterFailedOverwrite(t *testing.T) {
	path := newTestPath(t)
	isFull := false
	options := newHookedOptions(path, base.FileHooks{BeforeWrite: func(name string, offset int64, length int) error {
		if isFull && strings.HasSuffix(name, "-wal") && offset > 0 && offset%(64<<10) == 0 && length < 4096 {
			isFull = false
			return syscall.ENOSPC
		}
		return nil
	}})
	db := openTestDB(t, options)
	commitStatement(t, db, "CREATE TABLE blobs(content)")
	isFull = true
	var committedCount int64
	for isFull {
		require.Less(t, committedCount, int64(200), "no write failed")
		require.NoError(t, db.Exec("INSERT INTO blobs VALUES (zeroblob(9000))"))
		if err := db.Commit(); err != nil {
			require.Equal(t, base.CodeDiskFull, base.GetCode(err))
			require.NoError(t, db.Rollback())
			break
		}
		committedCount++
	}
	afterCrash := newTestPath(t)
	copyFile(t, path, afterCrash)
	copyFile(t, path+"-wal", afterCrash+"-wal")
	require.Equal(t, []int64{committedCount}, queryIntegers(t, openTestDB(t, Options{Path: afterCrash}), "SELECT count(*) FROM blobs"))
}
