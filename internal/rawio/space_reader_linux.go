package rawio

import (
	"math/bits"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SpaceReader repeats statfs for one directory with raw system calls, if its file system answers from memory. The zero value is ready,
// and it is safe for concurrent use.
type SpaceReader struct {
	mutex sync.Mutex
	// directory is the latest argument of ReadStatus. cached is its zero value if statfs can block there.
	directory string
	cached    CachedPath
}

// ReadStatus is syscall.Statfs.
func (r *SpaceReader) ReadStatus(directory string, status *syscall.Statfs_t) error {
	r.mutex.Lock()
	isKnown, cached := r.directory == directory, r.cached
	r.mutex.Unlock()
	if isKnown && cached.readSpace(status) {
		return nil
	}
	if err := syscall.Statfs(directory, status); err != nil || isKnown && cached.path == nil {
		return err
	}
	cached = findNonblockingPath(directory)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.directory, r.cached = directory, cached
	return nil
}

// findNonblockingPath returns the zero value unless directory is on ext4 or tmpfs, whose statfs only sums counters. Other file systems
// can wait for a server or for background work, and a project quota is read from the disk.
func findNonblockingPath(directory string) CachedPath {
	const hasProjectQuota = 0x20000000 // FS_PROJINHERIT_FL
	file, err := os.Open(directory)
	if err != nil {
		return CachedPath{}
	}
	defer func() { _ = file.Close() }() // Nothing was written.
	var status unix.Statfs_t
	info, err := file.Stat()
	// On 32-bit systems, syscall.Statfs_t belongs to another system call.
	if bits.UintSize != 64 || err != nil || unix.Fstatfs(int(file.Fd()), &status) != nil {
		return CachedPath{}
	}
	flags, err := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS)
	isNonblocking := status.Type == unix.TMPFS_MAGIC || status.Type == unix.EXT4_SUPER_MAGIC && err == nil && flags&hasProjectQuota == 0
	if cached := NewCachedPath(directory, info); isNonblocking && cached.IsSameFile() {
		return cached
	}
	return CachedPath{}
}

// readSpace requires a result of findNonblockingPath. It returns false under the same conditions as IsSameFile.
func (p CachedPath) readSpace(status *syscall.Statfs_t) (isRead bool) {
	descriptor, isOpen := p.openSameFile()
	if !isOpen {
		return false
	}
	defer closePathDescriptor(descriptor)
	_, _, errno := unix.RawSyscall(unix.SYS_FSTATFS, descriptor, uintptr(unsafe.Pointer(status)), 0)
	return errno == 0
}
