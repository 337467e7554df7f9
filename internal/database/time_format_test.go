package database

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const plainMidnight, suffixedMidnight = "2030-01-02 00:00:00", "2030-01-02 00:00:00+00:00"

func convertTimes(db *DB, listed TimeColumns) error {
	return db.RunMigration(func(tx *Tx) error { return tx.ConvertTimes(context.Background(), listed) })
}

func getTimeText(t *testing.T, db *DB) string {
	t.Helper()
	return scanValue[string](t, db, "SELECT :time", sql.Named("time", testMidnight))
}

func TestPlainTimeComparesLikeANumber(t *testing.T) {
	db, instants := createTimeTables(t)
	require.NoError(t, convertTimes(db, TimeColumns{}))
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
	// What remains are the converted arguments, and the texts of CURRENT_TIMESTAMP and of 'subsec' with a fraction.
	commitStatement(t, db, "DELETE FROM texts WHERE length(at) < 19 OR at LIKE '%.000'; DELETE FROM numbers WHERE id NOT IN (SELECT id FROM texts)")
	require.Equal(t, 13, scanValue[int](t, db, "SELECT count(at) FROM texts"))
	compareRows(slices.Concat(rangeConditions, otherTimeConditions))
}

func TestConvertedTimeEqualsItsArgumentAndKeepsItsOrder(t *testing.T) {
	db := openTestDB(t, Options{})
	commitStatement(t, db, `CREATE TABLE "a ""log""" (id INTEGER PRIMARY KEY, "at" timestamp)`)
	offsets := []time.Duration{0, 1, 100_000, 1_000_000, 50_000_000, 500_000_000, 500_000_001, 500_100_000, 510_000_000, 999_999_999, time.Second}
	for index, offset := range offsets {
		require.NoError(t, runStatement(db, `INSERT INTO "a ""log""" VALUES (?, ?)`, index, testMidnight.Add(offset)))
	}
	require.NoError(t, convertTimes(db, TimeColumns{}))
	for index, offset := range offsets {
		instant := testMidnight.Add(offset).In(time.FixedZone("", 3600))
		assert.Equal(t, index, scanValue[int](t, db, `SELECT id FROM "a ""log""" WHERE at = ?`, instant))
		assert.Equal(t, index, scanValue[int](t, db, `SELECT count(*) FROM "a ""log""" WHERE at < (SELECT ?)`, instant))
		assert.Equal(t, instant.UTC(), scanValue[time.Time](t, db, `SELECT at FROM "a ""log""" WHERE id = ?`, index))
	}
}

func TestConvertTimesChangesOnlyTimes(t *testing.T) {
	db := openTestDB(t, Options{})
	require.NoError(t, runStatement(db, `
		CREATE TABLE slots (start DATETIME PRIMARY KEY, until TEXT CHECK (until = start), note TEXT, details, raw DATETIME) WITHOUT ROWID;
		CREATE TABLE bookings (slot DATETIME REFERENCES slots ON UPDATE SET NULL, day AS (date(slot)));
		CREATE TABLE odd (value DATETIME);
		CREATE INDEX by_note ON slots (note) WHERE note > '+00:00';
		CREATE TRIGGER audit AFTER UPDATE ON slots BEGIN DELETE FROM odd; END;
		INSERT INTO slots VALUES (?1, ?1, ?2, json_object('at', ?1), ?2); INSERT INTO bookings VALUES (?1);
		INSERT INTO odd VALUES ('2030-01-02 00:00:00+01:00'), (?2 || '!'), ('2030-01-02 00:00:00.1x1+00:00'), (CAST(?2 AS BLOB)), (7), (NULL)`,
		testMidnight, suffixedMidnight))
	describeRows := func(query string) string { return scanValue[string](t, db, query) }
	const selectSlots = "SELECT concat_ws('|', start, until, note, details ->> 'at', raw, slot) FROM slots, bookings"
	const selectOdd = "SELECT group_concat(quote(value)) FROM odd"
	slots, odd := describeRows(selectSlots), describeRows(selectOdd)

	keep := []string{"slots.note", "SLOTS.details", "slots.raw", "by_note"}
	for expected, listed := range map[string]TimeColumns{
		`["by_note" "slots.until" "slots.note" "slots.details"]`: {},
		`TimeColumns.Keep has "slots.rav"`:                       {Convert: []string{"slots.until"}, Keep: append(keep, "slots.rav")},
		`TimeColumns.Convert has "slots.raw"`:                    {Convert: []string{"slots.until", "slots.raw"}, Keep: keep},
		`table "slots": CHECK constraint failed`:                 {Keep: append(keep, "slots.until")},
		`FOREIGN KEY constraint failed`:                          {Convert: []string{"slots.until"}, Keep: append(keep, "bookings.slot")},
	} {
		require.ErrorContains(t, convertTimes(db, listed), expected)
		require.Equal(t, []string{slots, suffixedMidnight}, []string{describeRows(selectSlots), getTimeText(t, db)})
	}

	require.NoError(t, convertTimes(db, TimeColumns{Convert: []string{"slots.until"}, Keep: keep}))
	assert.Equal(t, fmt.Sprintf("%[1]s|%[1]s|%[2]s|%[2]s|%[2]s|%[1]s", plainMidnight, suffixedMidnight), describeRows(selectSlots))
	assert.Equal(t, odd, describeRows(selectOdd))
	assert.Equal(t, plainMidnight, getTimeText(t, db))
	require.NoError(t, convertTimes(db, TimeColumns{}), "a repetition does nothing")
	assert.Contains(t, describeRows(selectSlots), suffixedMidnight+"|"+plainMidnight)
	assert.Zero(t, scanValue[int](t, db, "UPDATE slots SET note = ''; SELECT count(*) FROM odd"), "triggers must fire again")
}

func TestConvertTimesDeletesNoRowWithTheOtherTextOfItsTime(t *testing.T) {
	db := openTestDB(t, Options{})
	require.NoError(t, runStatement(db, "CREATE TABLE slots (at DATETIME UNIQUE ON CONFLICT REPLACE)"))
	require.NoError(t, runStatement(db, "INSERT INTO slots VALUES (?), (?)", suffixedMidnight, plainMidnight))
	require.ErrorContains(t, convertTimes(db, TimeColumns{}), "UNIQUE constraint failed: slots.at")
	assert.Equal(t, 2, scanValue[int](t, db, "SELECT count(*) FROM slots"))
}

func TestTimeTextFollowsRollbacksAndSnapshots(t *testing.T) {
	db := openTestDB(t, Options{})
	getViewText := func() (text string) {
		require.NoError(t, db.View(t.Context(), func(tx *Tx) error { return tx.QueryRowContext(t.Context(), "SELECT ?", testMidnight).Scan(&text) }))
		return text
	}
	require.NoError(t, convertTimes(db, TimeColumns{}))
	assert.Equal(t, []string{plainMidnight, suffixedMidnight}, []string{getTimeText(t, db), getViewText()})
	require.NoError(t, db.Rollback())
	assert.Equal(t, suffixedMidnight, getTimeText(t, db))
	require.NoError(t, errors.Join(convertTimes(db, TimeColumns{}), db.Commit()))
	assert.Equal(t, []string{plainMidnight, plainMidnight}, []string{getTimeText(t, db), getViewText()})
}

func TestAdoptPlainTimesNeedsProofThatNoTextHasTheSuffix(t *testing.T) {
	for _, test := range []struct{ statement, expectedText string }{
		{"CREATE TABLE log (at DATETIME); INSERT INTO log VALUES (datetime(?))", plainMidnight},
		{"CREATE TABLE log (at DATETIME); INSERT INTO log VALUES (?)", suffixedMidnight},
		{"CREATE TABLE log (key); INSERT INTO log VALUES ('slot:' || ? || '/1')", suffixedMidnight},
		{"CREATE VIRTUAL TABLE log USING fts5 (at); INSERT INTO log VALUES (?)", suffixedMidnight},
		{"CREATE TABLE log (at DEFAULT (datetime() || '+00:00')); SELECT ?", suffixedMidnight},
		{fmt.Sprintf("CREATE TABLE log AS SELECT zeroblob(%d); SELECT ?", maxSearchedBytes), suffixedMidnight},
	} {
		db := openTestDB(t, Options{})
		require.NoError(t, runStatement(db, test.statement, testMidnight))
		require.NoError(t, db.AdoptPlainTimes())
		assert.Equal(t, test.expectedText, getTimeText(t, db), test.statement)
		assert.Zero(t, scanValue[int](t, db, "SELECT count(*) FROM log WHERE false"), "the earlier writes must remain")
	}
}
