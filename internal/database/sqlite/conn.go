// Package sqlite is a thin binding of the C API in modernc.org/sqlite/lib, and confines the unsafe
// code that this API requires. The module's database/sql driver hides what group commit depends on:
// the autocommit state, whether a statement writes, the WAL's length and the WAL file.
//
// A Conn and its statements must be used by one goroutine at a time.
package sqlite

import (
	"context"
	"time"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"

	"github.com/gulmarfreight/callkernel/internal/base"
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

	options  Options
	observer WriteObserver
	// vfs is the address of the privateVFS, and files holds what it has opened.
	vfs      uintptr
	files    map[*file]struct{}
	database *file
	index    indexState
	// fileErrors has the latest cause of each code that a file has returned. SQLite reports the first, also if its rollback meets another.
	fileErrors      map[int32]error
	temporaryName   uintptr
	temporarySchema uintptr
	transferBuffer  buffer
	// ownedBuffers are freed after the files are closed.
	ownedBuffers        []buffer
	isPinned, isClosing bool
	// writtenNullCount belongs to RunTrial.
	writtenNullCount uint64
}

// Options configures Open.
type Options struct {
	// Path must be absolute and free of symbolic links, unless VFS is set.
	Path   string
	Access Access
	// VFS names a registered VFS, which needs a MemoryIndex. Default: the operating system's files.
	VFS         string
	MemoryIndex *MemoryIndex
	// Layer is optional, and may be a WriteObserver.
	Layer Layer
	Hooks base.FileHooks
	// RetainedLocks are kept from their first use until Close.
	RetainedLocks IndexLocks
	// Sleep waits between the attempts to get a lock.
	Sleep func(time.Duration)
	// Simulation is optional.
	Simulation *Simulation
}

// Access selects whether a connection can write.
type Access int32

// The access modes. ReadWrite creates a missing file.
const (
	ReadOnly  Access = sqlite3.SQLITE_OPEN_READONLY
	ReadWrite Access = sqlite3.SQLITE_OPEN_READWRITE | sqlite3.SQLITE_OPEN_CREATE
)

// Open opens a database in defensive mode, in which no SQL statement can corrupt it. It reads only the header.
func Open(options Options) (*Conn, error) {
	if err := checkVersion(sqlite3.SQLITE_VERSION_NUMBER); err != nil {
		return nil, err
	}
	conn := &Conn{tls: libc.NewTLS(), options: options, files: map[*file]struct{}{}}
	conn.observer, _ = options.Layer.(WriteObserver)
	if err := conn.openHandle(); err != nil {
		_ = conn.Close() // The error of openHandle is the cause.
		return nil, err
	}
	conn.installCallbacks()
	return conn, nil
}

func (c *Conn) openHandle() error {
	if err := c.registerVFS(); err != nil {
		return err
	}
	path, err := c.allocateText(c.options.Path)
	if err != nil {
		return err
	}
	output := c.tls.Alloc(wordBytes)
	defer c.tls.Free(wordBytes)
	flags := int32(c.options.Access) | sqlite3.SQLITE_OPEN_NOMUTEX | sqlite3.SQLITE_OPEN_EXRESCODE | sqlite3.SQLITE_OPEN_PRIVATECACHE |
		sqlite3.SQLITE_OPEN_URI // Only a URI can make an attached file read-only.
	code := sqlite3.Xsqlite3_open_v2(c.tls, path, output, flags, getPointer[privateVFS](c.vfs).FzName)
	c.handle = *getPointer[uintptr](output)
	if err := c.checkResult(code); err != nil {
		return err
	}
	if c.options.Simulation != nil {
		if err := c.replaceRandomFunctions(); err != nil {
			return err
		}
	}
	return c.enableOption(sqlite3.SQLITE_DBCONFIG_DEFENSIVE)
}

// GetDatabaseFile returns the database file below the Layer. Opening that file again would be unsafe, since closing
// any descriptor drops all of this process's POSIX locks on it.
func (c *Conn) GetDatabaseFile() base.File {
	return c.options.Hooks.WrapFile(c.database, c.options.Path)
}

// allocateText returns a C string that Close frees.
func (c *Conn) allocateText(text string) (address uintptr, err error) {
	var owned buffer
	err = owned.setText(c.tls, text)
	c.ownedBuffers = append(c.ownedBuffers, owned)
	return owned.address, err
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
	c.isClosing = true
	if closeErr := c.checkResult(sqlite3.Xsqlite3_close(c.tls, c.handle)); closeErr != nil {
		return closeErr // The files are still open, and need the memory below.
	}
	if c.vfs != 0 {
		sqlite3.Xsqlite3_vfs_unregister(c.tls, c.vfs)
	}
	c.transferBuffer.free(c.tls)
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
