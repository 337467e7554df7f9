package database

import (
	"context"
	"errors"
	"sync"

	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// ErrStopScan is returned by a scan function to end its query early and without an error.
var ErrStopScan = errors.New("stop the scan")

// Querier runs the kernel's reads.
type Querier interface {
	// Query calls scan for each row, until scan fails. scan may run further statements. Each of args
	// is an int64, string, []byte or nil.
	Query(query string, scan func(Row) error, args ...any) error
}

// Row is the current row of a query, valid only during the scan function. NULL reads as the zero value.
type Row struct {
	statement *sqlite.Statement
	// mutex is nil unless other goroutines may use the connection.
	mutex *sync.Mutex
}

// Int returns the column at index as an integer.
func (r Row) Int(index int) int64 { return readColumn(r, index, (*sqlite.Statement).GetInt) }

// Bytes returns a copy of the column at index, or nil if it is empty.
func (r Row) Bytes(index int) []byte { return append([]byte(nil), r.BorrowBytes(index)...) }

// BorrowBytes returns the column at index. The slice is valid only as long as the row.
func (r Row) BorrowBytes(index int) []byte {
	return readColumn(r, index, (*sqlite.Statement).BorrowBytes)
}

// Text returns the column at index as text.
func (r Row) Text(index int) string { return readColumn(r, index, (*sqlite.Statement).GetText) }

func readColumn[T any](row Row, index int, read func(*sqlite.Statement, int) T) T {
	if row.mutex != nil {
		row.mutex.Lock()
		defer row.mutex.Unlock()
	}
	return read(row.statement, index)
}

// Query implements Querier on the writer, so it sees uncommitted changes. It begins no transaction.
func (db *DB) Query(query string, scan func(Row) error, args ...any) error {
	defer db.replica.beginOperation().endOperation()
	if db.function != nil {
		return db.function.Query(query, scan, args...)
	}
	if db.err != nil {
		return db.err
	}
	return db.recordFailure(db.writer.kernelScripts.query(context.Background(), query, scan, args))
}

// Query implements Querier in the function's transaction or snapshot. It is not guarded, so it must
// not be exposed to applications.
func (tx *Tx) Query(query string, scan func(Row) error, args ...any) error {
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	if err := tx.checkUsableLocked(tx.ctx); err != nil {
		return err
	}
	tx.kernelQueries.Add(1)
	defer tx.kernelQueries.Done()
	err := tx.conn.kernelScripts.query(tx.ctx, query, func(row Row) error {
		tx.mutex.Unlock()
		defer tx.mutex.Lock()
		return scan(Row{statement: row.statement, mutex: &tx.mutex})
	}, args)
	switch {
	case tx.db != nil:
		return tx.db.recordFailure(err)
	case sqlite.GetClass(err) != sqlite.ClassOther:
		return classifyError(err)
	default:
		return err
	}
}
