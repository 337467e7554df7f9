package sqlite

import (
	"sync/atomic"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// The layout of the WAL index, from https://sqlite.org/walformat.html.
const (
	indexRegionBytes      = 32 << 10
	lastFrameOffset       = 16  // mxFrame
	copiedFramesOffset    = 96  // nBackfill
	attemptedFramesOffset = 128 // nBackfillAttempted
)

// walIndex is what the write buffers need to know of the WAL index, which belongs to the database file.
type walIndex struct {
	locks indexLocks
	// region is the address of the index header, or 0 before its first use.
	region    uintptr
	walBuffer *writeBuffer
}

func (f *file) hasSharedIndex() bool { return f.inner.FiVersion >= 2 && f.inner.FxShmMap != 0 }

func (f *file) readIndexField(offset uintptr) (value uint32, ok bool) {
	if f.index.region == 0 {
		output := f.tls.Alloc(wordBytes)
		defer f.tls.Free(wordBytes)
		mapRegion := getFunction[func(tls *libc.TLS, address uintptr, index, size, extend int32, output uintptr) int32](f.inner.FxShmMap)
		if mapRegion(f.tls, f.address, 0, indexRegionBytes, 0, output) != sqlite3.SQLITE_OK || *getPointer[uintptr](output) == 0 {
			return 0, false
		}
		f.index.region = *getPointer[uintptr](output)
	}
	return atomic.LoadUint32(getPointer[uint32](f.index.region + offset)), true
}

// ResetCheckpointProgress makes the next checkpoint copy the whole WAL. A partial checkpoint does not
// sync what it copies, so a later failed sync can lose those pages, while a reader in another process
// keeps the WAL index that counts them as copied.
func (c *Conn) ResetCheckpointProgress() {
	if !c.database.hasSharedIndex() {
		return
	}
	if _, ok := c.database.readIndexField(copiedFramesOffset); ok {
		atomic.StoreUint32(getPointer[uint32](c.database.index.region+copiedFramesOffset), 0)
	}
}

// isCheckpointComplete reports whether the starting checkpoint copies the whole WAL, and thus ends
// with a sync. Without the write lock, another program could extend the WAL meanwhile.
func (f *file) isCheckpointComplete() bool {
	if !f.hasSharedIndex() {
		return true // There is no reader that could limit it.
	}
	attemptedFrames, _ := f.readIndexField(attemptedFramesOffset)
	lastFrame, ok := f.readIndexField(lastFrameOffset)
	return ok && attemptedFrames == lastFrame && f.index.locks.hasWriteLock
}
