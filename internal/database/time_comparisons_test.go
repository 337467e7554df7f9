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

	"github.com/gulmarfreight/callkernel/internal/base"
)

var testMidnight = time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC)

// rangeConditions are right for every stored text. Each parameter takes the same time.
var rangeConditions = []string{
	"at < ?", "at <= ?", "at > ?", "at >= ?", "? < at", "? <= at", "? > at", "? >= at", "at BETWEEN ? AND ?", "at >= (?)",
	"at >= coalesce(?, '')", "at <= ifnull(NULL, ?)", "at NOT BETWEEN ? AND ?", "? = ?", "? <= ?", "? < ?", "NOT (at > ?1)", "?1 < at", "at < ?1",
	"at BETWEEN?AND?", "at >= CASE WHEN 0 THEN 1 ELSE ? END", "at BETWEEN ?2 AND ?2", "at >= ?2 AND (at > ?2 OR id > 3)",
	"at <= ?2 AND (at < ?2 OR id < 3)", "at >= ? AND id <> ?",
}

// otherTimeConditions are right for the text that an argument stores.
var otherTimeConditions = []string{
	"at = ?", "? = at", "log.at == ?", `"log"."at"=?`, "at IS ?", "(at = ?) AND id > 0", "at IN (?)", "at IN (?, '2', ?)",
	"at >= ? AND until = ?", "? BETWEEN at AND until", "? BETWEEN at AND coalesce(until, 'x')",
	"(at, id) > (?, 3)", "(at, id) <= (?, 7)", "(?, 3) < (at, id)", "(at, id) = (?, 2)", "(at, until, id) > (?, ?, 3)",
	"(id > 0) AND (?, 3) >= (log.at, id)", "at > ?2 OR at = ?2 AND id > 3", "?2 > at OR (at = ?2 AND id < 3)",
	"at <> ?", "at != ?", "? != at", "at IS NOT ?", "at IS DISTINCT FROM ?", "NOT at = ?", "NOT (at IS ?)", "NOT (at = ?)", "at NOT IN (?, ?)",
	"? IN (at, until)", "? NOT BETWEEN at AND until", "at = coalesce(?, at)", "coalesce(at, until) = ?",
	"CASE at WHEN ? THEN 1 END", "CASE WHEN at = ? THEN 1 END", "? IS NULL OR at = ?", "(id, at) >= (id, ?)", "(id % 2, at) < (1, ?)",
	"NOT ((at, id) > (?, 3))", "(at, id) BETWEEN (?, 2) AND (?, 9)", "? IN (SELECT log.at)",
	"at > ? OR at = ? AND id > 3", "NOT (at IS ?1)",
	"? = CASE WHEN id > 0 THEN at END", "? BETWEEN at AND CASE WHEN id > 0 THEN until END", "1 AND?=at",
	"at<>?AND 1", "(at, id) IN ((?, 2), (?, 3))", "(at, id) IN (VALUES (?, 2), (?, 3))", "at = CASE WHEN id > 0 THEN ? END", "at IN ((?), (0))",
	"(SELECT (? BETWEEN at AND first_value(until) OVER ()))", "(at, id) = (?, 2) OR (at, id) = (?, 3)",
	"at < ? OR at = ?", `? > log.at OR "AT" = ?`, "at >= ? AND at <> ?",
}

// createTimeTables stores the same rows in texts, with every layout of each time, and in numbers.
func createTimeTables(t *testing.T) (db *DB, instants []time.Time) {
	t.Helper()
	db = openTestDB(t, Options{})
	commitStatement(t, db, `CREATE TABLE texts (id INTEGER PRIMARY KEY, at DATETIME, until DATETIME); CREATE INDEX by_time ON texts (at);
		CREATE TABLE numbers (id INTEGER PRIMARY KEY, at, until); INSERT INTO texts DEFAULT VALUES; INSERT INTO numbers DEFAULT VALUES`)
	for _, offset := range []time.Duration{0, -time.Second, 1, 500 * time.Millisecond, 501 * time.Millisecond, 10 * time.Second, time.Hour} {
		instant := testMidnight.Add(offset)
		instants = append(instants, instant)
		for _, layout := range []string{time.DateTime, timeLayouts[0], time.DateOnly, "2006-01-02 15:04", time.DateTime + ".000"} {
			if text := instant.Format(layout); parseTime(text) == instant {
				require.NoError(t, runStatement(db, "INSERT INTO texts VALUES (NULL, ?1, ?1); INSERT INTO numbers VALUES (NULL, ?2, ?2)",
					text, instant.UnixNano()))
			}
		}
	}
	return db, instants
}

func repeatArgument(query string, argument any) []any {
	return slices.Repeat([]any{argument}, strings.Count(query, "?"))
}

func TestTimeComparisonSelectsTheSameRowsAsANumber(t *testing.T) {
	db, instants := createTimeTables(t)
	compareRows := func(conditions []string) {
		for _, condition := range conditions {
			selectIDs := func(table string, argument any) string {
				query := "SELECT coalesce(group_concat(id ORDER BY id), '') FROM " + table + " AS log WHERE " + condition
				return scanValue[string](t, db, query, repeatArgument(query, argument)...)
			}
			for _, instant := range instants {
				assert.Equal(t, selectIDs("numbers", instant.UnixNano()), selectIDs("texts", instant), "%s with %v", condition, instant)
			}
		}
	}
	compareRows(rangeConditions)
	const deleteNumbers = "; DELETE FROM numbers WHERE id NOT IN (SELECT id FROM texts)"
	commitStatement(t, db, "DELETE FROM texts WHERE at NOT LIKE '%+00:00'"+deleteNumbers)
	compareRows(otherTimeConditions)
}

func TestTimeComparisonHasTheQueryPlanOfAString(t *testing.T) {
	db, _ := createTimeTables(t)
	commitStatement(t, db, "CREATE INDEX by_expression ON texts (coalesce(at, until))")
	for _, condition := range slices.Concat(rangeConditions, otherTimeConditions) {
		query := "EXPLAIN QUERY PLAN SELECT * FROM texts AS log WHERE " + condition
		getPlan := func(argument any) (detail string) {
			require.NoError(t, db.RunFunction(func(tx *Tx) error {
				return tx.QueryRowContext(t.Context(), query, repeatArgument(query, argument)...).Scan(new(int), new(int), new(int), &detail)
			}))
			return detail
		}
		assert.Equal(t, getPlan(testMidnight.Format(timeLayouts[0])), getPlan(testMidnight), condition)
	}
}

func TestResultColumnIsNamedByItsOriginalText(t *testing.T) {
	db, _ := createTimeTables(t)
	expected := []string{"sum(at > ?)", "sum(at BETWEEN :time AND :time)", "$1", "'?1' || ?2"}
	require.NoError(t, db.RunFunction(func(tx *Tx) error {
		rows, err := tx.QueryContext(t.Context(), "SELECT "+strings.Join(expected, ", ")+" FROM texts", testMidnight, sql.Named("time", testMidnight))
		require.NoError(t, err)
		defer rows.Close()
		actual, err := rows.Columns()
		assert.Equal(t, expected, actual)
		return errors.Join(err, rows.Err())
	}))
}

func TestIdentifierThatResemblesAParameterKeepsItsName(t *testing.T) {
	db := openTestDB(t, Options{})
	commitStatement(t, db, `CREATE TABLE answers ("paid?1")`)
	require.NoError(t, db.RunFunction(func(tx *Tx) error {
		rows, err := tx.QueryContext(t.Context(), `SELECT *, :id AS "ok?1", 0 AS "?1" FROM answers`, sql.Named("id", 1))
		require.NoError(t, err)
		defer rows.Close()
		actual, err := rows.Columns()
		assert.Equal(t, []string{"paid?1", "ok?1", "?1"}, actual)
		return errors.Join(err, rows.Err())
	}))
}

func TestReferenceToRenumberedColumnIsRefused(t *testing.T) {
	db := openTestDB(t, Options{})
	for _, query := range []string{
		`SELECT "?2" FROM (SELECT ?2, ?1)`,
		`WITH pair AS (SELECT ?2 + 1, ?1 + 1) SELECT [?1 + 1] FROM pair`,
		`SELECT ":b" FROM (SELECT :a, :b)`,
	} {
		requireCode(t, base.CodeInvalidArgument, runStatement(db, query, 10, 20))
	}
	commitStatement(t, db, `CREATE TABLE answers ("?2", "$"); INSERT INTO answers VALUES (20, 20)`)
	for _, query := range []string{
		`SELECT "?2" FROM (SELECT ?1, ?2)`,
		`SELECT "?2" FROM (SELECT ?2 AS "?2", ?1 AS other)`,
		`SELECT "$" FROM answers, (SELECT $2, $1)`,
		`SELECT "?2" FROM answers WHERE "?2" IN (?2, ?1)`,
	} {
		assert.Equal(t, 20, scanValue[int](t, db, query, 10, 20), query)
	}
}

func TestTimeEqualityOnAnotherTableLeavesRangeRight(t *testing.T) {
	db, _ := createTimeTables(t)
	const query = "SELECT count(DISTINCT log.id) FROM texts AS log JOIN texts AS other WHERE log.at >= ?1"
	expected := scanValue[int](t, db, query, testMidnight)
	assert.Equal(t, expected, scanValue[int](t, db, query+" AND other.at = ?1", testMidnight))
	assert.Equal(t, expected, scanValue[int](t, db, query+` AND ?1 = "other".at`, testMidnight))
}

func TestAssignmentOfATimeIsNoEquality(t *testing.T) {
	db, _ := createTimeTables(t)
	require.NoError(t, runStatement(db, "UPDATE texts SET at = ?1, until = ?1 WHERE at >= ?1 AND until >= ?1", testMidnight))
	assert.Equal(t, 1, scanValue[int](t, db, "SELECT count(DISTINCT at) FROM texts WHERE at >= '2030-01-02'"))
}

func TestTimeComparisonLeavesOtherValuesUnchanged(t *testing.T) {
	db, _ := createTimeTables(t)
	const expectedText = "2030-01-02 00:00:00+00:00"
	for _, statement := range []string{
		"UPDATE texts SET at = :time, until = :time WHERE id = 1",
		"UPDATE texts SET (at, until) = (:time, :time) WHERE id = 1",
		"SELECT 1 WHERE :time = 1; REPLACE INTO texts VALUES (1, :time, coalesce(:time, 0))",
		"INSERT INTO texts (id) VALUES (1) ON CONFLICT DO UPDATE SET at = (:time), until = max(:time, '')",
	} {
		require.NoError(t, runStatement(db, "REPLACE INTO texts (id) VALUES (1); "+statement, sql.Named("time", testMidnight)))
		assert.Equal(t, expectedText+expectedText, scanValue[string](t, db, "SELECT at || until FROM texts WHERE id = 1"), statement)
	}
	const query = "SELECT count(*) FROM texts WHERE at BETWEEN ?1 AND ?1"
	assert.Equal(t, 6, scanValue[int](t, db, query, testMidnight))
	assert.Equal(t, 2, scanValue[int](t, db, query, expectedText), "a string must not use the cached statement for a time")
}

func TestTruncatedTimeComparisonIsScannedWithoutAPanic(t *testing.T) {
	for _, condition := range slices.Concat(rangeConditions, otherTimeConditions) {
		for offset := range condition {
			for _, part := range []string{condition[offset:], "WHERE " + condition[:offset]} {
				assert.NotPanics(t, func() { chooseTimeTexts(part, repeatArgument(condition, testMidnight)) }, part)
			}
		}
	}
}

func TestTimeArgumentBeyondYear9999IsRefused(t *testing.T) {
	latest := time.Date(9999, 12, 31, 23, 59, 59, 0, time.FixedZone("", -3600))
	requireCode(t, base.CodeInvalidArgument, runStatement(openTestDB(t, Options{}), "SELECT ?", latest))
}
