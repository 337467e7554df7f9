package database

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// queryAcrossReopen starts a View of item 1, closes its DB, and commits and checkpoints on a new DB. The View then
// makes its first query. With failsSync, a failed commit precedes Close.
func queryAcrossReopen(t *testing.T, options Options, failsSync, isCheckpointed bool) (ids []int64, err error) {
	t.Helper()
	var syncErr error
	options.Environment.FileHooks.BeforeSync = func(string) error { return syncErr }
	if isCheckpointed {
		options.CheckpointPages = 1
	}
	db := openTestDB(t, options)
	commitStatement(t, db, insertItem, int64(1))
	err = db.View(t.Context(), func(tx *Tx) error {
		commitStatement(t, db, insertItem, int64(2))
		if failsSync {
			require.NoError(t, db.Exec(insertItem, int64(3)))
			syncErr = assert.AnError
			requireCode(t, base.CodeSyncFailed, db.Commit())
			syncErr = nil
		}
		require.NoError(t, db.Close())
		options.CheckpointPages = 1
		reopened := openTestDB(t, options)
		for id := int64(4); id < 8; id++ {
			commitStatement(t, reopened, insertItem, id)
		}
		if err := execStatement(tx, selectItems); err != nil {
			return err
		}
		ids = queryIntegers(t, tx, selectItems)
		return nil
	})
	return ids, err
}

func TestViewNeverReadsCommitsOfReopenedDatabase(t *testing.T) {
	for _, failsSync := range []bool{false, true} {
		for _, isCheckpointed := range []bool{false, true} {
			name := fmt.Sprintf("failsSync=%t,isCheckpointed=%t", failsSync, isCheckpointed)
			t.Run("files,"+name, func(t *testing.T) {
				ids, err := queryAcrossReopen(t, Options{Path: newTestPath(t)}, failsSync, isCheckpointed)
				require.NoError(t, err)
				require.Equal(t, []int64{1}, ids)
			})
			if failsSync { // The WAL of faultDisk does not call FileHooks.
				continue
			}
			t.Run("vfs,"+name, func(t *testing.T) {
				ids, err := queryAcrossReopen(t, newFaultDisk(t).options, failsSync, isCheckpointed)
				require.Empty(t, ids)
				require.ErrorIs(t, err, errClosed)
			})
		}
	}
}
