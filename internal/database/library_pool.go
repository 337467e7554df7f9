package database

import (
	"context"
	"database/sql"
	"database/sql/driver"
)

// OpenPool returns a pool for libraries that need an *sql.DB. Its statements run in tx, its transactions are
// savepoints, and it is closed when the function returns.
func (tx *Tx) OpenPool(mark MarkFunc) *sql.DB {
	pool := sql.OpenDB(libraryConnector{&adapter{tx: tx}, mark})
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	if tx.hasEnded {
		_ = pool.Close() // It has no connection yet.
	} else {
		tx.pools = append(tx.pools, pool)
	}
	return pool
}

// closePools must not hold tx.mutex, for which a statement of a pool can be waiting.
func (tx *Tx) closePools() {
	for _, pool := range tx.pools {
		_ = pool.Close() // No Close of the adapter can fail.
	}
}

type libraryConnector struct {
	*adapter
	mark MarkFunc
}

func (c libraryConnector) Connect(context.Context) (driver.Conn, error) {
	return libraryConn{adapterConn{c.adapter}, c.mark}, nil
}

// libraryConn adds transactions and savepoints to adapterConn.
type libraryConn struct {
	adapterConn
	mark MarkFunc
}

func (c libraryConn) ExecContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Result, error) {
	if isSavepointQuery, err := c.adapter.tx.runSavepointQuery(ctx, query, c.mark); isSavepointQuery {
		return result{}, err
	}
	return c.adapter.tx.ExecContext(ctx, query, unwrapArguments(args)...)
}

// BeginTx ignores the isolation level, since every transaction is serializable.
func (c libraryConn) BeginTx(ctx context.Context, _ driver.TxOptions) (driver.Tx, error) {
	begun := libraryTx{ctx: ctx, tx: c.adapter.tx, savepoint: &savepoint{rollBack: c.mark()}}
	return begun, begun.tx.pushSavepoint(ctx, begun.savepoint)
}

type libraryTx struct {
	ctx       context.Context
	tx        *Tx
	savepoint *savepoint
}

func (t libraryTx) isTarget(candidate *savepoint) bool { return candidate == t.savepoint }

func (t libraryTx) Commit() error { return t.tx.endSavepoint(t.isTarget, false) }

// Rollback leaves the transaction open once its context has ended, which fails the function. database/sql then
// calls it on a goroutine of its own, at a time at which the function may already have gone on to other work.
func (t libraryTx) Rollback() error {
	if err := t.ctx.Err(); err != nil {
		return err
	}
	if err := t.tx.endSavepoint(t.isTarget, true); err != nil {
		return err
	}
	return t.Commit()
}
