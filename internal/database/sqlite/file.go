package sqlite

import (
	"unsafe"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// file is the address of an sqlite3_file of any VFS. Its methods return SQLite result codes.
type file uintptr

type transferFunc = func(tls *libc.TLS, f file, data uintptr, length int32, offset int64) int32

// getFile returns the open file that the file control operation selects.
func (c *Conn) getFile(operation int32) (file, error) {
	output := c.tls.Alloc(wordBytes)
	defer c.tls.Free(wordBytes)
	code := sqlite3.Xsqlite3_file_control(c.tls, c.handle, 0, operation, output)
	selected := *getPointer[file](output)
	if code == sqlite3.SQLITE_OK && selected.getMethods() == nil {
		code = sqlite3.SQLITE_CANTOPEN
	}
	return selected, checkCode(c.tls, code)
}

// copyMethods gives f its own method table, and returns it for modification. The table is outside
// the Go heap, where the library's pointer conversions would fail the race detector's checks.
func (c *Conn) copyMethods(f file) (*sqlite3.Tsqlite3_io_methods, error) {
	var table buffer
	if err := table.reserve(c.tls, int(unsafe.Sizeof(sqlite3.Tsqlite3_io_methods{}))); err != nil {
		return nil, err
	}
	c.ownedBuffers = append(c.ownedBuffers, table)
	methods := getPointer[sqlite3.Tsqlite3_io_methods](table.address)
	*methods = *f.getMethods()
	getPointer[sqlite3.Tsqlite3_file](uintptr(f)).FpMethods = table.address
	return methods, nil
}

// getMethods returns nil if the file is not open.
func (f file) getMethods() *sqlite3.Tsqlite3_io_methods {
	return getPointer[sqlite3.Tsqlite3_io_methods](getPointer[sqlite3.Tsqlite3_file](uintptr(f)).FpMethods)
}

func (f file) read(tls *libc.TLS, data uintptr, length int32, offset int64) int32 {
	return getFunction[transferFunc](f.getMethods().FxRead)(tls, f, data, length, offset)
}

func (f file) write(tls *libc.TLS, data uintptr, length int32, offset int64) int32 {
	return getFunction[transferFunc](f.getMethods().FxWrite)(tls, f, data, length, offset)
}

func (f file) sync(tls *libc.TLS, flags int32) int32 {
	return getFunction[func(*libc.TLS, file, int32) int32](f.getMethods().FxSync)(tls, f, flags)
}

func (f file) getSize(tls *libc.TLS) (size int64, code int32) {
	output := tls.Alloc(wordBytes)
	defer tls.Free(wordBytes)
	code = getFunction[func(*libc.TLS, file, uintptr) int32](f.getMethods().FxFileSize)(tls, f, output)
	return *getPointer[int64](output), code
}
