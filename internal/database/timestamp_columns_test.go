package database

import (
	"database/sql"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// timestampConditions are right for both texts of a column whose default is CURRENT_TIMESTAMP.
var timestampConditions = []string{
	"at = ?", "? = at", "log.at == ?", `"log"."at"=?`, "at IS ?", "NOT (at IS ?)", "? IS at", "(at = ?) AND id > 0", "NOT at = ?", "1 AND?=at",
	"at <> ?", "? != log.at", "at<>?AND 1", "at IN (?)", "at IN (?, '2', ?)", "at NOT IN (?, ?)", "CASE WHEN at = ? THEN 1 END",
	"? IS NULL OR at = ?", "at >= ? AND until = ?", "at >= ? AND at <> ?", "at <= ? AND at <> ?", "at = -- text\n ? /* text */",
	"(at, id) > (?, 3)", "(at, id) <= (?, 7)", "(log.at, id) >= (?, 3)", "(at, id) < (?, 3)", "NOT ((at, id) > (?, 3))",
	"at > ? OR at = ? AND id > 3", "at < ? OR at = ? AND id < 3", "at > ?2 OR at = ?2 AND id > 3", "?2 > at OR (at = ?2 AND id < 3)",
	"NOT (at > ? OR at IS ?)", "NOT (at IS ?) OR at > ?", "(at, id) > (?, 3) AND at <> ?", "EXISTS (SELECT 1 WHERE log.at = ?)",
}

// createTimestampTables is createTimeTables with defaults in texts, which keeps only the texts of arguments and of CURRENT_TIMESTAMP.
func createTimestampTables(t *testing.T) (db *DB, instants []time.Time) {
	t.Helper()
	db, instants = createTimeTables(t)
	commitStatement(t, db, `CREATE TEMP TABLE copied AS SELECT * FROM texts; DELETE FROM texts; DROP INDEX by_time;
		ALTER TABLE texts RENAME TO former; CREATE TABLE texts (id INTEGER PRIMARY KEY, At DATETIME DEFAULT current_timestamp,
		until DATETIME DEFAULT (datetime('now'))); CREATE INDEX by_time ON texts (at);
		INSERT INTO texts SELECT * FROM copied WHERE at ISNULL OR at LIKE '%+00:00' OR at = datetime(at);
		DELETE FROM numbers WHERE id NOT IN (SELECT id FROM texts)`)
	return db, instants
}

func TestTimestampComparisonSelectsTheSameRowsAsANumber(t *testing.T) {
	db, instants := createTimestampTables(t)
	assertSameRowsAsNumbers(t, db, instants, slices.Concat(rangeConditions, timestampConditions))
	commitStatement(t, db, "DELETE FROM texts WHERE at NOT LIKE '%+00:00'; DELETE FROM numbers WHERE id NOT IN (SELECT id FROM texts)")
	assertSameRowsAsNumbers(t, db, instants, slices.Concat(otherTimeConditions, timestampConditions))
}

func TestTimestampComparisonUsesItsIndex(t *testing.T) {
	db, _ := createTimestampTables(t)
	for condition, expected := range map[string]string{
		"at = ?": "(At=?)", "? = at": "(At=?)", "at IN (?, ?)": "(At=?)",
		"(at, id) > (?, 3) ORDER BY at, id":                         "(At>?)",
		"(at, id) < (?, 3) ORDER BY at DESC, id DESC":               "(At<?)",
		"at > ?2 OR at = ?2 AND id > 3 ORDER BY at, id":             "(At>?)",
		"at < ?2 OR (at = ?2 AND id < 3) ORDER BY at DESC, id DESC": "(At<?)",
	} {
		var details []string
		query := "EXPLAIN QUERY PLAN SELECT * FROM texts WHERE " + condition + " LIMIT 10"
		require.NoError(t, db.writer.kernelScripts.query(t.Context(), query, func(row Row) error {
			details = append(details, row.Text(3))
			return nil
		}, repeatArgument(query, testMidnight)))
		assert.Equal(t, []string{"SEARCH texts USING INDEX by_time " + expected}, details, condition)
	}
}

func TestTimestampComparisonKeepsArgumentsAndColumnNames(t *testing.T) {
	db, _ := createTimestampTables(t)
	expected := []string{"?", "sum(at = ?)", "sum((at, id) > (?, ?))", "sum(at IN (:time))", "? + 0"}
	require.NoError(t, db.RunFunction(func(tx *Tx) error {
		rows, err := tx.QueryContext(t.Context(), "SELECT "+strings.Join(expected, ", ")+" FROM texts WHERE at <= ?2",
			7, testMidnight, testMidnight, 2, sql.Named("time", testMidnight), 9)
		require.NoError(t, err)
		defer rows.Close()
		actual, err := rows.Columns()
		assert.Equal(t, expected, actual)
		var values [5]int
		require.True(t, rows.Next())
		require.NoError(t, rows.Scan(&values[0], &values[1], &values[2], &values[3], &values[4]))
		assert.Equal(t, [5]int{7, 2, 1, 2, 9}, values)
		return errors.Join(err, rows.Err())
	}))
}

func TestAssignmentToTimestampColumnStoresTheArgumentsText(t *testing.T) {
	db, _ := createTimestampTables(t)
	for _, statement := range []string{
		"UPDATE texts SET at = ?1, until = ?1 WHERE id = 1 OR at = ?1",
		"UPDATE texts SET (at, until) = (?1, ?1)",
		"INSERT INTO texts (id) VALUES (1) ON CONFLICT DO UPDATE SET at = ?1, until = ?1",
	} {
		require.NoError(t, runStatement(db, "REPLACE INTO texts (id) VALUES (1); "+statement, testMidnight))
		assert.Equal(t, strings.Repeat("2030-01-02 00:00:00+00:00", 2), scanValue[string](t, db, "SELECT at || until FROM texts WHERE id = 1"), statement)
	}
}

func TestTimestampComparisonFollowsSchemaAndArgument(t *testing.T) {
	db := openTestDB(t, Options{})
	const query = "SELECT count(*) FROM orders WHERE at = ?"
	commitStatement(t, db, "CREATE TABLE orders (at DATETIME); CREATE VIRTUAL TABLE notes USING fts5 (body)")
	require.Zero(t, scanValue[int](t, db, query, testMidnight))
	commitStatement(t, db, `ALTER TABLE orders RENAME TO former;
		CREATE TABLE orders (at DATETIME DEFAULT CURRENT_TIMESTAMP); INSERT INTO orders DEFAULT VALUES`)
	createdAt := scanValue[time.Time](t, db, "SELECT at FROM orders")
	require.Equal(t, 1, scanValue[int](t, db, query, createdAt))
	require.Zero(t, scanValue[int](t, db, query, createdAt.Add(time.Millisecond)))
	require.NoError(t, db.View(t.Context(), func(tx *Tx) error {
		var rowCount int
		err := tx.QueryRowContext(t.Context(), query, createdAt.In(time.FixedZone("", 3600))).Scan(&rowCount)
		assert.Equal(t, 1, rowCount)
		return err
	}))
}
