package system

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gulmarfreight/callkernel/internal/rawio"
)

// timerFile is a timerfd.
type timerFile struct {
	file       *os.File
	raw        syscall.RawConn
	descriptor int
}

func openTimerDescriptor() (timerDescriptor, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, err := rawio.GetPolledConn(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &timerFile{file, raw, descriptor}, nil
}

func (t *timerFile) setDelay(delay time.Duration) {
	_ = unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil) // It fails only for invalid arguments.
}

// handleExpiries never reads the descriptor: the poller is edge-triggered, and setDelay resets the expiry count.
func (t *timerFile) handleExpiries(handle func()) {
	_ = t.raw.Read(func(uintptr) (isDone bool) { // It returns the error of the closed file.
		handle()
		return false
	})
}

func (t *timerFile) close() { _ = t.file.Close() } // Nothing was written.
