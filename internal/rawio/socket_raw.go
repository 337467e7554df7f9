//go:build linux && !race

package rawio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Send offers data to a non-blocking socket, and returns how many bytes it has accepted.
func Send(descriptor uintptr, data []byte) (int, error) {
	return transferData(unix.SYS_SENDTO, descriptor, data, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}

// Receive reads the available data of a non-blocking socket. It returns syscall.EAGAIN if there is none.
func Receive(descriptor uintptr, data []byte) (int, error) {
	return transferData(unix.SYS_RECVFROM, descriptor, data, unix.MSG_DONTWAIT)
}

func transferData(number, descriptor uintptr, data []byte, flags uintptr) (int, error) {
	for {
		size, _, errno := unix.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
		if errno == 0 {
			return int(size), nil
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// SetSocketOption sets an integer option.
func SetSocketOption(descriptor uintptr, level, option int, value int32) error {
	_, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, uintptr(level), uintptr(option),
		uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
	if errno != 0 {
		return errno
	}
	return nil
}
