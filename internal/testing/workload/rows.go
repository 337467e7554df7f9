package workload

import (
	"context"
	"database/sql"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
)

// All rows share one table, so their ids are dense and give their commit order. It has no unique
// constraint that could hide a duplicate.
const (
	createTableStatement = "CREATE TABLE IF NOT EXISTS workload_rows (id INTEGER PRIMARY KEY, event BLOB NOT NULL)"
	insertRowStatement   = "INSERT INTO workload_rows (event) VALUES (?)"
	abortStatement       = "INSERT OR ROLLBACK INTO workload_rows (event) VALUES (NULL)"
	// rowQuery selects each row after an id as the argument of checker.DecodeEvent, in commit order.
	rowQuery = "SELECT event FROM workload_rows WHERE id > ? ORDER BY id"

	typicalRowBytes = 128
)

// Querier is a *sql.DB or a *callkernel.Tx.
type Querier interface {
	QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error)
	QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row
}

func (a *App) insertRow(ctx context.Context, tx *callkernel.Tx, kind checker.Kind, event checker.Event) error {
	a.stampEvent(kind, &event)
	_, err := tx.ExecContext(ctx, insertRowStatement, checker.AppendEvent(make([]byte, 0, typicalRowBytes), &event))
	return err
}

// AddColumn is a schema migration: it adds a column called name to the application's table.
func AddColumn(ctx context.Context, tx *callkernel.Tx, name string) error {
	_, err := tx.ExecContext(ctx, createTableStatement)
	if err == nil {
		_, err = tx.ExecContext(ctx, "ALTER TABLE workload_rows ADD COLUMN "+name+" INTEGER")
	}
	return err
}

// CountRows returns the number of the application's rows, which is 0 if it has no table yet.
func CountRows(ctx context.Context, database Querier) (rowCount int64, err error) {
	var hasTable bool
	err = database.QueryRowContext(ctx, "SELECT count(*) FROM sqlite_schema WHERE name = 'workload_rows'").Scan(&hasTable)
	if hasTable {
		err = database.QueryRowContext(ctx, "SELECT coalesce(max(id), 0) FROM workload_rows").Scan(&rowCount)
	}
	return rowCount, err
}

// ReadRows passes the application's rows to recorder, in commit order.
func ReadRows(ctx context.Context, database Querier, recorder checker.Recorder) error {
	return readRowsAfter(ctx, database, 0, 0, recorder)
}

// ReadLostRows passes recorder the rows that database loses when it is replaced by a copy with
// keptRowCount rows.
func ReadLostRows(ctx context.Context, database Querier, keptRowCount int64, recorder checker.Recorder) error {
	return readRowsAfter(ctx, database, keptRowCount, checker.FlagLost, recorder)
}

func readRowsAfter(ctx context.Context, database Querier, skippedCount int64, flags checker.Flags, recorder checker.Recorder) error {
	if rowCount, err := CountRows(ctx, database); rowCount <= skippedCount {
		return err
	}
	rows, err := database.QueryContext(ctx, rowQuery, skippedCount)
	if err != nil {
		return err
	}
	defer rows.Close()
	var event checker.Event
	var data sql.RawBytes
	for rows.Next() {
		if err := rows.Scan(&data); err != nil {
			return err
		}
		if err := checker.DecodeEvent(data, &event); err != nil {
			return err
		}
		event.Flags |= flags
		recorder.Record(event)
	}
	return rows.Err()
}
