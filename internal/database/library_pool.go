package database

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"io"
	"strings"

	sqlite3 "modernc.org/sqlite/lib"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// OpenPool returns a pool for libraries that need an *sql.DB. Its statements run in tx, its transactions are
// savepoints, and it is closed when the function returns.
func (tx *Tx) OpenPool(mark MarkFunc) *sql.DB {
	pool := sql.OpenDB(libraryConnector(func(context.Context) LibraryAccess { return LibraryAccess{Tx: tx, Mark: mark} }))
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

var errNoTransaction = base.Errorf(base.CodeStatementDenied, "a statement on the pool of OpenDB needs the context of a transaction function")

// LibraryAccess is the transaction in which a statement of a pool runs. Tx is nil outside a transaction function.
type LibraryAccess struct {
	Tx   *Tx
	Mark MarkFunc
	// isReadOnly is set inside an sql.Tx that has that option.
	isReadOnly bool
}

// getScripts returns the cache whose guard applies.
func (a LibraryAccess) getScripts() *scriptCache {
	if a.isReadOnly {
		return a.Tx.conn.viewScripts
	}
	return a.Tx.scripts
}

func (a LibraryAccess) runControl(control *transactionControl) error {
	return a.Tx.runControlLocked(control, a.Mark)
}

// OpenContextPool returns a pool that is like that of Tx.OpenPool, in the transaction that findAccess returns for the context
// of each statement. So its prepared statements outlast a transaction.
func OpenContextPool(findAccess func(context.Context) LibraryAccess) *sql.DB {
	return sql.OpenDB(libraryConnector(findAccess))
}

type libraryConnector func(context.Context) LibraryAccess

func (c libraryConnector) Connect(context.Context) (driver.Conn, error) { return c.Open("") }

func (c libraryConnector) Open(string) (driver.Conn, error) { return &libraryConn{findAccess: c}, nil }

func (c libraryConnector) Driver() driver.Driver { return c }

// libraryConn is like adapterConn, with transactions and savepoints. database/sql serializes its use.
type libraryConn struct {
	findAccess libraryConnector
	// begun is set while an sql.Tx has the connection, whose statements need no context.
	begun LibraryAccess
}

func (c *libraryConn) getAccess(ctx context.Context) (LibraryAccess, error) {
	if c.begun.Tx != nil {
		return c.begun, nil
	}
	if access := c.findAccess(ctx); access.Tx != nil {
		return access, nil
	}
	return LibraryAccess{}, errNoTransaction
}

func (c *libraryConn) ExecContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Result, error) {
	access, err := c.getAccess(ctx)
	if err != nil {
		return nil, err
	}
	return access.Tx.exec(ctx, access.getScripts(), query, unwrapArguments(args), access.runControl)
}

func (c *libraryConn) QueryContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Rows, error) {
	access, err := c.getAccess(ctx)
	switch {
	case err == nil:
		return openRows(ctx, access.Tx, access.getScripts(), query, unwrapArguments(args), access.runControl)
	case strings.EqualFold(query, "SELECT sqlite_version()"): // gorm.Open asks with a context of its own.
		return &versionRows{}, nil
	}
	return nil, err
}

// PrepareContext needs no transaction, and then leaves the errors of query to its execution.
func (c *libraryConn) PrepareContext(ctx context.Context, query string) (_ driver.Stmt, err error) {
	if access, accessErr := c.getAccess(ctx); accessErr == nil {
		err = access.Tx.compileFirstStatement(ctx, query)
	}
	return adapterStatement{conn: c, query: query}, err
}

func (*libraryConn) Prepare(string) (driver.Stmt, error) { return nil, errors.ErrUnsupported }

func (*libraryConn) Begin() (driver.Tx, error) { return nil, errors.ErrUnsupported }

func (*libraryConn) Close() error { return nil }

// BeginTx ignores the isolation level, since every transaction is serializable.
func (c *libraryConn) BeginTx(ctx context.Context, options driver.TxOptions) (driver.Tx, error) {
	access, err := c.getAccess(ctx)
	if err != nil {
		return nil, err
	}
	access.Tx.mutex.Lock()
	defer access.Tx.mutex.Unlock()
	if err := access.Tx.beginStatementLocked(ctx); err != nil {
		return nil, err
	}
	if err := access.runControl(&transactionControl{verb: "BEGIN"}); err != nil {
		return nil, err
	}
	access.isReadOnly = options.ReadOnly
	c.begun = access
	return libraryTx{ctx: ctx, conn: c, depth: access.Tx.countTransactionsLocked()}, nil
}

// libraryTx is the open transaction at depth. A script can have replaced the one that it began, with COMMIT and BEGIN.
type libraryTx struct {
	ctx   context.Context
	conn  *libraryConn
	depth int
}

func (t libraryTx) Commit() error { return t.end(context.Background(), "COMMIT") }

// Rollback leaves the transaction open once its context has ended, which fails the function. database/sql then
// calls it on a goroutine of its own, at a time at which the function may already have gone on to other work.
func (t libraryTx) Rollback() error { return t.end(t.ctx, "ROLLBACK") }

func (t libraryTx) end(ctx context.Context, verb string) error {
	access := t.conn.begun
	t.conn.begun = LibraryAccess{}
	if err := ctx.Err(); err != nil {
		return err
	}
	access.Tx.mutex.Lock()
	defer access.Tx.mutex.Unlock()
	switch err, depth := access.Tx.checkUsableLocked(ctx), access.Tx.countTransactionsLocked(); {
	case err != nil:
		return err
	case depth > t.depth:
		return base.Errorf(base.CodeStatementDenied, "the innermost transaction of Tx.DB has to end first")
	case depth < t.depth:
		return base.Errorf(base.CodeStatementDenied, "a statement has already ended this transaction of Tx.DB")
	}
	if access.isReadOnly && verb == "ROLLBACK" {
		if err := access.Tx.checkReadOnlyRollbackLocked(); err != nil {
			return err
		}
		verb = "COMMIT" // Any write since its start was made outside it.
	}
	return access.runControl(&transactionControl{verb: verb})
}

// versionRows is the result of sqlite_version().
type versionRows struct{ isConsumed bool }

func (*versionRows) Columns() []string { return []string{"sqlite_version()"} }

func (*versionRows) Close() error { return nil }

func (r *versionRows) Next(values []driver.Value) error {
	if r.isConsumed {
		return io.EOF
	}
	values[0], r.isConsumed = sqlite3.SQLITE_VERSION, true
	return nil
}
