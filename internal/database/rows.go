package database

import (
	"context"
	"database/sql/driver"
	"io"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// rows is a running query of an application. It implements driver.Rows.
type rows struct {
	ctx    context.Context
	tx     *Tx
	script *script
	// statement is nil once the rows are closed.
	statement *sqlite.Statement

	columnNames, declaredTypes []string
	// hasRow is the outcome of the latest step, and isConsumed says that Next has returned that row.
	hasRow, isConsumed bool
}

// openRows runs query to its first row, so that a write takes effect even if no row is read.
// It overwrites args.
func openRows(ctx context.Context, tx *Tx, scripts *scriptCache, query string, args []any, runControl controlFunc) (driver.Rows, error) {
	args, err := convertArguments(args[:0], args)
	if err != nil {
		return nil, err
	}
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	if err := tx.beginStatementLocked(ctx); err != nil {
		return nil, err
	}
	if err := tx.applyTimeFormatLocked(args); err != nil {
		return nil, err
	}
	tx.kinds.recordQuery(query)
	opened := &rows{ctx: ctx, tx: tx, script: scripts.acquire(query, args)}
	if opened.statement, err = opened.script.start(ctx, args, runControl); err != nil {
		opened.script.release()
		return nil, tx.checkErrorLocked(err)
	}
	tx.openRows = append(tx.openRows, opened)
	if err := opened.stepLocked(); err != nil {
		_ = opened.closeLocked() // The error of the step is the cause.
		return nil, err
	}
	// The first step compiles the statement again after a schema change, which can change the columns.
	opened.columnNames = opened.script.statements[len(opened.script.statements)-1].getColumnNames()
	opened.declaredTypes = make([]string, len(opened.columnNames))
	for index := range opened.declaredTypes {
		opened.declaredTypes[index] = strings.ToUpper(opened.statement.GetDeclaredType(index))
	}
	return opened, nil
}

func (r *rows) Columns() []string { return r.columnNames }

func (r *rows) ColumnTypeDatabaseTypeName(index int) string { return r.declaredTypes[index] }

func (r *rows) Next(values []driver.Value) error {
	r.tx.mutex.Lock()
	defer r.tx.mutex.Unlock()
	if err := r.tx.checkUsableLocked(r.ctx); err != nil {
		return err
	}
	if r.isConsumed {
		if err := r.stepLocked(); err != nil {
			return err
		}
	}
	if !r.hasRow {
		return io.EOF
	}
	r.isConsumed = true
	for index := range values {
		values[index] = r.statement.GetValue(index)
		if text, ok := values[index].(string); ok && isTimeType(r.declaredTypes[index]) {
			values[index] = parseTime(text)
		}
	}
	return nil
}

func (r *rows) stepLocked() (err error) {
	r.isConsumed = false
	r.hasRow, err = r.statement.StepContext(r.ctx)
	return r.tx.checkErrorLocked(err)
}

func (r *rows) Close() error {
	r.tx.mutex.Lock()
	defer r.tx.mutex.Unlock()
	return r.closeLocked()
}

func (r *rows) closeLocked() error {
	if r.statement == nil {
		return nil
	}
	err := r.statement.Reset()
	r.statement = nil
	r.script.release()
	r.tx.openRows = slices.DeleteFunc(r.tx.openRows, func(open *rows) bool { return open == r })
	return r.tx.checkErrorLocked(err)
}
