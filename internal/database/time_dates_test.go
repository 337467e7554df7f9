package database

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMidnightInRowValueOrBeforeBetweenMatchesItsStoredText(t *testing.T) {
	for _, layout := range []string{time.DateOnly, timeLayouts[0]} {
		db := openTestDB(t, Options{})
		commitStatement(t, db, `CREATE TABLE texts (id INTEGER PRIMARY KEY, at DATE, until DATE); CREATE TABLE numbers (id INTEGER PRIMARY KEY, at, until)`)
		for index := range 12 {
			at := testMidnight.AddDate(0, 0, index%3-1)
			until := at.AddDate(0, 0, index%2)
			require.NoError(t, runStatement(db, "INSERT INTO texts VALUES (NULL, ?1, ?2); INSERT INTO numbers VALUES (NULL, ?3, ?4)",
				at.Format(layout), until.Format(layout), at.Unix(), until.Unix()))
		}
		for _, condition := range []string{
			"(at, id) > (?, 3)", "(at, id) >= (?, 5)", "(at, id) < (?, 8)", "(at, id) <= (?, 7)", "(?, 3) < (at, id)", "(at, until, id) > (?, ?, 3)",
			"NOT ((at, id) > (?, 3))", "(at, id) BETWEEN (?, 3) AND (?, 9)", "(?, 5) BETWEEN (at, id) AND (until, 12)",
			"? BETWEEN at AND until", "? NOT BETWEEN at AND until", "id > 0 AND (?) BETWEEN at AND until",
		} {
			selectIDs := func(table string, argument any) string {
				query := "SELECT coalesce(group_concat(id ORDER BY id), '') FROM " + table + " WHERE " + condition
				return scanValue[string](t, db, query, repeatArgument(query, argument)...)
			}
			assert.Equal(t, selectIDs("numbers", testMidnight.Unix()), selectIDs("texts", testMidnight), "%s with the layout %s", condition, layout)
		}
	}
}

func TestRandomValueOrSchemaChangeIsNoStoredDate(t *testing.T) {
	db := openTestDB(t, Options{})
	commitStatement(t, db, `CREATE TABLE texts (at DATETIME)`)
	require.NoError(t, runStatement(db, "INSERT INTO texts VALUES (?)", testMidnight))
	const condition = " FROM texts WHERE ? BETWEEN at AND at"
	assert.True(t, strings.HasPrefix(scanValue[string](t, db, "SELECT count(*) || ' ' || random()"+condition, testMidnight), "1 "))
	for _, table := range []string{"first", "second"} {
		assert.Equal(t, "1", scanValue[string](t, db, "SELECT CAST(count(*) AS TEXT)"+condition, testMidnight))
		commitStatement(t, db, "CREATE TABLE "+table+" (id)")
	}
}
