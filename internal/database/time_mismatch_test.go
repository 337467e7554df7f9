package database

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const timeMismatchAdvice = "call Kernel.ConvertTimes, or write datetime(?)"

// createOrders returns an unconverted database in which created_at has SQLite's text, and due_at that of an argument.
func createOrders(tb testing.TB) *DB {
	tb.Helper()
	db := openTestDB(tb, Options{})
	require.NoError(tb, runStatement(db, `CREATE TABLE orders (id INTEGER PRIMARY KEY, created_at DATETIME UNIQUE, due_at DATETIME, note);
		CREATE INDEX by_due_time ON orders (due_at); CREATE TABLE events (order_id, change_count, at DATETIME);
		INSERT INTO orders VALUES (1, datetime(?1), ?1, ''), (2, datetime(?1, '+1 second'), ?1, '')`, testMidnight))
	return db
}

func TestSuffixedTimeSelectsTheRightRowsOrIsRefused(t *testing.T) {
	for name, removedRows := range map[string]string{"both texts": "0", "texts of SQLite": "at LIKE '%+00:00' AND length(at) <= 31"} {
		db, instants := createTimeTables(t)
		commitStatement(t, db, "DELETE FROM texts WHERE length(at) < 19 OR at LIKE '%.000' OR "+removedRows+
			"; DELETE FROM numbers WHERE id NOT IN (SELECT id FROM texts)")
		for _, condition := range slices.Concat(rangeConditions, otherTimeConditions) {
			for _, instant := range instants {
				selectIDs := func(table string, argument any) (ids string, _ error) {
					query := "SELECT coalesce(group_concat(id ORDER BY id), '') FROM " + table + " AS log WHERE " + condition
					err := db.RunFunction(func(tx *Tx) error {
						return tx.QueryRowContext(t.Context(), query, repeatArgument(query, argument)...).Scan(&ids)
					})
					return ids, err
				}
				expected, err := selectIDs("numbers", instant.UnixNano())
				require.NoError(t, err)
				if actual, err := selectIDs("texts", instant); err == nil || slices.Contains(rangeConditions, condition) {
					assert.Equal(t, expected, actual, "%s: %s with %v: %v", name, condition, instant, err)
				} else {
					require.ErrorContains(t, err, timeMismatchAdvice)
				}
			}
		}
	}
}

func TestComparisonOfSuffixedTimeWithTextOfSQLiteIsRefused(t *testing.T) {
	db := createOrders(t)
	const selectOrders = "SELECT group_concat(concat_ws('|', id, created_at, due_at, note)) FROM orders"
	expected := scanValue[string](t, db, selectOrders)
	for _, query := range []string{
		"SELECT * FROM orders WHERE due_at = ? AND created_at = ?",
		"SELECT id FROM orders WHERE (created_at, id) > (?, 0) ORDER BY created_at, id LIMIT 1",
		"SELECT ?, random() FROM (SELECT created_at AS renamed FROM orders) WHERE renamed = ?",
		"SELECT sum(created_at = ?), random() FROM orders",
		"SELECT id FROM orders WHERE due_at = ? AND created_at = ? AND due_at IN (?, ?, ?)",
		"SELECT id FROM orders WHERE datetime(due_at) = ?",
		"DELETE FROM orders WHERE created_at IN (?, ?, ?, ?, ?, ?, ?, ?, ?)",
		"DELETE FROM orders WHERE created_at <> ?",
		"UPDATE orders SET note = nullif(created_at, ?)",
		"UPDATE orders SET note = nullif(?, created_at)",
		"SELECT nullif(?, created_at) FROM orders",
		"SELECT id FROM orders WHERE due_at = ? AND created_at IN (?" + strings.Repeat(", ?", 40) + ") AND due_at = ?",
		"SELECT id FROM orders WHERE (due_at, created_at) IN ((?, ?)" + strings.Repeat(", (?, ?)", 40) + ")",
		"SELECT id FROM orders WHERE (due_at, created_at) IN (VALUES (?, ?)" + strings.Repeat(", (?, ?)", 40) + ")",
		"SELECT id FROM orders WHERE 0" + strings.Repeat(" OR due_at = ? AND created_at = ?", 20),
		"UPDATE orders SET due_at = ?, note = 'changed' WHERE created_at = ? RETURNING id",
		"UPDATE orders SET note = CASE created_at WHEN ? THEN 'first' ELSE 'later' END",
		"INSERT INTO orders (created_at) VALUES (?)",
		"INSERT INTO orders (created_at) VALUES (?) ON CONFLICT DO NOTHING",
	} {
		require.NoError(t, db.RunFunction(func(tx *Tx) error {
			assert.ErrorContains(t, execStatement(tx, query, repeatArgument(query, testMidnight)...), timeMismatchAdvice, query)
			return nil
		}))
		assert.Equal(t, expected, scanValue[string](t, db, selectOrders), query)
	}
}

func TestSuffixedTimeThatMeetsNoTextOfSQLiteIsAccepted(t *testing.T) {
	db := createOrders(t)
	for query, expected := range map[string]string{
		"SELECT count(created_at) FROM orders WHERE due_at = ?":                     "2",
		"SELECT id FROM orders WHERE created_at = datetime(?)":                      "1",
		"SELECT id FROM orders WHERE created_at = replace(?, '+00:00', '')":         "1",
		"SELECT json_object('at', ?) ->> 'at' || length(?)":                         suffixedMidnight + "25",
		"SELECT id > 0 FROM orders WHERE due_at = ? OR 1 ORDER BY random() LIMIT 1": "1",
		"INSERT INTO events (at) VALUES (?); DELETE FROM events; SELECT changes()":  "1",
	} {
		for range 20 {
			assert.Equal(t, expected, scanValue[string](t, db, query, repeatArgument(query, testMidnight)...), query)
		}
	}
}

func TestTimeParametersOfOneListColumnShareTheirTrials(t *testing.T) {
	for text, expectedGroupCount := range map[string]int{
		"INSERT INTO events VALUES (?, 1, ?)" + strings.Repeat(", (?, abs(-1), ?)", 9): 2,
		"SELECT 1 WHERE a = ? AND b IN (?" + strings.Repeat(", ?", 17) + ") AND c = ?": 3,
		"SELECT 1 WHERE (a, b) IN ((?, ?)" + strings.Repeat(", (?, ?)", 9) + ")":       2,
		"SELECT 1 WHERE a IN (?1" + strings.Repeat(", ?", 19) + ") AND b = ?1":         2,
		"SELECT 1 WHERE 0" + strings.Repeat(" OR a = ?", 20):                           20,
	} {
		candidates := make([]timeParameter, 20)
		for index := range candidates {
			candidates[index].index = index
		}
		assert.Len(t, statement{text: text}.groupTimeParameters(candidates), expectedGroupCount, text)
	}
}

func TestRandomDefaultCausesNoRefusalOfSuffixedTime(t *testing.T) {
	db := createOrders(t)
	require.NoError(t, runStatement(db, "CREATE TABLE samples (at DATETIME, bucket DEFAULT (random() & 1))"))
	require.NoError(t, db.RunFunction(func(tx *Tx) (err error) {
		for count := 0; count < 100 && err == nil; count++ {
			err = execStatement(tx, "INSERT INTO samples (at) VALUES (?) RETURNING bucket", testMidnight)
		}
		return err
	}))
}

func TestTrialLeavesTheStateOfTheConnectionUnchanged(t *testing.T) {
	db := createOrders(t)
	require.NoError(t, db.RunMigration(func(tx *Tx) error {
		require.NoError(t, execStatement(tx, "ALTER TABLE orders ADD COLUMN weight"))
		rows, err := tx.QueryContext(t.Context(), "SELECT 1 FROM orders WHERE id <= 2")
		require.NoError(t, err)
		defer rows.Close()
		for rows.Next() {
			require.NoError(t, execStatement(tx, `INSERT INTO orders (note) VALUES (''), (''), ('');
				INSERT INTO events VALUES (last_insert_rowid(), changes(), ?)`, testMidnight))
		}
		return rows.Err()
	}))
	assert.Equal(t, "5|3,8|3", scanValue[string](t, db, "SELECT group_concat(order_id || '|' || change_count) FROM events"))

	require.Error(t, db.RunMigration(func(tx *Tx) error {
		require.NoError(t, execStatement(tx, "CREATE TABLE dropped (at); INSERT INTO dropped VALUES (?)", testMidnight))
		return assert.AnError
	}))
	require.NoError(t, runStatement(db, "CREATE TABLE dropped AS SELECT ? AS at", testMidnight), "the rollback must undo the change of the schema")
	assert.Equal(t, suffixedMidnight, scanValue[string](t, db, "SELECT group_concat(at) FROM dropped"))
}

func TestWriteWithSuffixedTimeIsRefusedBesideAnOpenWrite(t *testing.T) {
	db := createOrders(t)
	require.NoError(t, db.RunFunction(func(tx *Tx) error {
		rows, err := tx.QueryContext(t.Context(), "UPDATE orders SET note = 'seen' RETURNING id")
		require.NoError(t, err)
		defer rows.Close()
		require.ErrorContains(t, execStatement(tx, "DELETE FROM orders WHERE created_at = ?", testMidnight), "close those rows first")
		require.NoError(t, execStatement(tx, "INSERT INTO events (at) VALUES (?)", testMidnight.Add(time.Microsecond)))
		return rows.Err()
	}))
}

func BenchmarkSuffixedTimeArgument(b *testing.B) {
	for name, query := range map[string]string{"select": "SELECT id FROM orders WHERE due_at = ?", "insert": "INSERT INTO events (at) VALUES (?)"} {
		for precision, instant := range map[string]time.Time{"second": testMidnight.Add(time.Hour), "nanosecond": testMidnight.Add(1)} {
			b.Run(name+"/"+precision, func(b *testing.B) {
				require.NoError(b, createOrders(b).RunFunction(func(tx *Tx) (err error) {
					for b.Loop() && err == nil {
						err = execStatement(tx, query, instant)
					}
					return err
				}))
			})
		}
	}
}
