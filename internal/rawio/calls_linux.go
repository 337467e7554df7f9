//go:build (amd64 || arm64) && !race && !asan && !msan

package rawio

import (
	"math/bits"
	"net/netip"
	"syscall"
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

// SetLock takes or releases a lock on a local file without waiting.
func SetLock(descriptor uintptr, lock *unix.Flock_t) error {
	if _, _, errno := syscall.RawSyscall(unix.SYS_FCNTL, descriptor, unix.F_SETLK, uintptr(unsafe.Pointer(lock))); errno != 0 {
		return errno
	}
	return nil
}

// SendDatagram sends data on a non-blocking UDP socket of the same address family as destination.
func SendDatagram(descriptor uintptr, data []byte, destination netip.AddrPort) error {
	address, addressBytes := unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: destination.Addr().As16()}, unix.SizeofSockaddrInet6
	if destination.Addr().Is4() {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(&address)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: destination.Addr().As4()}
		addressBytes = unix.SizeofSockaddrInet4
	}
	address.Port = swapPortBytes(destination.Port())
	_, _, errno := syscall.RawSyscall6(unix.SYS_SENDTO,
		descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), 0, uintptr(unsafe.Pointer(&address)), uintptr(addressBytes))
	if errno != 0 {
		return errno
	}
	return nil
}

// ReceiveDatagram reads from a non-blocking UDP socket. It truncates a datagram that exceeds data.
func ReceiveDatagram(descriptor uintptr, data []byte) (size int, sourcePort uint16, err error) {
	address, addressBytes := unix.RawSockaddrInet6{}, uint32(unix.SizeofSockaddrInet6)
	receivedBytes, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), 0, uintptr(unsafe.Pointer(&address)), uintptr(unsafe.Pointer(&addressBytes)))
	if errno != 0 {
		return 0, 0, errno
	}
	return int(receivedBytes), swapPortBytes(address.Port), nil
}

// swapPortBytes converts between network order and that of both supported architectures. The port has the
// same offset in the socket addresses of IPv4 and IPv6.
func swapPortBytes(port uint16) uint16 { return bits.ReverseBytes16(port) }
