//go:build (amd64 || arm64) && !race && !asan && !msan

package rawio

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timer sleeps on a timerfd, which wakes an idle process once. A runtime timer wakes it up to three times:
// the poller's timeout is rounded down to whole milliseconds, a second timeout covers the remainder, and
// the monitor thread has a timeout of its own.
type Timer struct {
	file *os.File
	conn syscall.RawConn
}

// NewTimer returns a Timer.
func NewTimer() (*Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &Timer{file: os.NewFile(uintptr(descriptor), "timer")}
	t.conn, _ = t.file.SyscallConn() // It fails only for a nil file.
	return t, nil
}

// Sleep returns after duration, or once the timer is closed.
func (t *Timer) Sleep(duration time.Duration) {
	deadline := time.Now().Add(duration)
	// The descriptor is never read, since each expiration is an edge for the poller.
	_ = t.conn.Read(func(descriptor uintptr) (hasElapsed bool) { // It fails only after Close.
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return true
		}
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}
		_, _, errno := syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		return errno != 0
	})
}

// Close may be called during Sleep.
func (t *Timer) Close() error { return t.file.Close() }
