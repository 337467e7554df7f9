package sqlite

import (
	"math"
	"sync/atomic"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// The layout and locks of the WAL index, from https://sqlite.org/walformat.html.
const (
	indexRegionBytes      = 32 << 10
	lastFrameOffset       = 16  // mxFrame
	copiedFramesOffset    = 96  // nBackfill
	firstReadMarkOffset   = 104 // read-mark[1]
	attemptedFramesOffset = 128 // nBackfillAttempted
	unusedReadMark        = math.MaxUint32

	writeLockIndex     = 0
	firstReadLockIndex = 3
)

// indexLocks tracks a connection's locks on the WAL index, to take fewer of them.
//
// SQLite makes six lock system calls for a write transaction: it locks a read mark to advance it,
// then holds that mark and the write lock. A read lock only keeps other connections from restarting
// the WAL or checkpointing past the snapshot. While this one holds the write lock they can do
// neither, so the write lock alone serves for both, and two calls remain.
type indexLocks struct {
	// granted has a bit for each lock that SQLite believes it holds.
	granted uint8
	// isSubstituted says that the write lock is held in place of a read lock.
	isSubstituted bool
	// region is the address of the index header, or 0 before its first use.
	region    uintptr
	walBuffer *writeBuffer
}

func (l *indexLocks) hasWriteLock() bool { return l.granted&(1<<writeLockIndex) != 0 }

func handleIndexLock(_ *libc.TLS, address uintptr, firstIndex, lockCount, flags int32) int32 {
	f := findFile(address)
	code := f.changeLocks(firstIndex, lockCount, flags)
	switch mask := uint8((1<<lockCount - 1) << firstIndex); {
	case flags&sqlite3.SQLITE_SHM_UNLOCK != 0:
		f.locks.granted &^= mask
	case code == sqlite3.SQLITE_OK:
		f.locks.granted |= mask
	}
	if !f.locks.hasWriteLock() {
		// What remains of a rolled-back transaction must not overwrite the next writer's frames.
		f.locks.walBuffer.length = 0
	}
	if f.locks.isSubstituted && f.locks.granted == 0 {
		f.locks.isSubstituted = false
		return f.lockIndex(writeLockIndex, 1, sqlite3.SQLITE_SHM_UNLOCK|sqlite3.SQLITE_SHM_EXCLUSIVE)
	}
	return code
}

func (f *file) changeLocks(firstIndex, lockCount, flags int32) int32 {
	const lockExclusive = sqlite3.SQLITE_SHM_LOCK | sqlite3.SQLITE_SHM_EXCLUSIVE
	isReadLock := firstIndex >= firstReadLockIndex && lockCount == 1
	isShared := flags&sqlite3.SQLITE_SHM_SHARED != 0
	// A checkpoint or a recovery holds another lock before it asks for a read lock.
	switch isStarting := f.locks.granted == 0; {
	case isReadLock && flags == lockExclusive && (isStarting || f.locks.isSubstituted):
		// SQLite then uses a read mark as it is, provided that there is one.
		if mark, ok := f.readIndexField(firstReadMarkOffset); ok && mark != unusedReadMark {
			return sqlite3.SQLITE_BUSY
		}
	case isReadLock && isShared && isStarting:
		if f.locks.isSubstituted = f.lockIndex(writeLockIndex, 1, lockExclusive) == sqlite3.SQLITE_OK; f.locks.isSubstituted {
			return sqlite3.SQLITE_OK
		}
	case f.locks.isSubstituted && (isReadLock && isShared || firstIndex == writeLockIndex):
		return sqlite3.SQLITE_OK
	}
	return f.lockIndex(firstIndex, lockCount, flags)
}

func (f *file) lockIndex(firstIndex, lockCount, flags int32) int32 {
	return getFunction[func(*libc.TLS, uintptr, int32, int32, int32) int32](f.inner.FxShmLock)(f.tls, f.address, firstIndex, lockCount, flags)
}

func (f *file) hasSharedIndex() bool { return f.inner.FiVersion >= 2 && f.inner.FxShmMap != 0 }

func (f *file) readIndexField(offset uintptr) (value uint32, ok bool) {
	if f.locks.region == 0 {
		output := f.tls.Alloc(wordBytes)
		defer f.tls.Free(wordBytes)
		mapRegion := getFunction[func(tls *libc.TLS, address uintptr, index, size, extend int32, output uintptr) int32](f.inner.FxShmMap)
		if mapRegion(f.tls, f.address, 0, indexRegionBytes, 0, output) != sqlite3.SQLITE_OK || *getPointer[uintptr](output) == 0 {
			return 0, false
		}
		f.locks.region = *getPointer[uintptr](output)
	}
	return atomic.LoadUint32(getPointer[uint32](f.locks.region + offset)), true
}

// ResetCheckpointProgress makes the next checkpoint copy the whole WAL. A partial checkpoint does not
// sync what it copies, so a later failed sync can lose those pages, while a reader in another process
// keeps the WAL index that counts them as copied.
func (c *Conn) ResetCheckpointProgress() {
	if !c.database.hasSharedIndex() {
		return
	}
	if _, ok := c.database.readIndexField(copiedFramesOffset); ok {
		atomic.StoreUint32(getPointer[uint32](c.database.locks.region+copiedFramesOffset), 0)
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
	return ok && attemptedFrames == lastFrame && f.locks.hasWriteLock()
}
