package database

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func requireUpdatedAmount(t *testing.T, path string) {
	t.Helper()
	db := openTestDB(t, Options{Path: path})
	require.Equal(t, "amount 1600", scanValue[string](t, db, selectAmount))
	require.Equal(t, []int64{1}, queryIntegers(t, db, "SELECT id FROM callkernel_records"))
	requireIntegrity(t, db)
}

const insertRecord = "INSERT INTO callkernel_records (id) VALUES (1)"

func TestWriteAfterCloseBesideReaderIsAdopted(t *testing.T) {
	for name, closeDB := range map[string]func(*testing.T, *DB, string){
		"running View": func(t *testing.T, db *DB, _ string) {
			require.NoError(t, db.View(t.Context(), func(tx *Tx) error {
				commitStatement(t, db, insertRecord)
				require.NoError(t, db.Close())
				require.Empty(t, queryIntegers(t, tx, "SELECT id FROM callkernel_records"))
				return nil
			}))
		},
		"idle reader and empty WAL": func(t *testing.T, db *DB, path string) {
			reader := openTestReader(t, path)
			db.checkpointer.requestTruncation()
			commitStatement(t, db, insertRecord)
			require.NoError(t, db.Close())
			require.Equal(t, []int64{1}, readItems(t, reader))
			require.NoError(t, reader.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := newTestPath(t)
			db := openTestDB(t, Options{Path: path})
			commitStatement(t, db, insertAmount)
			closeDB(t, db, path)
			runOtherProgram(t, path, updateAmount)
			requireUpdatedAmount(t, path)
		})
	}
}

func TestAdoptedWriteSurvivesReaderAfterCrash(t *testing.T) {
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	commitStatement(t, db, insertAmount)
	runOtherProgram(t, path, updateAmount)
	require.NoError(t, db.Exec(insertRecord))
	require.NoError(t, db.Commit())
	path = copyAsAfterKill(t, path)
	runOtherProgram(t, path, selectItems)
	requireUpdatedAmount(t, path)
}

// copyWithWALLink is copyAsAfterKill that also copies the link to the WAL, if there is one.
func copyWithWALLink(t *testing.T, path string) string {
	t.Helper()
	copied := copyAsAfterKill(t, path)
	if _, err := os.Stat(path + walLinkSuffix); err == nil {
		require.NoError(t, os.Link(copied+walSuffix, copied+walLinkSuffix))
	}
	return copied
}

func TestOtherProgramsWriteSurvivesReaderAfterCrashBeforeNextCommit(t *testing.T) {
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	commitStatement(t, db, insertAmount+";"+insertRecord)
	runOtherProgram(t, path, updateAmount)
	intactPath, damagedPath := copyWithWALLink(t, path), copyWithWALLink(t, path)
	require.NoError(t, db.Close())
	require.NoFileExists(t, path+walLinkSuffix)

	runOtherProgram(t, intactPath, selectItems)
	require.NoFileExists(t, intactPath+walSuffix)
	requireUpdatedAmount(t, intactPath)

	runOtherProgram(t, damagedPath, selectItems)
	replaceInFile(t, damagedPath, "amount 1600", "amount 1601")
	_, err := Open(Options{Path: damagedPath})
	requireCode(t, base.CodeCorrupt, err)
}

func TestAdoptedWriteSurvivesReaderAfterPowerLoss(t *testing.T) {
	var syncedWAL []byte
	path := newTestPath(t)
	db := openTestDB(t, newHookedOptions(path, base.FileHooks{BeforeSync: func(name string) error {
		if name == path+walSuffix {
			syncedWAL, _ = os.ReadFile(name) // It does not exist during the first syncs.
		}
		return nil
	}}))
	commitStatement(t, db, insertAmount)
	runOtherProgram(t, path, updateAmount)
	commitStatement(t, db, insertRecord)
	copied := copyAsAfterKill(t, path)
	require.NoError(t, os.WriteFile(copied+walSuffix, syncedWAL, base.FileMode))
	runOtherProgram(t, copied, selectItems)
	requireUpdatedAmount(t, copied)
}
