package sqlite

import sqlite3 "modernc.org/sqlite/lib"

// GetCacheBytes returns the approximate memory of the connection's page cache.
func (c *Conn) GetCacheBytes() int { return c.getStatus(sqlite3.SQLITE_DBSTATUS_CACHE_USED) }

// GetCacheMissCount returns the number of pages that the connection has read from a file.
func (c *Conn) GetCacheMissCount() int { return c.getStatus(sqlite3.SQLITE_DBSTATUS_CACHE_MISS) }

func (c *Conn) getStatus(counter int32) int {
	output := c.tls.Alloc(2 * wordBytes)
	defer c.tls.Free(2 * wordBytes)
	sqlite3.Xsqlite3_db_status(c.tls, c.handle, counter, output, output+wordBytes, 0) // Only an unknown counter fails.
	return int(*getPointer[int32](output))
}

// ClearCache frees the cached pages of the main database, outside a transaction. Unlike PRAGMA shrink_memory, it leaves
// those of the process's other connections.
func (c *Conn) ClearCache() error {
	_, err := c.controlFile(sqlite3.SQLITE_FCNTL_RESET_CACHE, 0)
	return err
}

// IsTemporarySchemaWritable is true at least if the transaction has changed a TEMP object.
func (c *Conn) IsTemporarySchemaWritable() (isWritable bool, err error) {
	if c.temporarySchema == 0 {
		if c.temporarySchema, err = c.allocateText("temp"); err != nil {
			return false, err
		}
	}
	return sqlite3.Xsqlite3_txn_state(c.tls, c.handle, c.temporarySchema) == sqlite3.SQLITE_TXN_WRITE, nil
}

// FlushTemporaryTables writes the changed pages if the transaction has changed a temporary table. COMMIT writes those
// after it has committed the main database, and can then fail with any error. It writes the main database's pages too.
func (c *Conn) FlushTemporaryTables() error {
	if isWritable, err := c.IsTemporarySchemaWritable(); err != nil || !isWritable {
		return err
	}
	if code := sqlite3.Xsqlite3_db_cacheflush(c.tls, c.handle); code != sqlite3.SQLITE_OK {
		return c.attachFileError(newError(c.tls, code))
	}
	return nil
}
