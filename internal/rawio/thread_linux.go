//go:build (amd64 || arm64) && !race && !asan && !msan

package rawio

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime keeps these two functions available to other packages (go.dev/issue/67401).

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// eventBytes is the size of an eventfd's counter.
const eventBytes = 8

// SyncThread writes and syncs one file. To the runtime it is a goroutine in a single system call that
// lasts until Close, so a slow disk holds up neither other goroutines nor garbage collection. Its
// methods must not be called concurrently.
type SyncThread struct {
	// requestEvent is a blocking eventfd. completionEvent is one that completionFile has registered
	// with the network poller. It is never read: each write is an edge for the poller, and a read
	// would wake a thread to report the descriptor as writable.
	file, requestEvent, completionEvent uintptr
	completionFile                      *os.File
	completionConn                      syscall.RawConn
	exited                              chan struct{}
	// pendingCount is 1 from a request to its completion. It is no atomic.Bool, whose methods can
	// grow the stack in a build without inlining.
	pendingCount uint32

	// The thread owns these fields from a request to its completion.
	data         []byte
	offset       int64
	isClosing    bool
	writtenBytes int
	syncErrno    syscall.Errno
}

// StartSyncThread starts a thread for the descriptor file, which must stay open during WriteAndSync.
func StartSyncThread(file uintptr) (*SyncThread, error) {
	requestEvent, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	completionEvent, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(requestEvent))
	}
	t := &SyncThread{
		file: file, requestEvent: uintptr(requestEvent), completionEvent: uintptr(completionEvent),
		completionFile: os.NewFile(uintptr(completionEvent), "sync completion"), exited: make(chan struct{}),
	}
	t.completionConn, _ = t.completionFile.SyscallConn() // It fails only for a nil file.
	go func() {
		t.serveRequests()
		close(t.exited)
	}()
	return t, nil
}

// WriteAndSync writes data at offset and calls fdatasync. Any error other than [ErrIncompleteWrite]
// means that the sync has failed.
func (t *SyncThread) WriteAndSync(data []byte, offset int64) error {
	t.data, t.offset = data, offset
	isRequested := false
	// Read forgets earlier readiness, so the request is made inside it.
	err := t.completionConn.Read(func(uintptr) (isComplete bool) {
		if !isRequested {
			isRequested = true
			atomic.StoreUint32(&t.pendingCount, 1)
			signalEvent(t.requestEvent)
			return false
		}
		return atomic.LoadUint32(&t.pendingCount) == 0
	})
	switch {
	case err != nil:
		return err
	case t.writtenBytes != len(data):
		return ErrIncompleteWrite
	case t.syncErrno != 0:
		return t.syncErrno
	}
	return nil
}

// Close ends the thread. It does not close the file.
func (t *SyncThread) Close() error {
	t.isClosing = true
	signalEvent(t.requestEvent)
	<-t.exited
	return errors.Join(unix.Close(int(t.requestEvent)), t.completionFile.Close())
}

// serveRequests runs without a processor. It must not allocate, store a pointer or grow the stack,
// and so calls only nosplit functions.
//
//go:nosplit
//go:nocheckptr
func (t *SyncThread) serveRequests() {
	enterBlockingSyscall()
	for {
		if !consumeEvent(t.requestEvent) {
			continue // A signal has interrupted the wait.
		}
		if t.isClosing {
			break
		}
		size, _, _ := syscall.RawSyscall6(unix.SYS_PWRITE64,
			t.file, uintptr(unsafe.Pointer(unsafe.SliceData(t.data))), uintptr(len(t.data)), uintptr(t.offset), 0, 0)
		t.writtenBytes, t.syncErrno = int(size), unix.EINTR
		for t.writtenBytes == len(t.data) && t.syncErrno == unix.EINTR {
			_, _, t.syncErrno = syscall.RawSyscall6(unix.SYS_FDATASYNC, t.file, 0, 0, 0, 0, 0)
		}
		atomic.StoreUint32(&t.pendingCount, 0)
		signalEvent(t.completionEvent)
	}
	exitSyscall()
}

// signalEvent cannot fail, since the 64-bit counter of event cannot overflow.
//
//go:nosplit
//go:nocheckptr
func signalEvent(event uintptr) {
	increment := uint64(1)
	_, _, _ = syscall.RawSyscall6(unix.SYS_WRITE, event, uintptr(unsafe.Pointer(&increment)), eventBytes, 0, 0, 0)
}

//go:nosplit
//go:nocheckptr
func consumeEvent(event uintptr) (wasSignalled bool) {
	var counter uint64
	_, _, errno := syscall.RawSyscall6(unix.SYS_READ, event, uintptr(unsafe.Pointer(&counter)), eventBytes, 0, 0, 0)
	return errno == 0
}
