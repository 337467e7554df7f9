package rawio

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// request is Linux's struct iocb.
type request struct {
	_                           [2]uint64
	opcode, _                   uint16
	descriptor                  uint32
	address, size               uint64
	offset                      int64
	_                           uint64
	flags, completionDescriptor uint32
}

const (
	opcodeWrite          = 1 // IOCB_CMD_PWRITE
	flagSignalCompletion = 1 // IOCB_FLAG_RESFD
)

// completion is Linux's struct io_event. Its result is a byte count or a negated errno.
type completion struct {
	_         [2]uint64
	result, _ int64
}

// DirectFile writes and syncs with one request of Linux AIO, past the page cache. No thread waits for the disk meanwhile.
// Calls of its methods must not overlap.
type DirectFile struct {
	file *os.File
	// context is created by the first write, since Linux takes tens of milliseconds to destroy one.
	context uintptr
	// events is an eventfd. It is never read, since each completion is a new edge for the poller.
	events *os.File
	poller syscall.RawConn

	request    *request
	completion completion
	// inFlight keeps the data of the request alive, and off the stack, which can move.
	inFlight []byte
	// takeCompletionFunc is takeCompletion, bound once so that a write does not allocate a closure.
	takeCompletionFunc func(uintptr) bool
}

// OpenDirectFile opens an existing file. It fails if the file system lacks O_DIRECT.
//
// It first waits until no other DirectFile of path is open. A request keeps that lock even after its process was killed,
// so it cannot overwrite what a later process writes.
func OpenDirectFile(path string) (_ *DirectFile, err error) {
	f := &DirectFile{}
	if f.file, err = os.OpenFile(path, os.O_RDWR|unix.O_DIRECT|unix.O_DSYNC, 0); err != nil {
		return nil, err
	}
	if err := f.initialize(); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "open", Path: path, Err: err}, f.Close())
	}
	return f, nil
}

func (f *DirectFile) initialize() error {
	descriptor := f.file.Fd()
	if err := unix.Flock(int(descriptor), unix.LOCK_EX); err != nil {
		return err
	}
	eventDescriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return err
	}
	f.events, f.takeCompletionFunc = os.NewFile(uintptr(eventDescriptor), "eventfd"), f.takeCompletion
	f.request = &request{
		opcode: opcodeWrite, descriptor: uint32(descriptor), flags: flagSignalCompletion, completionDescriptor: uint32(eventDescriptor),
	}
	f.poller, err = f.events.SyscallConn()
	return err
}

// bufferPool holds the *[]byte into which unaligned data is copied.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }

// WriteSynced returns once data is durable. Its length and offset must be multiples of BlockBytes.
// It also fails if AIO is forbidden, or if fs.aio-max-nr is exhausted.
func (f *DirectFile) WriteSynced(data []byte, offset int64) error {
	if getAddress(data)%BlockBytes != 0 {
		buffer := bufferPool.Get().(*[]byte)
		defer bufferPool.Put(buffer)
		if len(*buffer) < len(data)+BlockBytes {
			*buffer = make([]byte, len(data)+BlockBytes)
		}
		aligned := (*buffer)[-getAddress(*buffer)%BlockBytes:]
		data = aligned[:copy(aligned, data)]
	}
	f.inFlight = data
	err := f.executeRequest(offset)
	if f.inFlight = nil; err != nil {
		return &fs.PathError{Op: "write", Path: f.file.Name(), Err: err}
	}
	return nil
}

func (f *DirectFile) executeRequest(offset int64) error {
	if f.context == 0 {
		if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&f.context)), 0); errno != 0 {
			return errno
		}
	}
	f.request.address, f.request.size, f.request.offset = uint64(getAddress(f.inFlight)), uint64(len(f.inFlight)), offset
	// This call must not be raw. Even with RWF_NOWAIT it blocks on a frozen file system, and can wait for the journal.
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, f.context, 1, uintptr(unsafe.Pointer(&f.request))); errno != 0 {
		return errno
	}
	switch err := f.poller.Read(f.takeCompletionFunc); {
	case err != nil:
		return err
	case f.completion.result < 0:
		return syscall.Errno(-f.completion.result)
	case f.completion.result < int64(len(f.inFlight)):
		return io.ErrShortWrite
	}
	return nil
}

// takeCompletion does not wait, since it asks for at least 0 completions.
func (f *DirectFile) takeCompletion(uintptr) (isDone bool) {
	for {
		var timeout unix.Timespec
		count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, f.context, 0, 1,
			uintptr(unsafe.Pointer(&f.completion)), uintptr(unsafe.Pointer(&timeout)), 0)
		switch errno {
		case 0:
			return count == 1
		case unix.EINTR:
		default:
			f.completion.result = -int64(errno)
			return true
		}
	}
}

// Close waits for a request that is still in flight, and releases the file.
func (f *DirectFile) Close() (err error) {
	if f.context != 0 {
		if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, f.context, 0, 0); errno != 0 {
			err = os.NewSyscallError("io_destroy", errno)
		}
		f.context = 0
	}
	if f.events != nil {
		err = errors.Join(err, f.events.Close())
	}
	return errors.Join(err, f.file.Close())
}
