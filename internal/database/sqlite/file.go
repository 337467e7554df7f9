package sqlite

import (
	"sync/atomic"
	"syscall"
	"unsafe"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// FileHooks injects faults into the I/O on databases and their WALs. A nil hook is skipped.
type FileHooks struct {
	// BeforeWrite precedes each write. An error fails it as a full disk would.
	BeforeWrite func(path string, offset int64, length int) error
	// BeforeSync precedes each sync. An error fails it.
	BeforeSync func(path string) error
}

var fileHooks atomic.Pointer[FileHooks]

// InterceptFiles applies hooks to every file that this process opens for writing afterwards.
func InterceptFiles(hooks FileHooks) { fileHooks.Store(&hooks) }

// file wraps an open sqlite3_file of any VFS by replacing its method table. Its methods return
// SQLite result codes.
type file struct {
	tls     *libc.TLS
	address uintptr
	path    string
	// inner holds the methods of the VFS, and table those that SQLite calls.
	inner sqlite3.Tsqlite3_io_methods
	table *methodTable
	hooks FileHooks
	// hasFailedWrite says that the latest write failed.
	hasFailedWrite bool
	syncCount      int
	// syncedBytes counts what SQLite wrote between its last two syncs, and unsyncedBytes since then.
	syncedBytes, unsyncedBytes int64

	pending writeBuffer
	isWAL   bool
	index   walIndex
	// knownSize is at most the size of the WAL.
	knownSize int64
}

// methodTable is allocated outside the Go heap, where the library's pointer conversions would fail
// the race detector's checks.
type methodTable struct {
	sqlite3.Tsqlite3_io_methods
	// fileAddress is the address of the file, which its Conn keeps reachable.
	fileAddress uintptr
}

type transferFunc = func(tls *libc.TLS, address, data uintptr, length int32, offset int64) int32

// wrapFile wraps the open file that the file control operation selects.
func (c *Conn) wrapFile(operation int32, path string) (*file, error) {
	output := c.tls.Alloc(wordBytes)
	defer c.tls.Free(wordBytes)
	if code := sqlite3.Xsqlite3_file_control(c.tls, c.handle, 0, operation, output); code != sqlite3.SQLITE_OK {
		return nil, newError(c.tls, code)
	}
	wrapped := &file{tls: c.tls, address: *getPointer[uintptr](output), path: path}
	methodsAddress := &getPointer[sqlite3.Tsqlite3_file](wrapped.address).FpMethods
	if *methodsAddress == 0 {
		return nil, newError(c.tls, sqlite3.SQLITE_CANTOPEN)
	}
	tableAddress, err := c.allocateOwned(int(unsafe.Sizeof(methodTable{})))
	if err != nil {
		return nil, err
	}
	if hooks := fileHooks.Load(); hooks != nil {
		wrapped.hooks = *hooks
	}
	wrapped.inner, wrapped.table = *getPointer[sqlite3.Tsqlite3_io_methods](*methodsAddress), getPointer[methodTable](tableAddress)
	*wrapped.table = methodTable{Tsqlite3_io_methods: wrapped.inner, fileAddress: uintptr(unsafe.Pointer(wrapped))}
	wrapped.table.FxWrite, wrapped.table.FxSync = getFunctionAddress(handleWrite), getFunctionAddress(handleSync)
	*methodsAddress = tableAddress
	return wrapped, nil
}

// findFile returns the wrapper of the sqlite3_file at address.
func findFile(address uintptr) *file {
	return getPointer[file](getPointer[methodTable](getPointer[sqlite3.Tsqlite3_file](address).FpMethods).fileAddress)
}

func (f *file) read(data uintptr, length int32, offset int64) int32 {
	return getFunction[transferFunc](f.inner.FxRead)(f.tls, f.address, data, length, offset)
}

func (f *file) write(data uintptr, length int32, offset int64) int32 {
	code := int32(sqlite3.SQLITE_FULL)
	if f.hooks.BeforeWrite == nil || f.hooks.BeforeWrite(f.path, offset, int(length)) == nil {
		code = getFunction[transferFunc](f.inner.FxWrite)(f.tls, f.address, data, length, offset)
	}
	f.hasFailedWrite = code != sqlite3.SQLITE_OK
	return code
}

func (f *file) sync(flags int32) int32 {
	f.syncCount++
	if f.hooks.BeforeSync != nil && f.hooks.BeforeSync(f.path) != nil {
		*getErrno(f.tls) = int32(syscall.EIO)
		return sqlite3.SQLITE_IOERR_FSYNC
	}
	return getFunction[func(*libc.TLS, uintptr, int32) int32](f.inner.FxSync)(f.tls, f.address, flags)
}

func (f *file) getSize() (size int64, code int32) {
	output := f.tls.Alloc(wordBytes)
	defer f.tls.Free(wordBytes)
	code = getFunction[func(*libc.TLS, uintptr, uintptr) int32](f.inner.FxFileSize)(f.tls, f.address, output)
	return *getPointer[int64](output), code
}
