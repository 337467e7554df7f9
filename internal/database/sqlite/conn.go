// Package sqlite is a thin binding of the C API in modernc.org/sqlite/lib, and confines the unsafe
// code that this API requires. The module's database/sql driver hides what group commit depends on:
// the autocommit state, whether a statement writes, the WAL's length and the WAL file.
//
// A Conn and its statements must be used by one goroutine at a time.
package sqlite

import (
	"cmp"
	"context"
	"time"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// Conn is a database connection.
type Conn struct {
	tls    *libc.TLS
	handle uintptr

	// authorizer and interrupt belong to the statement that is being prepared or stepped.
	authorizer  Authorizer
	interrupt   context.Context
	callbackErr error
	onCommit    func(walFrames int)

	// database is nil on a read-only connection, and wal until AttachWAL.
	database, wal *file
	// ownedBuffers are freed after the files are closed.
	ownedBuffers []buffer
	isPinned     bool
}

// Access selects whether a connection can write.
type Access int32

// The access modes. ReadWrite creates a missing file.
const (
	ReadOnly  Access = sqlite3.SQLITE_OPEN_READONLY
	ReadWrite Access = sqlite3.SQLITE_OPEN_READWRITE | sqlite3.SQLITE_OPEN_CREATE
)

// Open opens the file at path in defensive mode, in which no SQL statement can corrupt it. An empty
// vfs selects the operating system's files.
func Open(path, vfs string, access Access) (*Conn, error) {
	if err := initializeLibrary(); err != nil {
		return nil, err
	}
	conn := &Conn{tls: libc.NewTLS()}
	if err := conn.openHandle(path, vfs, access); err != nil {
		_ = conn.Close() // The error of openHandle is the cause.
		return nil, err
	}
	conn.installCallbacks()
	return conn, nil
}

func (c *Conn) openHandle(path, vfs string, access Access) error {
	var pathBuffer, vfsBuffer buffer
	defer pathBuffer.free(c.tls)
	defer vfsBuffer.free(c.tls)
	if err := pathBuffer.setText(c.tls, path); err != nil {
		return err
	}
	if vfs != "" {
		if err := vfsBuffer.setText(c.tls, vfs); err != nil {
			return err
		}
	}
	output := c.tls.Alloc(wordBytes)
	defer c.tls.Free(wordBytes)
	flags := int32(access) | sqlite3.SQLITE_OPEN_NOMUTEX | sqlite3.SQLITE_OPEN_EXRESCODE
	code := sqlite3.Xsqlite3_open_v2(c.tls, pathBuffer.address, output, flags, vfsBuffer.address)
	c.handle = *getPointer[uintptr](output)
	if err := c.checkResult(code); err != nil {
		return err
	}
	if access == ReadWrite {
		var err error
		if c.database, err = c.wrapFile(sqlite3.SQLITE_FCNTL_FILE_POINTER, path); err != nil {
			return err
		}
	}
	return c.enableOption(sqlite3.SQLITE_DBCONFIG_DEFENSIVE)
}

// allocateOwned returns size bytes outside the Go heap, which Close frees.
func (c *Conn) allocateOwned(size int) (address uintptr, err error) {
	var owned buffer
	err = owned.reserve(c.tls, size)
	c.ownedBuffers = append(c.ownedBuffers, owned)
	return owned.address, err
}

func (c *Conn) enableOption(option int32) error {
	arguments := c.tls.Alloc(2 * wordBytes)
	defer c.tls.Free(2 * wordBytes)
	return checkCode(c.tls, sqlite3.Xsqlite3_db_config(c.tls, c.handle, option, libc.VaList(arguments, int32(1), uintptr(0))))
}

// Close rolls back an open transaction and frees the connection. Its statements must be closed.
func (c *Conn) Close() (err error) {
	if c.isPinned {
		err = c.unpinFiles() // The last connection needs an exclusive lock to delete the WAL.
	}
	err = cmp.Or(c.checkResult(sqlite3.Xsqlite3_close(c.tls, c.handle)), err)
	for _, owned := range c.ownedBuffers {
		owned.free(c.tls)
	}
	c.tls.Close()
	*c = Conn{}
	return err
}

// SetBusyTimeout sets how long an operation waits for another connection's lock.
func (c *Conn) SetBusyTimeout(timeout time.Duration) {
	sqlite3.Xsqlite3_busy_timeout(c.tls, c.handle, int32(timeout.Milliseconds()))
}

// InTransaction reports whether a transaction is open. Some errors end one implicitly.
func (c *Conn) InTransaction() bool { return sqlite3.Xsqlite3_get_autocommit(c.tls, c.handle) == 0 }

// GetLastInsertID returns the rowid of the latest insert.
func (c *Conn) GetLastInsertID() int64 { return sqlite3.Xsqlite3_last_insert_rowid(c.tls, c.handle) }

// GetChangeCount returns the number of rows that the latest INSERT, UPDATE or DELETE changed.
func (c *Conn) GetChangeCount() int64 { return sqlite3.Xsqlite3_changes64(c.tls, c.handle) }

// HasDeferredViolation reports whether COMMIT would fail on a deferred foreign key. It repeats the test
// of COMMIT, because SQLITE_DBSTATUS_DEFERRED_FKS misses a negative count. That results from rows that
// violated the key before the transaction.
func (c *Conn) HasDeferredViolation() bool {
	state := getPointer[sqlite3.Tsqlite3](c.handle)
	return state.FnDeferredCons+state.FnDeferredImmCons != 0
}

// backupStepPages is the number of pages that CopyTo copies between checks of its context.
const backupStepPages = 1024

// CopyTo replaces the content of destination with the snapshot that c has open.
func (c *Conn) CopyTo(ctx context.Context, destination *Conn) error {
	var schema buffer
	defer schema.free(c.tls)
	if err := schema.setText(c.tls, "main"); err != nil {
		return err
	}
	backup := sqlite3.Xsqlite3_backup_init(c.tls, destination.handle, schema.address, c.handle, schema.address)
	if backup == 0 {
		return destination.checkResult(sqlite3.SQLITE_ERROR)
	}
	code := int32(sqlite3.SQLITE_OK)
	for code == sqlite3.SQLITE_OK && ctx.Err() == nil {
		code = sqlite3.Xsqlite3_backup_step(c.tls, backup, backupStepPages)
	}
	finishCode := sqlite3.Xsqlite3_backup_finish(c.tls, backup)
	switch code {
	case sqlite3.SQLITE_OK:
		return ctx.Err()
	case sqlite3.SQLITE_DONE:
		return checkCode(c.tls, finishCode)
	default:
		return newError(c.tls, code)
	}
}
