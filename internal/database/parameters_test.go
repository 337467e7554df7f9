package database

import (
	"database/sql"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func scanValue[T any](t *testing.T, db *DB, query string, args ...any) (value T) {
	t.Helper()
	assert.NoError(t, db.RunFunction(func(tx *Tx) error { return tx.QueryRowContext(t.Context(), query, args...).Scan(&value) }), query)
	return value
}

func TestParametersAreNumberedAcrossStatements(t *testing.T) {
	db := openTestDB(t, Options{})
	for query, expected := range map[string]string{
		"SELECT ?, ?; SELECT ?1 || ?":                       "ac",
		"SELECT ?, ?; SELECT ? || ?1":                       "ca",
		"SELECT ?, ?; SELECT :x || ?1 || :x":                "cac",
		"SELECT ?2 || ?3 UNION SELECT ?3 ORDER BY ?2 || ?3": "bc",
		"SELECT $1::text || $2::text || $3::text":           "abc",
		"SELECT ?2 || ?":                                    "bc",
		"SELECT \ufeff$3 || ?1":                             "ca",
		"SELECT ?; SELECT ?3 || ?1 LIMIT?2>0":               "ca",
		"SELECT '?1 '' :x' || /* ? */ ?3 AS a$b -- ?\n FROM (SELECT 1 [?], 2 \"@y\", 3 `$1`, 4 é$2)": "?1 ' :xc",
	} {
		assert.Equal(t, expected, scanValue[string](t, db, query, "a", "b", "c"), query)
	}
}

func TestRepeatedParameterCountsOnceAgainstLimit(t *testing.T) {
	const maxVariableCount = 32766 // SQLITE_MAX_VARIABLE_NUMBER
	query := "SELECT sum(column1) FROM (VALUES (?1)" + strings.Repeat(", (?1)", maxVariableCount) + ")"
	assert.Equal(t, maxVariableCount+1, scanValue[int](t, openTestDB(t, Options{}), query, 1))
}

func TestTimeArgumentComparesWithEveryStoredLayout(t *testing.T) {
	midnight := time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC)
	db := openTestDB(t, Options{})
	commitStatement(t, db, "CREATE TABLE log (at DATETIME); INSERT INTO log VALUES ('2030-01-02'), ('2030-01-02 00:00:00')")
	require.NoError(t, runStatement(db, "INSERT INTO log VALUES (?)", midnight))
	require.Equal(t, "2030-01-02 00:00:00+00:00", scanValue[string](t, db, "SELECT at || '' FROM log WHERE rowid = 3"))
	for rowID := 1; rowID <= 3; rowID++ {
		scanned := scanValue[time.Time](t, db, "SELECT at FROM log WHERE rowid = ?", rowID)
		require.Equal(t, midnight, scanned)
		assert.Equal(t, 3, scanValue[int](t, db, "SELECT rowid FROM log WHERE rowid = 3 AND at = ?", scanned), "it must equal a stored argument")
		require.ErrorContains(t, runStatement(db, "SELECT rowid FROM log WHERE at = ?", scanned), timeMismatchAdvice, "it would miss row 2")
		for condition, expected := range map[string]int{
			"at >= ?": 3, "at <= ?": 3, "at < ?": 0, "at > ?": 0, "? <= at": 3, "? >= at": 3, "? > at": 0, "? < at": 0, "at BETWEEN ?1 AND ?1": 3,
		} {
			assert.Equal(t, expected, scanValue[int](t, db, "SELECT count(*) FROM log WHERE "+condition, scanned), "row %d: %s", rowID, condition)
		}
		assert.Equal(t, 3, scanValue[int](t, db, "SELECT count(*) FROM log WHERE at < ?1 AND at <> ?1", scanned.Add(1)))
	}
	assert.Equal(t, 3, scanValue[int](t, db, "UPDATE log SET at = ?1 WHERE at >= ?1; SELECT changes()", midnight))
}

func TestReadOnlyTransactionDeniesWrites(t *testing.T) {
	db := openTestDB(t, Options{})
	require.NoError(t, db.RunFunction(func(tx *Tx) error {
		pool := tx.OpenPool(markNothing)
		prepared, err := pool.PrepareContext(t.Context(), insertItem)
		require.NoError(t, err)
		defer prepared.Close()
		nested, err := pool.BeginTx(t.Context(), &sql.TxOptions{ReadOnly: true})
		require.NoError(t, err)
		_, err = nested.ExecContext(t.Context(), insertItem, 1)
		requireCode(t, base.CodeStatementDenied, err)
		_, err = nested.StmtContext(t.Context(), prepared).ExecContext(t.Context(), 2)
		requireCode(t, base.CodeStatementDenied, err)
		requireCode(t, base.CodeStatementDenied, nested.QueryRowContext(t.Context(), insertItem+" RETURNING id", 3).Scan(new(int)))
		require.NoError(t, nested.QueryRowContext(t.Context(), "SELECT count(*) FROM items").Scan(new(int)))
		require.NoError(t, nested.Commit())
		_, err = prepared.ExecContext(t.Context(), 4)
		return err
	}))
	require.Equal(t, []int64{4}, queryIntegers(t, db, selectItems))
}

func TestRollbackOfReadOnlyTransactionKeepsTheWritesOfItsFunction(t *testing.T) {
	db := openTestDB(t, Options{})
	require.NoError(t, db.RunFunction(func(tx *Tx) error {
		pool := tx.OpenPool(func() (func(), func() bool) {
			return func() { t.Error("the function's calls were discarded") }, func() bool { return false }
		})
		nested, err := pool.BeginTx(t.Context(), &sql.TxOptions{ReadOnly: true})
		require.NoError(t, err)
		_, err = tx.ExecContext(t.Context(), insertItem, 1)
		require.NoError(t, err)
		_, err = nested.ExecContext(t.Context(), "SELECT * FROM pragma_optimize(0x10002)")
		assert.Error(t, err, "it can write statistics")
		return nested.Rollback()
	}))
	require.Equal(t, []int64{1}, queryIntegers(t, db, selectItems))
}

func TestExplainBeginsNoTransaction(t *testing.T) {
	require.NoError(t, openTestDB(t, Options{}).RunFunction(func(tx *Tx) error {
		_, err := tx.OpenPool(markNothing).ExecContext(t.Context(), "; /* plan */ explain BEGIN")
		return err
	}))
}
