package sqlite

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"

	"github.com/gulmarfreight/callkernel/internal/rawio"
)

// This file routes the system calls of a small commit through package rawio: two locks on the WAL
// index, one write and one sync.

// The bytes of the WAL index file that stand for its locks.
const (
	firstIndexLockOffset = 120
	indexLockCount       = 8
)

// installFcntl replaces the unix VFS's fcntl. That affects the whole process, and changes no result.
func installFcntl(tls *libc.TLS) error {
	if !rawio.IsSupported {
		return nil
	}
	var name buffer
	defer name.free(tls)
	if err := name.setText(tls, "fcntl"); err != nil {
		return err
	}
	vfs := findUnixVFS(tls)
	setSystemCall := getFunction[func(tls *libc.TLS, vfs, name, function uintptr) int32](getPointer[sqlite3.Tsqlite3_vfs](vfs).FxSetSystemCall)
	return checkCode(tls, setSystemCall(tls, vfs, name.address, getFunctionAddress(handleFcntl)))
}

func findUnixVFS(tls *libc.TLS) uintptr {
	name := tls.Alloc(wordBytes)
	defer tls.Free(wordBytes)
	copy(getBytes(name, wordBytes), "unix\x00")
	return sqlite3.Xsqlite3_vfs_find(tls, name)
}

// handleFcntl singles out the locks on a WAL index. That file is always local, so they never block.
func handleFcntl(tls *libc.TLS, descriptor, command int32, arguments uintptr) int32 {
	if command != unix.F_SETLK {
		return libc.Xfcntl(tls, descriptor, command, arguments)
	}
	lock := getPointer[unix.Flock_t](libc.VaUintptr(new(arguments)))
	if lock.Start < firstIndexLockOffset || lock.Start >= firstIndexLockOffset+indexLockCount {
		return libc.Xfcntl(tls, descriptor, command, arguments)
	}
	if err := rawio.SetLock(uintptr(descriptor), lock); err != nil {
		setErrno(tls, err)
		return -1
	}
	return 0
}

func setErrno(tls *libc.TLS, err error) {
	errno := syscall.EIO
	errors.As(err, &errno)
	*getErrno(tls) = int32(errno)
}

// startSyncThread gives the WAL a thread, if the unix VFS alone handles it.
func (c *Conn) startSyncThread() (err error) {
	output := c.tls.Alloc(wordBytes)
	defer c.tls.Free(wordBytes)
	if code := sqlite3.Xsqlite3_file_control(c.tls, c.handle, 0, sqlite3.SQLITE_FCNTL_VFS_POINTER, output); code != sqlite3.SQLITE_OK {
		return newError(c.tls, code)
	}
	hasHooks := c.wal.hooks.BeforeWrite != nil || c.wal.hooks.BeforeSync != nil
	if rawio.IsSupported && !hasHooks && *getPointer[uintptr](output) == findUnixVFS(c.tls) {
		c.wal.syncThread, err = rawio.StartSyncThread(uintptr(getPointer[sqlite3.TunixFile](c.wal.address).Fh))
	}
	return err
}

const (
	// The process counts as mostly idle while at least minLongGapShare of the times between syncs
	// reach longSyncGap. Their mean would not tell random arrivals from one client that waits for each
	// result, whose gaps are as long on average but uniform.
	longSyncGap     = 4 * time.Millisecond
	minLongGapShare = 0.1
	// gapSmoothingFactor is the inverse weight of a new gap in that share.
	gapSmoothingFactor = 128
)

// syncHistory recognizes commits between which the process is idle. Only those gain from the
// sync thread; to others it adds the latency of two thread wake-ups.
type syncHistory struct {
	endedAt      time.Time
	longGapShare float64
}

func (h *syncHistory) recordStart() (isSparse bool) {
	h.longGapShare -= h.longGapShare / gapSmoothingFactor
	if time.Since(h.endedAt) >= longSyncGap {
		h.longGapShare += 1.0 / gapSmoothingFactor
	}
	return h.longGapShare >= minLongGapShare
}

func (h *syncHistory) recordEnd() { h.endedAt = time.Now() }

// syncOnThread flushes and syncs a sparse commit that only overwrites. If isHandled is false, the
// buffer is unchanged. A file's first sync, with which the VFS also syncs the directory, never
// qualifies, because knownSize is still 0.
func (f *file) syncOnThread() (code int32, isHandled bool) {
	pending, isSparse := &f.pending, f.syncHistory.recordStart()
	if f.syncedBytes > windowBytes || pending.length == 0 || pending.getEnd() > f.knownSize {
		return 0, false
	}
	if !isSparse {
		rawio.HoldProcessor() // Frequent small commits use ordinary system calls.
		return 0, false
	}
	err := f.syncThread.WriteAndSync(getBytes(pending.data, int(pending.length)), pending.offset)
	if errors.Is(err, rawio.ErrIncompleteWrite) {
		return 0, false
	}
	pending.offset, pending.length = pending.getEnd(), 0
	if err != nil {
		setErrno(f.tls, err)
		return sqlite3.SQLITE_IOERR_FSYNC, true
	}
	return sqlite3.SQLITE_OK, true
}
