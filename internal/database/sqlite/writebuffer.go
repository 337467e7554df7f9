package sqlite

import (
	"bytes"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// windowBytes is the size and alignment of the largest merged write. The unix VFS accepts less than
// 128 KiB, and aligned writes let the page cache use large folios.
const windowBytes = 64 << 10

// walBufferBytes holds any commit that the sync thread takes, wherever it starts. An earlier flush
// would be an ordinary system call.
const walBufferBytes = 2 * windowBytes

// writeBuffer merges adjacent writes, of which SQLite issues two per WAL frame and one per
// checkpointed page (journal/storage-speed.md). A write's error is therefore reported by a later
// operation, at the latest by the sync, so the buffer is enabled only where SQLite publishes nothing
// before a sync: on the WAL, and on the database file during a complete checkpoint.
type writeBuffer struct {
	isEnabled bool
	// data holds length bytes that belong at offset. Its capacity is a multiple of windowBytes.
	data             uintptr
	offset           int64
	length, capacity int32
}

func (b *writeBuffer) getEnd() int64 { return b.offset + int64(b.length) }

// getLimit returns the file offset at which the buffer is full, a multiple of windowBytes.
func (b *writeBuffer) getLimit() int64 { return b.offset - b.offset%windowBytes + int64(b.capacity) }

func (c *Conn) installWriteBuffer(f *file, capacity int32) (err error) {
	f.table.FxRead = getFunctionAddress(handleRead)
	f.table.FxTruncate = getFunctionAddress(handleTruncate)
	f.table.FxFileSize = getFunctionAddress(handleFileSize)
	f.table.FxFileControl = getFunctionAddress(handleFileControl)
	if f.hasSharedIndex() {
		f.table.FxShmLock = getFunctionAddress(handleIndexLock)
	}
	f.pending.capacity = capacity
	f.pending.data, err = c.allocateOwned(int(capacity))
	return err
}

func handleWrite(_ *libc.TLS, address, data uintptr, length int32, offset int64) int32 {
	f := findFile(address)
	f.unsyncedBytes += int64(length)
	if !f.pending.isEnabled {
		return f.write(data, length, offset)
	}
	for source := getBytes(data, int(length)); len(source) > 0; {
		if offset != f.pending.getEnd() || offset == f.pending.getLimit() {
			if code := f.flush(); code != sqlite3.SQLITE_OK {
				return code
			}
			f.pending.offset = offset
		}
		window := getBytes(f.pending.data, int(f.pending.getLimit()-f.pending.offset))
		copiedBytes := copy(window[f.pending.length:], source)
		f.pending.length += int32(copiedBytes)
		source, offset = source[copiedBytes:], offset+int64(copiedBytes)
	}
	return sqlite3.SQLITE_OK
}

// flush empties the buffer even if the write fails, since that failure ends the transaction or the
// checkpoint that the data belongs to.
func (f *file) flush() int32 {
	window, end := f.pending, f.pending.getEnd()
	f.pending.offset, f.pending.length = end, 0
	for window.offset < end {
		window.length = int32(min(end-window.offset, windowBytes-window.offset%windowBytes))
		code := f.write(window.data, window.length, window.offset)
		if code != sqlite3.SQLITE_OK && f.isWAL && GetClass(newError(f.tls, code)) == ClassFull {
			code = f.verifyFailedWrite(window, code)
		}
		if code != sqlite3.SQLITE_OK {
			return code
		}
		window.data, window.offset = window.data+uintptr(window.length), window.getEnd()
	}
	return sqlite3.SQLITE_OK
}

// verifyFailedWrite returns writeCode only if the WAL differs from failed. On a copy-on-write file
// system an overwrite can fail although the file already holds the same bytes, such as preallocated
// zeros. Recovery would accept that commit, so it must not be reported as rolled back.
func (f *file) verifyFailedWrite(failed writeBuffer, writeCode int32) int32 {
	length := int(failed.length)
	stored := f.tls.Alloc(length)
	defer f.tls.Free(length)
	switch code := f.read(stored, failed.length, failed.offset); {
	case code == sqlite3.SQLITE_IOERR_SHORT_READ:
		return writeCode
	case code != sqlite3.SQLITE_OK:
		return code
	case bytes.Equal(getBytes(stored, length), getBytes(failed.data, length)):
		return sqlite3.SQLITE_OK
	default:
		return writeCode
	}
}

func handleSync(_ *libc.TLS, address uintptr, flags int32) int32 {
	f := findFile(address)
	f.syncedBytes, f.unsyncedBytes = f.unsyncedBytes, 0
	hadPendingData := f.pending.length > 0
	code := f.flush()
	if code == sqlite3.SQLITE_OK && f.isWAL && hadPendingData {
		code = f.preallocate()
	}
	if code != sqlite3.SQLITE_OK {
		return code
	}
	return f.sync(flags)
}

// preallocate appends zeros after a commit that has extended the WAL. The next commits then
// overwrite, and their syncs need not write the file's metadata. fallocate does not achieve that.
func (f *file) preallocate() int32 {
	const maxGrowthBytes = 4 * windowBytes
	end := f.pending.getEnd()
	if end <= f.knownSize {
		return sqlite3.SQLITE_OK
	}
	var code int32
	f.knownSize, code = f.getSize()
	if code != sqlite3.SQLITE_OK || f.knownSize != end {
		return code
	}
	targetSize := end + min(end, maxGrowthBytes)
	clear(getBytes(f.pending.data, int(min(end, windowBytes))))
	for f.knownSize < targetSize {
		length := min(targetSize-f.knownSize, windowBytes-f.knownSize%windowBytes)
		if code := f.write(f.pending.data, int32(length), f.knownSize); code != sqlite3.SQLITE_OK {
			// The commit's frames are complete, so this must not fail it.
			break
		}
		f.knownSize += length
	}
	return sqlite3.SQLITE_OK
}

func handleRead(_ *libc.TLS, address, data uintptr, length int32, offset int64) int32 {
	f := findFile(address)
	if offset < f.pending.getEnd() && offset+int64(length) > f.pending.offset {
		if code := f.flush(); code != sqlite3.SQLITE_OK {
			return code
		}
	}
	return f.read(data, length, offset)
}

func handleTruncate(tls *libc.TLS, address uintptr, size int64) int32 {
	f := findFile(address)
	if code := f.flush(); code != sqlite3.SQLITE_OK {
		return code
	}
	f.knownSize = 0
	return getFunction[func(*libc.TLS, uintptr, int64) int32](f.inner.FxTruncate)(tls, address, size)
}

func handleFileSize(_ *libc.TLS, address, output uintptr) int32 {
	f := findFile(address)
	size, code := f.getSize()
	if f.pending.length > 0 {
		size = max(size, f.pending.getEnd())
	}
	*getPointer[int64](output) = size
	return code
}

func handleFileControl(tls *libc.TLS, address uintptr, operation int32, argument uintptr) int32 {
	f := findFile(address)
	switch operation {
	case sqlite3.SQLITE_FCNTL_CKPT_START:
		// What a failed checkpoint left in the buffer is copied again.
		f.pending.length, f.pending.isEnabled = 0, f.isCheckpointComplete()
	case sqlite3.SQLITE_FCNTL_CKPT_DONE:
		f.pending.isEnabled = false
	}
	return getFunction[func(*libc.TLS, uintptr, int32, uintptr) int32](f.inner.FxFileControl)(tls, address, operation, argument)
}
