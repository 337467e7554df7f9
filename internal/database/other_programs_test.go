package database

import (
	"testing"

	"github.com/stretchr/testify/require"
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
