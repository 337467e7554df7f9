package database

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
)

// adapter is a database/sql driver whose connections all forward to one Tx. It exists because only
// database/sql can construct sql.Rows, sql.Row and sql.Stmt. It owns no SQLite resource.
type adapter struct {
	pool *sql.DB
	tx   *Tx
}

func newAdapter() *adapter {
	created := &adapter{}
	created.pool = sql.OpenDB(created)
	return created
}

// close does not wait for open rows, and cannot fail because no Close below it can.
func (a *adapter) close() { _ = a.pool.Close() }

func (a *adapter) Connect(context.Context) (driver.Conn, error) { return adapterConn{a}, nil }

func (a *adapter) Open(string) (driver.Conn, error) { return adapterConn{a}, nil }

func (a *adapter) Driver() driver.Driver { return a }

type adapterConn struct{ adapter *adapter }

func (c adapterConn) QueryContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Rows, error) {
	return openRows(ctx, c.adapter.tx, c.adapter.tx.scripts, query, unwrapArguments(args), denyControl)
}

func (c adapterConn) ExecContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Result, error) {
	return c.adapter.tx.ExecContext(ctx, query, unwrapArguments(args)...)
}

func (c adapterConn) PrepareContext(ctx context.Context, query string) (driver.Stmt, error) {
	return adapterStatement{conn: c, query: query}, c.adapter.tx.compileFirstStatement(ctx, query)
}

// compileFirstStatement reports the errors of a prepared query early.
func (tx *Tx) compileFirstStatement(ctx context.Context, query string) error {
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	if err := tx.beginStatementLocked(ctx); err != nil {
		return err
	}
	compiled := tx.scripts.acquire(query, nil)
	defer compiled.release()
	if len(compiled.statements) == 0 {
		if err := compiled.prepareNext(); err != nil {
			return tx.checkErrorLocked(err)
		}
	}
	tx.hasStatements = true
	return nil
}

func (adapterConn) Prepare(string) (driver.Stmt, error) { return nil, errors.ErrUnsupported }

func (adapterConn) Begin() (driver.Tx, error) { return nil, errors.ErrUnsupported }

func (adapterConn) Close() error { return nil }

// adapterStatement holds only the SQL text, so each execution passes the checks of its Tx.
type adapterStatement struct {
	conn interface {
		driver.ExecerContext
		driver.QueryerContext
	}
	query string
}

func (s adapterStatement) ExecContext(ctx context.Context, args []driver.NamedValue) (driver.Result, error) {
	return s.conn.ExecContext(ctx, s.query, args)
}

func (s adapterStatement) QueryContext(ctx context.Context, args []driver.NamedValue) (driver.Rows, error) {
	return s.conn.QueryContext(ctx, s.query, args)
}

func (adapterStatement) Exec([]driver.Value) (driver.Result, error) {
	return nil, errors.ErrUnsupported
}

func (adapterStatement) Query([]driver.Value) (driver.Rows, error) { return nil, errors.ErrUnsupported }

// NumInput leaves the check of the argument count to the script.
func (adapterStatement) NumInput() int { return -1 }

func (adapterStatement) Close() error { return nil }

func unwrapArguments(values []driver.NamedValue) []any {
	args := make([]any, len(values))
	for index, value := range values {
		args[index] = value.Value
		if value.Name != "" {
			args[index] = sql.Named(value.Name, value.Value)
		}
	}
	return args
}
