//go:build !linux || race

package rawio

import (
	"errors"
	"syscall"
)

// The race detector needs these ordinary calls, from which it learns that a send precedes its receipt.

// Send offers data to a non-blocking socket, and returns how many bytes it has accepted.
func Send(descriptor uintptr, data []byte) (int, error) {
	return transferData(syscall.Write, descriptor, data)
}

// Receive reads the available data of a non-blocking socket. It returns syscall.EAGAIN if there is none.
func Receive(descriptor uintptr, data []byte) (int, error) {
	return transferData(syscall.Read, descriptor, data)
}

func transferData(call func(int, []byte) (int, error), descriptor uintptr, data []byte) (int, error) {
	for {
		if size, err := call(int(descriptor), data); !errors.Is(err, syscall.EINTR) {
			return max(size, 0), err
		}
	}
}

// SetSocketOption sets an integer option.
func SetSocketOption(descriptor uintptr, level, option int, value int32) error {
	return syscall.SetsockoptInt(int(descriptor), level, option, int(value))
}
