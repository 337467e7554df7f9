package sqlite

import (
	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

const writeLockIndex = 0

type indexLocks struct{ hasWriteLock bool }

func handleIndexLock(tls *libc.TLS, address uintptr, firstIndex, lockCount, flags int32) int32 {
	f := findFile(address)
	code := getFunction[func(*libc.TLS, uintptr, int32, int32, int32) int32](f.inner.FxShmLock)(tls, address, firstIndex, lockCount, flags)
	if firstIndex == writeLockIndex {
		// What remains of a rolled-back transaction must not overwrite the next writer's frames.
		f.index.walBuffer.length = 0
		f.index.locks.hasWriteLock = code == sqlite3.SQLITE_OK && flags&sqlite3.SQLITE_SHM_LOCK != 0
	}
	return code
}
