package database

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const createTemporaryInternalTables = `CREATE TEMP TABLE staging (id INTEGER PRIMARY KEY AUTOINCREMENT, name UNIQUE);
	INSERT INTO staging (name) VALUES ('first'); ANALYZE temp`

func TestInternalTemporaryTablesHideNoPermanentOnes(t *testing.T) {
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	commitStatement(t, db, `CREATE TABLE invoices (id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO invoices DEFAULT VALUES;
		CREATE VIRTUAL TABLE words USING fts5(body)`)
	var sequenceValue, wordCount int64
	for name, runScript := range listScriptRunners(t, db, path) {
		for _, isCommitted := range []bool{true, false, true} { // The later runs use the cached statements.
			require.NoError(t, runScript("INSERT INTO words VALUES ('word');"+createTemporaryInternalTables), name)
			require.Empty(t, queryIntegers(t, db, "SELECT 1 FROM temp.sqlite_schema"), name)
			sequenceValue += 1000
			require.NoError(t, runStatement(db, "UPDATE sqlite_sequence SET seq = ?", sequenceValue))
			require.Equal(t, []int64{sequenceValue + 1}, queryIntegers(t, db, "INSERT INTO invoices DEFAULT VALUES RETURNING id"), name)
			require.Equal(t, []int64{wordCount + 1}, queryIntegers(t, db, "SELECT count(*) FROM words('word')"), name)
			if isCommitted {
				require.NoError(t, db.Commit())
				wordCount++
			} else {
				require.NoError(t, db.Rollback())
			}
		}
	}
	require.Empty(t, queryIntegers(t, db, "SELECT 1 FROM pragma_integrity_check WHERE integrity_check <> 'ok'"))
	require.ErrorContains(t, runStatement(db, "DELETE FROM temp.sqlite_schema"), "may not be modified")
}
