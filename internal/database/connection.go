package database

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// busyTimeout bounds the wait for a lock that another connection holds, such as an SQLite shell.
const busyTimeout = 2 * time.Second

// connection is an SQLite connection with one statement cache per privilege, so that an
// application never obtains a statement that was compiled without its guard.
type connection struct {
	*sqlite.Conn
	kernelScripts *scriptCache
	updateScripts *scriptCache
	viewScripts   *scriptCache
	// idleAdapter is the adapter that the next Tx reuses, or nil.
	idleAdapter *adapter
	// hasPlainTimes says that plainTimesTable is committed, and mayRollBackPlainTimes that the writer has created it since its last commit.
	hasPlainTimes, mayRollBackPlainTimes bool
	// restoredOnlyTables is nil unless a repair has attached its copy in the current transaction. It has the lower-case names that only the copy has.
	restoredOnlyTables map[string]bool
}

func openConnection(options sqlite.Options) (*connection, error) {
	conn, err := sqlite.Open(options)
	if err != nil {
		return nil, err
	}
	if err := conn.AddShardFunction(); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	conn.SetBusyTimeout(busyTimeout)
	c := &connection{Conn: conn}
	c.kernelScripts = newScriptCache(func(source *sqlite.Source) (statement, error) {
		prepared, text, err := conn.Prepare(source, nil)
		return statement{Statement: prepared, text: text}, err
	})
	c.updateScripts = newScriptCache((&guard{conn: c}).prepare)
	c.viewScripts = newScriptCache((&guard{conn: c, isReadOnly: true}).prepare)
	return c, nil
}

// configureMemory sizes the page cache. Sorts, temporary tables and savepoint journals spill to files. In
// memory they are unbounded, and SQLite walks a savepoint's whole journal after each statement with a trigger.
func (c *connection) configureMemory(cacheBytes int) error {
	return errors.Join(c.setCacheSize(cacheBytes), c.exec("PRAGMA temp_store = FILE"))
}

func (c *connection) setCacheSize(cacheBytes int) error {
	return c.exec(fmt.Sprintf("PRAGMA cache_size = -%d", max(1, cacheBytes>>10)))
}

func (c *connection) exec(query string) error {
	return c.kernelScripts.exec(context.Background(), query, nil)
}

// queryValue returns the first column of the last row of query.
func queryValue[T int64 | string](conn *connection, query string) (value T, err error) {
	err = conn.kernelScripts.query(context.Background(), query, func(row Row) error {
		value, _ = row.statement.GetValue(0).(T)
		return nil
	}, nil)
	return value, err
}

// rollback ends the transaction, unless SQLite already has.
func (c *connection) rollback() error {
	if !c.InTransaction() {
		return nil
	}
	return c.exec("ROLLBACK")
}

// runInSnapshot calls read in a read transaction that sees every commit before the call.
func (c *connection) runInSnapshot(read func(*connection) error) (err error) {
	defer func() {
		if rollbackErr := c.rollback(); err == nil {
			err = classifyError(rollbackErr)
		}
	}()
	if err := c.beginSnapshot(); err != nil {
		return classifyError(err)
	}
	return read(c)
}

// beginSnapshot reads, since BEGIN alone would defer the snapshot to the first read.
func (c *connection) beginSnapshot() error {
	return c.exec("BEGIN; SELECT 1 FROM sqlite_schema LIMIT 0")
}

func (c *connection) close() error {
	if c.idleAdapter != nil {
		c.idleAdapter.close()
	}
	c.kernelScripts.close()
	c.updateScripts.close()
	c.viewScripts.close()
	return c.Close()
}
