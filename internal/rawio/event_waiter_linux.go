package rawio

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// eventWaiter waits in the runtime's network poller for an eventfd and a timerfd together. A read deadline would be a
// runtime timer, whose presence makes the idle threads interrupt each other (journal/io-uring.md).
//
// Neither descriptor is ever read, since each signal and each expiry is a new edge for the poller.
type eventWaiter struct {
	eventDescriptor, timerDescriptor, epollDescriptor int
	// files has the eventfd, the timerfd and an epoll instance that contains both.
	files  []*os.File
	poller syscall.RawConn
}

func (w *eventWaiter) open() error {
	var eventErr, timerErr, epollErr error
	w.eventDescriptor, eventErr = unix.Eventfd(0, unix.EFD_CLOEXEC)
	w.timerDescriptor, timerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	w.epollDescriptor, epollErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	// The runtime polls only the descriptor that is non-blocking.
	err := errors.Join(eventErr, timerErr, epollErr, unix.SetNonblock(w.epollDescriptor, true))
	for _, descriptor := range []int{w.eventDescriptor, w.timerDescriptor} {
		err = errors.Join(err, unix.EpollCtl(w.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}))
	}
	for _, descriptor := range []int{w.eventDescriptor, w.timerDescriptor, w.epollDescriptor} {
		if descriptor >= 0 {
			w.files = append(w.files, os.NewFile(uintptr(descriptor), "events"))
		}
	}
	if err != nil {
		return err
	}
	w.poller, err = GetPolledConn(w.files[len(w.files)-1])
	return err
}

// setTimer replaces the timer's expiry.
func (w *eventWaiter) setTimer(delay time.Duration) error {
	return unix.TimerfdSettime(w.timerDescriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
}

// waitUntil calls isDone at once, and then after each signal or expiry until it returns true.
func (w *eventWaiter) waitUntil(isDone func() bool) error {
	return w.poller.Read(func(uintptr) bool {
		// An emulated kernel may not signal an epoll instance that is already ready. With a timeout of 0, this call cannot block.
		var events [2]unix.EpollEvent
		_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(w.epollDescriptor), uintptr(unsafe.Pointer(&events)), uintptr(len(events)), 0, 0, 0)
		return isDone()
	})
}

func (w *eventWaiter) close() (err error) {
	for _, file := range w.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
