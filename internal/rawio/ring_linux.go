package rawio

import (
	"errors"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ringParameters is Linux's struct io_uring_params. The fields of its two queues are offsets in the mapping of the rings.
type ringParameters struct {
	_, completionCount uint32
	_                  [3]uint32
	features           uint32
	_                  [4]uint32
	submission         struct {
		_, tail uint32
		_       [4]uint32
		indexes uint32
		_       [3]uint32
	}
	completion struct {
		head, tail uint32
		_          [3]uint32
		entries    uint32
		_          [4]uint32
	}
}

// ringRequest is Linux's struct io_uring_sqe.
type ringRequest struct {
	opcode, flags uint8
	_             uint16
	descriptor    uint32
	offset        int64
	address       uint64
	size          uint32
	_             [9]uint32
}

// ringCompletion is Linux's struct io_uring_cqe.
type ringCompletion struct {
	_         uint64
	result, _ int32
}

// ringQueue is an io_uring with one submission entry. The submission ring's only index stays 0, which refers to that entry.
type ringQueue struct {
	descriptor     uintptr
	fileDescriptor uint32
	parameters     ringParameters
	// rings and requests are memory that is shared with Linux.
	rings, requests []byte
}

// openRingQueue fails if io_uring is forbidden, or before Linux 5.12.
func openRingQueue(descriptor uintptr, eventDescriptor int) (requestQueue, error) {
	q := &ringQueue{fileDescriptor: uint32(descriptor)}
	var errno unix.Errno
	if q.descriptor, _, errno = unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&q.parameters)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	if err := q.initialize(int32(eventDescriptor)); err != nil {
		return nil, errors.Join(err, q.close())
	}
	return q, nil
}

func (q *ringQueue) initialize(eventDescriptor int32) (err error) {
	const (
		requiredFeatures = 1<<0 | 1<<9 // IORING_FEAT_SINGLE_MMAP and IORING_FEAT_NATIVE_WORKERS
		requestsOffset   = 0x10000000  // IORING_OFF_SQES
		registerEventfd  = 4           // IORING_REGISTER_EVENTFD
		protection       = unix.PROT_READ | unix.PROT_WRITE
	)
	p := &q.parameters
	if p.features&requiredFeatures != requiredFeatures {
		return errors.ErrUnsupported
	}
	ringBytes := max(p.submission.indexes+4, p.completion.entries+p.completionCount*uint32(unsafe.Sizeof(ringCompletion{})))
	if q.rings, err = unix.Mmap(int(q.descriptor), 0, int(ringBytes), protection, unix.MAP_SHARED); err != nil {
		return err
	}
	if q.requests, err = unix.Mmap(int(q.descriptor), requestsOffset, int(unsafe.Sizeof(ringRequest{})), protection, unix.MAP_SHARED); err != nil {
		return err
	}
	_, _, errno := unix.Syscall6(unix.SYS_IO_URING_REGISTER, q.descriptor, registerEventfd, uintptr(unsafe.Pointer(&eventDescriptor)), 1, 0, 0)
	if errno != 0 {
		return os.NewSyscallError("io_uring_register", errno)
	}
	return nil
}

func (q *ringQueue) getCounter(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&q.rings[offset]))
}

func (q *ringQueue) submitWrite(data []byte, offset int64) error {
	const (
		opcodeWrite = 23     // IORING_OP_WRITE
		flagAsync   = 1 << 4 // IOSQE_ASYNC
	)
	*(*ringRequest)(unsafe.Pointer(&q.requests[0])) = ringRequest{
		opcode: opcodeWrite, flags: flagAsync, descriptor: q.fileDescriptor, offset: offset, address: uint64(getAddress(data)), size: uint32(len(data)),
	}
	tail := q.getCounter(q.parameters.submission.tail)
	tail.Add(1)
	// This call cannot block: with flagAsync it only queues the request for a worker thread of Linux, which enters the file system.
	if _, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, q.descriptor, 1, 0, 0, 0, 0); errno != 0 {
		tail.Store(tail.Load() - 1)
		return os.NewSyscallError("io_uring_enter", errno)
	}
	return nil
}

func (q *ringQueue) takeResult() (result int64, isComplete bool) {
	offsets := &q.parameters.completion
	head := q.getCounter(offsets.head)
	if head.Load() == q.getCounter(offsets.tail).Load() {
		return 0, false
	}
	completions := unsafe.Slice((*ringCompletion)(unsafe.Pointer(&q.rings[offsets.entries])), q.parameters.completionCount)
	result = int64(completions[head.Load()%q.parameters.completionCount].result)
	head.Add(1)
	return result, true
}

func (q *ringQueue) close() (err error) {
	for _, mapping := range [][]byte{q.rings, q.requests} {
		if mapping != nil {
			err = errors.Join(err, unix.Munmap(mapping))
		}
	}
	return errors.Join(err, unix.Close(int(q.descriptor)))
}
