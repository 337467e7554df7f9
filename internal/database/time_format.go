package database

import (
	"database/sql"
	"slices"
	"time"
)

// A time argument has the text that SQLite's own date functions return. Earlier releases appended "+00:00", so that it equalled none of
// those. SQLite compares bytes, so all rows of a database must have one text, and its schema says which: the suffix stays until
// plainTimesTable exists (journal/sql-times.md).

const plainTimesTable = kernelPrefix + "plain_times"

// suffixedTime replaces a time.Time argument in a database without plainTimesTable.
type suffixedTime time.Time

// applyTimeFormatLocked replaces the times of args, which convertArguments has returned, if the database stores them with a suffix.
func (tx *Tx) applyTimeFormatLocked(args []any) error {
	if tx.conn.hasPlainTimes || !slices.ContainsFunc(args, isTimeArgument) {
		return nil
	}
	if hasPlainTimes, err := tx.hasPlainTimesLocked(); hasPlainTimes || err != nil {
		return err
	}
	for index, argument := range args {
		if named, isNamed := argument.(sql.NamedArg); isNamed && isTimeArgument(named) {
			args[index] = sql.Named(named.Name, suffixedTime(named.Value.(time.Time)))
		} else if instant, isTime := argument.(time.Time); isTime {
			args[index] = suffixedTime(instant)
		}
	}
	return nil
}

// hasPlainTimesLocked reads the schema at most once per function, and no more once the connection has seen the committed table.
func (tx *Tx) hasPlainTimesLocked() (bool, error) {
	if tx.conn.hasPlainTimes || tx.hasSuffixedTimes {
		return tx.conn.hasPlainTimes, nil
	}
	tableCount, err := queryValue[int64](tx.conn, `SELECT count(*) FROM sqlite_schema WHERE name = '`+plainTimesTable+`'`)
	if err != nil {
		return false, tx.checkErrorLocked(err)
	}
	tx.hasSuffixedTimes, tx.conn.hasPlainTimes = tableCount == 0, tableCount > 0 && !tx.conn.mayRollBackPlainTimes
	return tableCount > 0, nil
}

func (tx *Tx) enablePlainTimesLocked() error {
	tx.hasSuffixedTimes, tx.conn.mayRollBackPlainTimes = false, true
	return tx.db.recordFailure(tx.conn.exec(`CREATE TABLE ` + plainTimesTable + ` (unused)`))
}
