//go:build (amd64 || arm64) && !race && !asan && !msan

package rawio

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// IsSupported reports whether the calls bypass the scheduler, and [StartSyncThread] works.
const IsSupported = true

// Read reads from a non-blocking descriptor.
func Read(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, data)
}

// Write writes to a non-blocking descriptor.
func Write(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, data)
}

func transferBytes(number, descriptor uintptr, data []byte) (int, error) {
	size, _, errno := syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return -1, errno
	}
	return int(size), nil
}

// SetSocketOption sets an integer option of a socket.
func SetSocketOption(descriptor uintptr, level, name int, value int32) error {
	_, _, errno := syscall.RawSyscall6(unix.SYS_SETSOCKOPT,
		descriptor, uintptr(level), uintptr(name), uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// sleepOnProcessor sleeps without releasing the goroutine's processor. It does not delay garbage
// collection, since the runtime's preemption signal ends the sleep.
func sleepOnProcessor(duration time.Duration) {
	timeout := unix.NsecToTimespec(int64(duration))
	_, _, _ = syscall.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
}

// SetLock takes or releases a lock on a local file without waiting.
func SetLock(descriptor uintptr, lock *unix.Flock_t) error {
	if _, _, errno := syscall.RawSyscall(unix.SYS_FCNTL, descriptor, unix.F_SETLK, uintptr(unsafe.Pointer(lock))); errno != 0 {
		return errno
	}
	return nil
}
