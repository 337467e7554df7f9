package database

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// listScriptRunners returns the three ways in which an application's script reaches the writer of db.
func listScriptRunners(t *testing.T, db *DB, path string) map[string]func(script string) error {
	copyPath := newTestPath(t)
	require.NoError(t, openTestReader(t, path).Backup(t.Context(), copyPath))
	return map[string]func(string) error{
		"update": func(script string) error { return runStatement(db, script) },
		"migration": func(script string) error {
			return db.RunMigration(func(tx *Tx) error { return execStatement(tx, script) })
		},
		"repair": func(script string) error {
			return db.RunMigration(func(tx *Tx) error {
				_, err := tx.RunRepairScript(t.Context(), copyPath, script)
				return err
			})
		},
	}
}

func TestTemporaryObjectsEndWithTheirFunction(t *testing.T) {
	const script = `CREATE TEMP TABLE items (id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO items VALUES (7);
		CREATE TEMP TABLE "child ""rows""" (id REFERENCES items); CREATE INDEX temp.by_id ON "child ""rows""" (id);
		INSERT INTO "child ""rows""" VALUES (7); CREATE TEMP VIEW staged AS SELECT id FROM items;
		CREATE TEMP TRIGGER keep BEFORE DELETE ON items BEGIN SELECT raise(ABORT, 'kept'); END;
		CREATE VIRTUAL TABLE temp.words USING fts5(body); INSERT INTO words VALUES ('word');
		INSERT INTO main.items (id) SELECT id FROM staged`
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	for name, runScript := range listScriptRunners(t, db, path) {
		for range 2 { // The second run uses the cached statements.
			require.NoError(t, runScript(script), name)
			require.NoError(t, runStatement(db, insertItem, 8))
			require.NoError(t, db.Commit())
			require.Equal(t, []int64{7, 8}, readItems(t, openTestReader(t, path)), name)
			require.Empty(t, queryIntegers(t, db, "SELECT 1 FROM temp.sqlite_schema WHERE name <> 'sqlite_sequence'"), name)
			require.Equal(t, []int64{1}, queryIntegers(t, db, "PRAGMA foreign_keys"), name)
			commitStatement(t, db, "DELETE FROM items")
		}
	}
}

func TestFunctionCannotLeaveTemporaryTrigger(t *testing.T) {
	const script = "INSERT INTO items (id) VALUES (1); CREATE TEMP TRIGGER erase AFTER INSERT ON items BEGIN DELETE FROM items; END;"
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	for name, runScript := range listScriptRunners(t, db, path) {
		require.NoError(t, runStatement(db, insertItem, 2))
		requireCode(t, base.CodeStatementDenied, runScript(script))
		require.NoError(t, runStatement(db, insertItem, 3))
		require.NoError(t, db.Commit())
		require.NoError(t, runScript(script+"DROP TRIGGER erase"), name)
		require.NoError(t, db.Commit())
		require.Equal(t, []int64{1, 2, 3}, queryIntegers(t, db, selectItems), name)
		commitStatement(t, db, "DELETE FROM items")
	}
}
