package rawio

import (
	"io/fs"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// CachedPath compares the file at a path with an earlier one, using only the directory entries and inodes that Linux has in memory.
// An open file keeps those of its path there.
type CachedPath struct {
	// path is nil if the comparison is unavailable.
	path          *byte
	device, inode uint64
}

// NewCachedPath takes the result of os.Stat for path.
func NewCachedPath(path string, info fs.FileInfo) CachedPath {
	status, hasStatus := info.Sys().(*syscall.Stat_t)
	terminated, err := unix.BytePtrFromString(path)
	if !hasStatus || err != nil {
		return CachedPath{}
	}
	return CachedPath{path: terminated, device: uint64(status.Dev), inode: status.Ino} //nolint:unconvert // Dev has 32 bits on MIPS.
}

// IsSameFile returns true if the path still names the same file. It never blocks, so it also returns false if the lookup needs a disk or a
// server, before Linux 5.12, and in a sandbox that denies openat2.
func (p CachedPath) IsSameFile() bool {
	descriptor, isOpen := p.openSameFile()
	if isOpen {
		closePathDescriptor(descriptor)
	}
	return isOpen
}

// openSameFile returns an O_PATH descriptor under the conditions of IsSameFile.
func (p CachedPath) openSameFile() (descriptor uintptr, isOpen bool) {
	const resolveCached = 0x20 // RESOLVE_CACHED
	if p.path == nil {
		return 0, false
	}
	directory, how := unix.AT_FDCWD, unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: resolveCached}
	descriptor, _, errno := unix.RawSyscall6(unix.SYS_OPENAT2,
		uintptr(directory), uintptr(unsafe.Pointer(p.path)), uintptr(unsafe.Pointer(&how)), unsafe.Sizeof(how), 0, 0)
	if errno != 0 {
		return 0, false
	}
	var emptyPath byte
	var status unix.Statx_t
	_, _, errno = unix.RawSyscall6(unix.SYS_STATX,
		descriptor, uintptr(unsafe.Pointer(&emptyPath)), unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, uintptr(unsafe.Pointer(&status)), 0)
	if errno != 0 || status.Ino != p.inode || unix.Mkdev(status.Dev_major, status.Dev_minor) != p.device {
		closePathDescriptor(descriptor)
		return 0, false
	}
	return descriptor, true
}

// closePathDescriptor cannot block. Closing an O_PATH descriptor flushes nothing, and releases no POSIX lock.
func closePathDescriptor(descriptor uintptr) {
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, descriptor, 0, 0)
}
