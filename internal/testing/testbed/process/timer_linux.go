package process

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Timer sleeps on a timerfd. In an idle process a runtime timer is up to a millisecond late, which a load
// generator would count as latency, and wakes the process up to three times, which it would count as CPU time.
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
		return unix.TimerfdSettime(int(descriptor), 0, &setting, nil) != nil
	})
}

// Close may be called during Sleep.
func (t *Timer) Close() error { return t.file.Close() }
