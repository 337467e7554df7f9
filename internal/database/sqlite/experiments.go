package sqlite

import (
	"syscall"

	sqlite3 "modernc.org/sqlite/lib"
)

const linuxAMD64Fdatasync = 75

// syncInBackground releases outputs before they are durable, so it bounds the gain of a pipelined
// sync from above.
func (f *file) syncInBackground() int32 {
	descriptor := uintptr(getPointer[sqlite3.TunixFile](f.address).Fh)
	f.backgroundSync.Wait()
	f.backgroundSync.Go(func() { _, _, _ = syscall.Syscall(linuxAMD64Fdatasync, descriptor, 0, 0) })
	return sqlite3.SQLITE_OK
}

// syncWithoutScheduler keeps its processor, and blocks the garbage collector, for the whole sync.
func (f *file) syncWithoutScheduler() int32 {
	if _, _, errno := syscall.RawSyscall(linuxAMD64Fdatasync, uintptr(getPointer[sqlite3.TunixFile](f.address).Fh), 0, 0); errno != 0 {
		return sqlite3.SQLITE_IOERR_FSYNC
	}
	return sqlite3.SQLITE_OK
}
