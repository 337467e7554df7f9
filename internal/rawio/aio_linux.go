package rawio

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// aioRequest is Linux's struct iocb.
type aioRequest struct {
	_                           [2]uint64
	opcode, _                   uint16
	descriptor                  uint32
	address, size               uint64
	offset                      int64
	_                           uint64
	flags, completionDescriptor uint32
}

// aioCompletion is Linux's struct io_event.
type aioCompletion struct {
	_         [2]uint64
	result, _ int64
}

// aioQueue is a context of Linux AIO. Unlike a ringQueue, it wakes the runtime's monitor thread with each request, and delays the
// exit of its process by tens of milliseconds.
type aioQueue struct {
	context uintptr
	request *aioRequest
}

// openAIOQueue fails if AIO is forbidden, or if fs.aio-max-nr is exhausted.
func openAIOQueue(descriptor uintptr, eventDescriptor int) (requestQueue, error) {
	const (
		opcodeWrite          = 1 // IOCB_CMD_PWRITE
		flagSignalCompletion = 1 // IOCB_FLAG_RESFD
	)
	q := &aioQueue{request: &aioRequest{
		opcode: opcodeWrite, descriptor: uint32(descriptor), flags: flagSignalCompletion, completionDescriptor: uint32(eventDescriptor),
	}}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_setup", errno)
	}
	return q, nil
}

func (q *aioQueue) submitWrite(data []byte, offset int64) error {
	q.request.address, q.request.size, q.request.offset = uint64(getAddress(data)), uint64(len(data)), offset
	// This call must not be raw. Even with RWF_NOWAIT it blocks on a frozen file system, and can wait for the journal.
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&q.request))); errno != 0 {
		return os.NewSyscallError("io_submit", errno)
	}
	return nil
}

// takeResult does not block, since it asks for at least 0 completions.
func (q *aioQueue) takeResult() (result int64, isComplete bool) {
	for {
		var completion aioCompletion
		var timeout unix.Timespec
		count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, 1,
			uintptr(unsafe.Pointer(&completion)), uintptr(unsafe.Pointer(&timeout)), 0)
		switch errno {
		case 0:
			return completion.result, count == 1
		case unix.EINTR:
		default:
			return -int64(errno), true
		}
	}
}

func (q *aioQueue) close() error {
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0); errno != 0 {
		return os.NewSyscallError("io_destroy", errno)
	}
	return nil
}
