package sqlite

import (
	"errors"

	"golang.org/x/sys/unix"
	sqlite3 "modernc.org/sqlite/lib"
)

// The byte ranges on which each connection in WAL mode holds a read lock while it is open.
const (
	sharedLockOffset = 0x40000002 // SHARED_FIRST, in the database file
	sharedLockBytes  = 510
	indexLockOffset  = 128 // UNIX_SHM_DMS, in the -shm file
)

// PinFiles keeps other processes from treating the WAL and its index as abandoned. SQLite's own
// locks are POSIX locks, which a process loses when any of its code closes a descriptor of the file,
// as a copy or a checksum does. The next SQLite program to close the database then deletes the WAL,
// and with it all later commits. So PinFiles adds open file description locks, which survive that.
//
// It requires the operating system's VFS, and must follow the first read in WAL mode.
func (c *Conn) PinFiles() error {
	c.isPinned = true
	return c.setPinLocks(unix.F_RDLCK)
}

func (c *Conn) unpinFiles() error { return c.setPinLocks(unix.F_UNLCK) }

func (c *Conn) setPinLocks(lockType int16) error {
	setLock := func(descriptor int32, offset, length int64) error {
		return unix.FcntlFlock(uintptr(descriptor), sqlite3.F_OFD_SETLK, &unix.Flock_t{Type: lockType, Start: offset, Len: length})
	}
	database := getPointer[sqlite3.TunixFile](c.database.address)
	return errors.Join(setLock(database.Fh, sharedLockOffset, sharedLockBytes), setLock(c.getIndexDescriptor(), indexLockOffset, 1))
}

// getIndexDescriptor requires the operating system's VFS and a mapped WAL index.
func (c *Conn) getIndexDescriptor() int32 {
	database := getPointer[sqlite3.TunixFile](c.database.address)
	return getPointer[sqlite3.TunixShmNode](getPointer[sqlite3.TunixShm](database.FpShm).FpShmNode).FhShm
}
