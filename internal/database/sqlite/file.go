package sqlite

import (
	"errors"
	"io"
	"syscall"
	"unsafe"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxTransferBytes is the size of the largest read or write. The unix VFS accepts less than 128 KiB.
const maxTransferBytes = 64 << 10

// file is an open sqlite3_file whose method table has been replaced, so that SQLite's I/O goes to outer. The file
// itself implements base.File with the methods of the VFS, and is what outer wraps.
type file struct {
	conn    *Conn
	address uintptr
	inner   sqlite3.Tsqlite3_io_methods
	outer   base.File
}

// methodTable is allocated outside the Go heap, as privateVFS is.
type methodTable struct {
	sqlite3.Tsqlite3_io_methods
	// fileAddress is the address of the file, which its Conn keeps reachable.
	fileAddress uintptr
}

type transferFunc = func(tls *libc.TLS, address, data uintptr, length int32, offset int64) int32

// wrapFile takes over the file that the VFS has opened at address. After an error, SQLite closes that file.
func (c *Conn) wrapFile(address uintptr, flags int32) error {
	methodsAddress := &getPointer[sqlite3.Tsqlite3_file](address).FpMethods
	f := &file{conn: c, address: address, inner: *getPointer[sqlite3.Tsqlite3_io_methods](*methodsAddress)}
	var tableBuffer buffer
	if err := tableBuffer.reserve(c.tls, int(unsafe.Sizeof(methodTable{}))); err != nil {
		return err
	}
	table := getPointer[methodTable](tableBuffer.address)
	*table = methodTable{Tsqlite3_io_methods: f.inner, fileAddress: uintptr(unsafe.Pointer(f))}
	table.FxRead, table.FxWrite = getFunctionAddress(handleRead), getFunctionAddress(handleWrite)
	table.FxSync, table.FxTruncate = getFunctionAddress(handleSync), getFunctionAddress(handleTruncate)
	table.FxFileSize, table.FxClose = getFunctionAddress(handleFileSize), getFunctionAddress(handleClose)
	f.outer, c.files[f], *methodsAddress = f, struct{}{}, tableBuffer.address

	switch layer := c.options.Layer; {
	case flags&sqlite3.SQLITE_OPEN_MAIN_DB != 0 && c.database == nil:
		c.database, f.outer = f, c.options.Hooks.WrapFile(f, c.options.Path)
		if layer != nil {
			f.outer = layer.WrapDatabase(f.outer)
		}
		table.FxDeviceCharacteristics, table.FxFileControl = getFunctionAddress(handleCharacteristics), getFunctionAddress(handleFileControl)
		c.installIndexMethods(table)
	case flags&sqlite3.SQLITE_OPEN_WAL != 0 && layer != nil:
		outer, err := layer.WrapWAL(f)
		if err != nil {
			return err
		}
		f.outer = outer
	case flags&sqlite3.SQLITE_OPEN_WAL != 0:
		f.outer = c.options.Hooks.WrapFile(f, c.options.Path+"-wal")
	case flags&sqlite3.SQLITE_OPEN_TEMP_DB != 0:
		f.outer = c.options.Hooks.WrapFile(f, c.options.Path+"-temp")
	}
	return nil
}

// findFile returns the wrapper of the sqlite3_file at address.
func findFile(address uintptr) *file {
	return getPointer[file](getPointer[methodTable](getPointer[sqlite3.Tsqlite3_file](address).FpMethods).fileAddress)
}

func handleRead(_ *libc.TLS, address, data uintptr, length int32, offset int64) int32 {
	f, target := findFile(address), getBytes(data, int(length))
	readLength, err := f.outer.ReadAt(target, offset)
	if errors.Is(err, io.EOF) {
		clear(target[readLength:])
		return sqlite3.SQLITE_IOERR_SHORT_READ
	}
	return f.conn.convertFileError(err, sqlite3.SQLITE_IOERR_READ)
}

func handleWrite(_ *libc.TLS, address, data uintptr, length int32, offset int64) int32 {
	f := findFile(address)
	_, err := f.outer.WriteAt(getBytes(data, int(length)), offset)
	return f.conn.convertFileError(err, sqlite3.SQLITE_IOERR_WRITE)
}

func handleSync(_ *libc.TLS, address uintptr, _ int32) int32 {
	f := findFile(address)
	err := f.outer.Sync()
	if f.conn.index.hasCheckpointLock { // The checkpoint stores its progress next.
		f.conn.waitUntilIndexIsWritable()
	}
	return f.conn.convertFileError(err, sqlite3.SQLITE_IOERR_FSYNC)
}

func handleTruncate(_ *libc.TLS, address uintptr, size int64) int32 {
	f := findFile(address)
	return f.conn.convertFileError(f.outer.Truncate(size), sqlite3.SQLITE_IOERR_TRUNCATE)
}

func handleFileSize(_ *libc.TLS, address, output uintptr) int32 {
	f := findFile(address)
	size, err := f.outer.Size()
	*getPointer[int64](output) = size
	return f.conn.convertFileError(err, sqlite3.SQLITE_IOERR_FSTAT)
}

func handleClose(tls *libc.TLS, address uintptr) int32 {
	f, tableAddress := findFile(address), getPointer[sqlite3.Tsqlite3_file](address).FpMethods
	_ = f.outer.Close() // SQLite discards the result, and what matters has been synced.
	code := getFunction[func(*libc.TLS, uintptr) int32](f.inner.FxClose)(tls, address)
	delete(f.conn.files, f)
	sqlite3.Xsqlite3_free(tls, tableAddress)
	return code
}

// handleCharacteristics makes SQLite read whole pages only, which a Layer can verify. It also declares, as the unix
// VFS does and a Go VFS cannot, that a power loss changes no byte outside an unsynced write. Otherwise SQLite pads
// each commit with further frames, and a commit that fails on those for lack of space is committed after a restart.
func handleCharacteristics(*libc.TLS, uintptr) int32 { return sqlite3.SQLITE_IOCAP_POWERSAFE_OVERWRITE }

func handleFileControl(tls *libc.TLS, address uintptr, operation int32, argument uintptr) int32 {
	f := findFile(address)
	switch observer := f.conn.observer; {
	case observer != nil && operation == sqlite3.SQLITE_FCNTL_CKPT_START:
		observer.BeginCheckpoint(f.conn.isCheckpointComplete())
	case observer != nil && operation == sqlite3.SQLITE_FCNTL_CKPT_DONE:
		observer.EndCheckpoint()
	}
	return getFunction[func(*libc.TLS, uintptr, int32, uintptr) int32](f.inner.FxFileControl)(tls, address, operation, argument)
}

// ReadAt copies through the connection's transfer buffer, since the VFS cannot be given Go memory.
func (f *file) ReadAt(data []byte, offset int64) (length int, err error) {
	for length < len(data) && err == nil {
		chunk, chunkOffset := data[length:min(len(data), length+maxTransferBytes)], offset+int64(length)
		code := f.transfer(f.inner.FxRead, nil, len(chunk), chunkOffset)
		if code == sqlite3.SQLITE_IOERR_SHORT_READ {
			size, sizeErr := f.Size()
			if chunk, err = chunk[:min(int64(len(chunk)), max(0, size-chunkOffset))], sizeErr; err == nil {
				err = io.EOF
			}
		} else if code != sqlite3.SQLITE_OK {
			return length, f.convertCode(code)
		}
		length += copy(chunk, getBytes(f.conn.transferBuffer.address, len(chunk)))
	}
	return length, err
}

func (f *file) WriteAt(data []byte, offset int64) (length int, err error) {
	for ; length < len(data); length += maxTransferBytes {
		chunk := data[length:min(len(data), length+maxTransferBytes)]
		if code := f.transfer(f.inner.FxWrite, chunk, len(chunk), offset+int64(length)); code != sqlite3.SQLITE_OK {
			return length, f.convertCode(code)
		}
	}
	return len(data), nil
}

// transfer calls method on length bytes of the transfer buffer, which start with input.
func (f *file) transfer(method uintptr, input []byte, length int, offset int64) int32 {
	tls, shared := f.conn.tls, &f.conn.transferBuffer
	if shared.reserve(tls, length) != nil {
		return sqlite3.SQLITE_IOERR_NOMEM
	}
	copy(getBytes(shared.address, length), input)
	return getFunction[transferFunc](method)(tls, f.address, shared.address, int32(length), offset)
}

// Sync flushes the drive's cache on macOS too.
func (f *file) Sync() error {
	return f.convertCode(getFunction[func(*libc.TLS, uintptr, int32) int32](f.inner.FxSync)(f.conn.tls, f.address, sqlite3.SQLITE_SYNC_FULL))
}

func (f *file) Truncate(size int64) error {
	return f.convertCode(getFunction[func(*libc.TLS, uintptr, int64) int32](f.inner.FxTruncate)(f.conn.tls, f.address, size))
}

func (f *file) Size() (int64, error) {
	tls := f.conn.tls
	output := tls.Alloc(wordBytes)
	defer tls.Free(wordBytes)
	code := getFunction[func(*libc.TLS, uintptr, uintptr) int32](f.inner.FxFileSize)(tls, f.address, output)
	return *getPointer[int64](output), f.convertCode(code)
}

// Close leaves the file to SQLite.
func (*file) Close() error { return nil }

func (f *file) convertCode(code int32) error {
	if code == sqlite3.SQLITE_FULL {
		return syscall.ENOSPC
	}
	return checkCode(f.conn.tls, code)
}
