package sqlite

import (
	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// SQLite begins a write transaction as a reader: it locks a read mark, updates and unlocks it, and
// takes a shared lock on it. Only then does it take the write lock. With the two releases, that is six
// system calls. This file takes the write lock first, which leaves two (journal/small-commits.md).
//
// The shared lock prevents a restart of the WAL, and a checkpoint beyond the reader's snapshot. The
// write lock implies both: a restart requires it, and its holder's snapshot is the end of the WAL.
// Other connections see an ordinary writer, since no read mark is written without its lock.

// The locks of the WAL index, from https://sqlite.org/walformat.html.
const (
	writeLockIndex = 0
	// firstMarkLockIndex is WAL_READ_LOCK(1). Read lock 0, which bypasses the WAL, is never implied.
	firstMarkLockIndex = 4
	markLockCount      = 4

	lockExclusive   = sqlite3.SQLITE_SHM_LOCK | sqlite3.SQLITE_SHM_EXCLUSIVE
	unlockExclusive = sqlite3.SQLITE_SHM_UNLOCK | sqlite3.SQLITE_SHM_EXCLUSIVE
	lockShared      = sqlite3.SQLITE_SHM_LOCK | sqlite3.SQLITE_SHM_SHARED
	unlockShared    = sqlite3.SQLITE_SHM_UNLOCK | sqlite3.SQLITE_SHM_SHARED
)

// indexLocks records why a connection holds the VFS's write lock.
type indexLocks struct {
	// hasEarlyWriteLock lasts from RunWithWriteLock until SQLite requests the lock, and hasWriteLock
	// from then until SQLite releases it.
	hasEarlyWriteLock, hasWriteLock bool
	// hasImpliedReadLock says that SQLite was granted a shared lock that the VFS does not hold.
	hasImpliedReadLock bool
	// refusedMarkCount counts the updates of read marks that were refused under the early write lock.
	refusedMarkCount int
}

func (l *indexLocks) needsWriteLock() bool {
	return l.hasEarlyWriteLock || l.hasWriteLock || l.hasImpliedReadLock
}

// RunWithWriteLock calls begin, which executes BEGIN IMMEDIATE, with the write lock already taken. If
// that lock is not free, SQLite waits for it in the ordinary way. It must follow AttachWAL.
func (c *Conn) RunWithWriteLock(begin func() error) error {
	f, locks := c.database, &c.database.index.locks
	if !f.hasSharedIndex() || locks.needsWriteLock() || f.lockIndex(writeLockIndex, 1, lockExclusive) != sqlite3.SQLITE_OK {
		return begin()
	}
	locks.hasEarlyWriteLock, locks.refusedMarkCount = true, 0
	err := begin()
	if locks.hasEarlyWriteLock {
		locks.hasEarlyWriteLock = false
		f.releaseUnusedWriteLock() // begin has failed, and err is the cause.
	}
	return err
}

func handleIndexLock(_ *libc.TLS, address uintptr, firstIndex, lockCount, flags int32) int32 {
	f := findFile(address)
	switch {
	case firstIndex == writeLockIndex:
		return f.handleWriteLock(flags)
	case firstIndex >= firstMarkLockIndex && lockCount == 1:
		return f.handleMarkLock(firstIndex, flags)
	default:
		return f.lockIndex(firstIndex, lockCount, flags)
	}
}

func (f *file) handleWriteLock(flags int32) (code int32) {
	// What remains of a rolled-back transaction must not overwrite the next writer's frames.
	f.index.walBuffer.length = 0
	locks := &f.index.locks
	if flags == unlockExclusive {
		locks.hasWriteLock = false
		return f.releaseUnusedWriteLock()
	}
	if !locks.needsWriteLock() {
		code = f.lockIndex(writeLockIndex, 1, flags)
	}
	locks.hasEarlyWriteLock, locks.hasWriteLock = false, code == sqlite3.SQLITE_OK
	return code
}

func (f *file) handleMarkLock(index, flags int32) int32 {
	switch locks := &f.index.locks; {
	case flags == lockExclusive && locks.hasEarlyWriteLock && locks.refusedMarkCount < markLockCount:
		// SQLite then shares an older mark. If there is none, it repeats the request, which reaches the VFS.
		locks.refusedMarkCount++
		return sqlite3.SQLITE_BUSY
	case flags == lockShared && locks.hasEarlyWriteLock:
		locks.hasImpliedReadLock = true
		return sqlite3.SQLITE_OK
	case flags == unlockShared && locks.hasImpliedReadLock:
		locks.hasImpliedReadLock = false
		return f.releaseUnusedWriteLock()
	default:
		return f.lockIndex(index, 1, flags)
	}
}

func (f *file) releaseUnusedWriteLock() int32 {
	if f.index.locks.needsWriteLock() {
		return sqlite3.SQLITE_OK
	}
	return f.lockIndex(writeLockIndex, 1, unlockExclusive)
}

func (f *file) lockIndex(firstIndex, lockCount, flags int32) int32 {
	return getFunction[func(*libc.TLS, uintptr, int32, int32, int32) int32](f.inner.FxShmLock)(f.tls, f.address, firstIndex, lockCount, flags)
}
