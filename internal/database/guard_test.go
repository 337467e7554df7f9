package database

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const deniedStatements = `BEGIN
COMMIT
END
ROLLBACK
SAVEPOINT other
RELEASE function
ROLLBACK TO function
SELECT 1; /* hidden */ commit
ATTACH ':memory:' AS other
PRAGMA synchronous = OFF
PRAGMA main.SYNCHRONOUS(NORMAL)
PRAGMA fullfsync = ''
PRAGMA journal_mode = MEMORY
PRAGMA locking_mode = EXCLUSIVE
PRAGMA wal_autocheckpoint = 1
PRAGMA wal_checkpoint
PRAGMA writable_schema = ON
PRAGMA defer_foreign_keys = ON
PRAGMA query_only = ON
PRAGMA max_page_count = 1
INSERT INTO callkernel_records (id) VALUES (1)
REPLACE INTO "CallKernel_Records" (id) VALUES (1)
UPDATE main.callkernel_records SET body = NULL RETURNING id
DELETE FROM callkernel_records
DROP TABLE callkernel_records
DROP INDEX callkernel_bodies
ALTER TABLE callkernel_records ADD COLUMN extra
ALTER TABLE callkernel_records DROP COLUMN body
ALTER TABLE callkernel_records RENAME COLUMN body TO other
ALTER TABLE callkernel_records ALTER COLUMN body SET NOT NULL
ALTER TABLE callkernel_records ADD CONSTRAINT small CHECK (id < 5)
ALTER TABLE callkernel_records RENAME TO other
ALTER TABLE items RENAME TO callkernel_items
alter table items rename/* a */to/* b */[CALLKERNEL_items]
CREATE TEMP TABLE shadow (id); ALTER TABLE shadow RENAME TO "callkernel_records"
CREATE TABLE CALLKERNEL_other (id)
CREATE TEMP TABLE callkernel_records (id)
CREATE TABLE temp.callkernel_records (id)
CREATE TEMP VIEW callkernel_records AS SELECT 1
CREATE VIRTUAL TABLE callkernel_search USING fts5(body)
CREATE INDEX callkernel_index ON items (body)
CREATE UNIQUE INDEX bodies ON callkernel_records (body)
CREATE TRIGGER audit AFTER INSERT ON callkernel_records BEGIN SELECT 1; END
CREATE TEMP TRIGGER audit AFTER INSERT ON callkernel_records BEGIN SELECT 1; END
CREATE TRIGGER purge AFTER INSERT ON items BEGIN DELETE FROM callkernel_records; END; INSERT INTO items (id) VALUES (1)
CREATE TABLE notes (record REFERENCES callkernel_records)
ALTER TABLE items ADD COLUMN record REFERENCES "callkernel_records" (id)`

const allowedStatements = `SELECT * FROM callkernel_records
PRAGMA user_version = 7
PRAGMA synchronous
PRAGMA table_info(items)
SELECT * FROM pragma_table_info('items')
PRAGMA integrity_check
PRAGMA optimize
INSERT INTO items (body) VALUES ('COMMIT; rename to callkernel_records')
ALTER TABLE items ADD COLUMN callkernel_id TEXT NOT NULL DEFAULT '' CHECK (callkernel_id <> 'x')
ALTER TABLE items RENAME COLUMN callkernel_id TO callkernel_call
CREATE TABLE copies AS SELECT * FROM callkernel_records; ALTER TABLE copies RENAME TO other; DROP TABLE other
CREATE VIEW records AS SELECT * FROM callkernel_records
CREATE TEMP TABLE scratch (id); INSERT INTO scratch VALUES (1)
CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search VALUES ('dock'); SELECT * FROM search('dock')
-- an empty migration`

func openGuardedDB(t *testing.T) *DB {
	t.Helper()
	db := openTestDB(t, Options{})
	commitStatement(t, db, "CREATE INDEX callkernel_bodies ON callkernel_records (body)")
	// The kernel's compiled form of this text must not become available to the application.
	commitStatement(t, db, "INSERT INTO callkernel_records (id) VALUES (1)")
	return db
}

func TestGuardDeniesStatements(t *testing.T) {
	entryPoints := map[string]func(*Tx, string) error{
		"ExecContext":     func(tx *Tx, query string) error { return execStatement(tx, query) },
		"QueryRowContext": func(tx *Tx, query string) error { return tx.QueryRowContext(t.Context(), query).Err() },
		"PrepareContext": func(tx *Tx, query string) error {
			prepared, err := tx.PrepareContext(t.Context(), query)
			if err == nil {
				_, err = prepared.ExecContext(t.Context())
			}
			return err
		},
	}
	db := openGuardedDB(t)
	for query := range strings.Lines(deniedStatements) {
		for name, run := range entryPoints {
			err := db.RunFunction(func(tx *Tx) error { return run(tx, query) })
			assert.Equal(t, base.CodeStatementDenied, base.GetCode(err), "%s(%q) returned %v", name, query, err)
		}
	}
	require.NoError(t, db.Commit())
	require.Equal(t, []int64{1}, queryIntegers(t, db, "SELECT id FROM callkernel_records"))
	for pragma, expected := range map[string]int64{"synchronous": 2, "foreign_keys": 1} {
		require.Equal(t, []int64{expected}, queryIntegers(t, db, "PRAGMA "+pragma), pragma)
	}
}

func TestGuardAllowsOrdinaryStatements(t *testing.T) {
	db := openGuardedDB(t)
	for query := range strings.Lines(allowedStatements) {
		require.NoError(t, runStatement(db, query), query)
	}
	require.NoError(t, db.Commit())
	require.Equal(t, []int64{7}, queryIntegers(t, db, "PRAGMA user_version"))
	requireIntegrity(t, db)
}

func TestSchemaAndPagesAreReadOnly(t *testing.T) {
	db := openGuardedDB(t)
	for _, query := range []string{"DELETE FROM sqlite_schema", "UPDATE sqlite_dbpage SET data = zeroblob(4096) WHERE pgno = 2", "VACUUM"} {
		require.Error(t, runStatement(db, query), query)
	}
	require.NoError(t, db.Commit())
	requireIntegrity(t, db)
}

func TestCachedStatementIsGuardedAfterSchemaChange(t *testing.T) {
	db := openGuardedDB(t)
	require.NoError(t, runStatement(db, insertItem, 1))
	require.NoError(t, runStatement(db, "CREATE TRIGGER purge AFTER INSERT ON items BEGIN DELETE FROM callkernel_records; END"))
	require.ErrorContains(t, runStatement(db, insertItem, 2), `statement_denied: a write to "callkernel_records"`)
}

func TestAnalyzeSkipsKernelTables(t *testing.T) {
	db := openGuardedDB(t)
	require.NoError(t, runStatement(db, "INSERT INTO items (id) VALUES (1); ANALYZE"))
	require.Equal(t, []int64{1}, queryIntegers(t, db, "SELECT tbl = 'items' FROM sqlite_stat1"))
}
