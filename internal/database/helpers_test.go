package database

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	testSchema = `
		CREATE TABLE IF NOT EXISTS callkernel_records (id INTEGER PRIMARY KEY, body BLOB);
		CREATE TABLE IF NOT EXISTS items (id INTEGER PRIMARY KEY, body BLOB); -- the application's table`
	insertItem  = "INSERT INTO items (id) VALUES (?)"
	selectItems = "SELECT id FROM items ORDER BY id"
	// endlessQuery returns no row until it is interrupted.
	endlessQuery = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT max(n) FROM numbers"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newTestPath(tb testing.TB) string {
	tb.Helper()
	return filepath.Join(tb.TempDir(), "test.db")
}

func newHookedOptions(path string, hooks base.FileHooks) Options {
	return Options{Path: path, Environment: base.Environment{FileHooks: hooks}}
}

func copyFile(tb testing.TB, source, destination string) {
	tb.Helper()
	content, err := os.ReadFile(source)
	require.NoError(tb, err)
	require.NoError(tb, os.WriteFile(destination, content, base.FileMode))
}

// openTestDB opens a database with testSchema, at a new path unless options has one.
func openTestDB(tb testing.TB, options Options) *DB {
	tb.Helper()
	if options.Path == "" {
		options.Path = newTestPath(tb)
	}
	db, err := Open(options)
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, db.Close()) })
	commitStatement(tb, db, testSchema)
	return db
}

func commitStatement(tb testing.TB, db *DB, query string, args ...any) {
	tb.Helper()
	require.NoError(tb, db.Exec(query, args...))
	require.NoError(tb, db.Commit())
	require.NoError(tb, db.Maintain())
}

// runStatement runs query as an application function.
func runStatement(db *DB, query string, args ...any) error {
	return db.RunFunction(func(tx *Tx) error { return execStatement(tx, query, args...) })
}

func execStatement(tx *Tx, query string, args ...any) error {
	_, err := tx.ExecContext(context.Background(), query, args...)
	return err
}

func queryIntegers(tb testing.TB, querier Querier, query string) (values []int64) {
	tb.Helper()
	require.NoError(tb, querier.Query(query, func(row Row) error {
		values = append(values, row.Int(0))
		return nil
	}))
	return values
}

func countItems(tb testing.TB, tx *Tx) (rowCount int) {
	tb.Helper()
	require.NoError(tb, tx.QueryRowContext(tb.Context(), "SELECT count(*) FROM items").Scan(&rowCount))
	return rowCount
}

func requireCode(tb testing.TB, expected base.Code, err error) {
	tb.Helper()
	require.Equal(tb, expected, base.GetCode(err), "error: %v", err)
}

func requireIntegrity(tb testing.TB, db *DB) {
	tb.Helper()
	report, err := queryValue[string](db.writer, "PRAGMA integrity_check")
	require.NoError(tb, err)
	require.Equal(tb, "ok", report)
}
