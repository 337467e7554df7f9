package rawio

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// IsDirty reports whether the operating system has yet to write back every page of a file from start to end. It never waits for the disk.
// It reports false on tmpfs, and before Linux 6.5, which added cachestat.
func IsDirty(descriptor int, start, end int64) bool {
	pageBytes := int64(os.Getpagesize())
	span, counts := unix.CachestatRange{Off: uint64(start), Len: uint64(end - start)}, unix.Cachestat_t{}
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, uintptr(descriptor), uintptr(unsafe.Pointer(&span)), uintptr(unsafe.Pointer(&counts)), 0, 0, 0)
	return errno == 0 && counts.Dirty == uint64((end-1)/pageBytes-start/pageBytes+1)
}
