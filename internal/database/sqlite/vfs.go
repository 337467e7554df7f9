package sqlite

import (
	"crypto/rand"
	"fmt"
	"time"
	"unsafe"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Layer replaces the reads, writes and syncs of a connection's database file and WAL.
type Layer interface {
	WrapDatabase(file base.File) base.File
	WrapWAL(file base.File) (base.File, error)
}

// WriteObserver is a Layer that is told about the operations to which its writes belong.
type WriteObserver interface {
	// BeginCheckpoint and EndCheckpoint enclose a checkpoint's writes. A sync follows if isComplete is set.
	BeginCheckpoint(isComplete bool)
	EndCheckpoint()
	// EndTransaction precedes each release of the write lock.
	EndTransaction()
	// FinishClose is called once the last connection has durably removed the WAL, and still excludes all others.
	FinishClose() error
}

// privateVFS is the VFS of one connection, so no other connection of the program is affected by it. It forwards
// to another VFS, and is allocated outside the Go heap, where the library's pointer conversions would fail the
// race detector's checks.
type privateVFS struct {
	sqlite3.Tsqlite3_vfs
	inner uintptr
	// connAddress is the address of the Conn, which is reachable whenever SQLite calls the VFS.
	connAddress uintptr
}

type openFunc = func(tls *libc.TLS, vfs, name, address uintptr, flags int32, outputFlags uintptr) int32

// registerVFS creates the connection's VFS. Close unregisters it.
func (c *Conn) registerVFS() (err error) {
	var innerName uintptr
	if c.options.VFS != "" {
		if innerName, err = c.allocateText(c.options.VFS); err != nil {
			return err
		}
	}
	inner := sqlite3.Xsqlite3_vfs_find(c.tls, innerName)
	if inner == 0 {
		return fmt.Errorf("no SQLite VFS has the name %q", c.options.VFS)
	}
	address, err := c.allocateOwned(int(unsafe.Sizeof(privateVFS{})))
	if err != nil {
		return err
	}
	vfs := getPointer[privateVFS](address)
	// Each registration writes the link to the next VFS, under this mutex.
	listMutex := sqlite3.Xsqlite3_mutex_alloc(c.tls, sqlite3.SQLITE_MUTEX_STATIC_MAIN)
	sqlite3.Xsqlite3_mutex_enter(c.tls, listMutex)
	*vfs = privateVFS{Tsqlite3_vfs: *getPointer[sqlite3.Tsqlite3_vfs](inner), inner: inner, connAddress: uintptr(unsafe.Pointer(c))}
	sqlite3.Xsqlite3_mutex_leave(c.tls, listMutex)
	vfs.FxOpen, vfs.FxDelete, vfs.FxSleep = getFunctionAddress(handleOpen), getFunctionAddress(handleDelete), getFunctionAddress(handleSleep)
	if c.options.Simulation != nil {
		vfs.FiVersion, vfs.FxCurrentTimeInt64 = max(vfs.FiVersion, 2), getFunctionAddress(handleCurrentTime)
	}
	if vfs.FzName, err = c.allocateText(fmt.Sprintf("callkernel-%x", address)); err != nil {
		return err
	}
	c.vfs = address
	return checkCode(c.tls, sqlite3.Xsqlite3_vfs_register(c.tls, address, 0))
}

func findVFS(address uintptr) (conn *Conn, inner *sqlite3.Tsqlite3_vfs, innerAddress uintptr) {
	vfs := getPointer[privateVFS](address)
	return getPointer[Conn](vfs.connAddress), getPointer[sqlite3.Tsqlite3_vfs](vfs.inner), vfs.inner
}

func handleOpen(tls *libc.TLS, vfsAddress, name, address uintptr, flags int32, outputFlags uintptr) int32 {
	c, inner, innerAddress := findVFS(vfsAddress)
	open := func(name uintptr) int32 {
		return getFunction[openFunc](inner.FxOpen)(tls, innerAddress, name, address, flags, outputFlags)
	}
	// A container may have no writable temporary directory, and a reader no right to the database's directory.
	if name != 0 || c.options.VFS != "" || open(c.getTemporaryName()) != sqlite3.SQLITE_OK {
		if code := open(name); code != sqlite3.SQLITE_OK {
			return code
		}
	}
	return c.convertFileError(c.wrapFile(address, flags), sqlite3.SQLITE_CANTOPEN)
}

// getTemporaryName returns a name beside the database, or 0 without memory. One name serves all of a connection's
// temporary files, since the VFS removes it as soon as it has opened one.
func (c *Conn) getTemporaryName() uintptr {
	if c.temporaryName == 0 {
		c.temporaryName, _ = c.allocateText(c.options.Path + "-temp-" + rand.Text())
	}
	return c.temporaryName
}

func handleDelete(tls *libc.TLS, vfsAddress, name uintptr, syncsDirectory int32) int32 {
	c, inner, innerAddress := findVFS(vfsAddress)
	isFinal := c.isClosing && c.observer != nil && libc.GoString(name) == c.options.Path+"-wal"
	if isFinal {
		syncsDirectory = 1
	}
	code := getFunction[func(*libc.TLS, uintptr, uintptr, int32) int32](inner.FxDelete)(tls, innerAddress, name, syncsDirectory)
	if isFinal && code == sqlite3.SQLITE_OK {
		_ = c.observer.FinishClose() // SQLite discards any error here, and every commit is already synced.
	}
	return code
}

func handleSleep(_ *libc.TLS, vfsAddress uintptr, microseconds int32) int32 {
	c, _, _ := findVFS(vfsAddress)
	c.options.Sleep(time.Duration(microseconds) * time.Microsecond)
	return microseconds
}
