package rawio

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Event is an eventfd for which one goroutine waits in the runtime's network poller. It is never read, since each
// signal is a new edge for the poller.
type Event struct {
	file *os.File
	raw  syscall.RawConn
}

// OpenEvent fails if the process has no descriptor left.
func OpenEvent() (*Event, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), "eventfd")
	raw, err := GetPolledConn(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Event{file, raw}, nil
}

// Signal does not block, and has no effect after Close.
func (e *Event) Signal() { _ = e.raw.Control(incrementEventCounter) }

func incrementEventCounter(descriptor uintptr) {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment)) // 64 bits cannot overflow.
}

// WaitUntil calls isDone at once, and then after each Signal, until it returns true or e is closed.
func (e *Event) WaitUntil(isDone func() bool) {
	_ = e.raw.Read(func(uintptr) bool { return isDone() }) // It returns the error of the closed file.
}

// Close ends WaitUntil.
func (e *Event) Close() { _ = e.file.Close() } // It holds no data.
