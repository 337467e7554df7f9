package rawio

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A request is abandoned after between half of completionTimeout and all of it. Most writes then need not
	// set the timer.
	completionTimeout = 100 * time.Millisecond
	// blockingPeriod is how long writes use blocking calls after that, so that a slow disk gets few duplicates.
	blockingPeriod = time.Second
)

// requestQueue is an interface of Linux for asynchronous writes to one file. It holds at most one request, and
// signals an eventfd when that completes.
type requestQueue interface {
	submitWrite(data []byte, offset int64) error
	// takeResult does not block. result is a byte count or a negated errno.
	takeResult() (result int64, isComplete bool)
	close() error
}

// DirectFile writes and syncs with one asynchronous request, past the page cache. No thread waits for the disk meanwhile.
// Calls of its methods must not overlap.
//
// io_uring reports a completion through the thread that submitted the request, which another goroutine can block in
// an unrelated system call. A late request is therefore abandoned, and its data is written again with a blocking call.
//
// Invariant: while a request is pending, its buffer is unchanged, and no other data is written to its range.
type DirectFile struct {
	file *os.File
	// queue is created by the first write, since Linux takes tens of milliseconds to destroy an AIO context.
	queue  requestQueue
	events eventWaiter
	// deadline precedes the expiry of the timer of events.
	deadline      time.Time
	blockingUntil time.Time

	// pendingBuffer holds the data of the pending request, or is nil. That data ends at the file offset pendingEnd.
	pendingBuffer *[]byte
	pendingEnd    int64
	// result is that of the latest completed request.
	result int64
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
	if err := errors.Join(unix.Flock(int(f.file.Fd()), unix.LOCK_EX), f.events.open()); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "open", Path: path, Err: err}, f.Close())
	}
	return f, nil
}

// openQueue prefers io_uring, which many container runtimes deny.
func openQueue(descriptor uintptr, eventDescriptor int) (requestQueue, error) {
	if queue, err := openRingQueue(descriptor, eventDescriptor); err == nil {
		return queue, nil
	}
	return openAIOQueue(descriptor, eventDescriptor)
}

// WriteSynced returns once data is durable. Its length and offset must be multiples of BlockBytes.
// It also fails if neither io_uring nor AIO is available.
func (f *DirectFile) WriteSynced(data []byte, offset int64) error {
	if offset < f.pendingEnd {
		if err := f.waitForAbandonedRequest(); err != nil {
			return err
		}
	}
	if now := time.Now(); f.takeCompletion() && !now.Before(f.blockingUntil) {
		switch err := f.executeRequest(data, offset, now); {
		case err == nil:
			return nil
		// io_uring cancels a request if it cannot start a worker, or if the submitting thread exits.
		case errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, syscall.ECANCELED):
			f.blockingUntil = time.Now().Add(blockingPeriod)
		default:
			return &fs.PathError{Op: "write", Path: f.file.Name(), Err: err}
		}
	}
	buffer := acquireWriteBuffer()
	defer releaseWriteBuffer(buffer)
	_, err := f.file.WriteAt(copyAligned(buffer, data), offset)
	return err
}

func (f *DirectFile) executeRequest(data []byte, offset int64, now time.Time) (err error) {
	if f.queue == nil {
		if f.queue, err = openQueue(f.file.Fd(), f.events.eventDescriptor); err != nil {
			return err
		}
	}
	if f.deadline.Sub(now) < completionTimeout/2 {
		f.deadline = now.Add(completionTimeout)
		if err := f.events.setTimer(completionTimeout); err != nil {
			return err
		}
	}
	buffer := acquireWriteBuffer()
	if err := f.queue.submitWrite(copyAligned(buffer, data), offset); err != nil {
		return err
	}
	f.pendingBuffer, f.pendingEnd = buffer, offset+int64(len(data))
	switch err := f.events.waitUntil(f.hasWaitEnded); {
	case f.pendingBuffer != nil:
		return cmp.Or(err, os.ErrDeadlineExceeded)
	case f.result < 0:
		return syscall.Errno(-f.result)
	case f.result < int64(len(data)):
		return io.ErrShortWrite
	}
	return nil
}

func (f *DirectFile) hasWaitEnded() bool {
	return f.takeCompletion() || time.Until(f.deadline) <= 0
}

// takeCompletion returns false while a request is pending. It does not block.
func (f *DirectFile) takeCompletion() (isComplete bool) {
	if f.pendingBuffer == nil {
		return true
	}
	if f.result, isComplete = f.queue.takeResult(); isComplete {
		releaseWriteBuffer(f.pendingBuffer)
		f.pendingBuffer, f.pendingEnd = nil, 0
	}
	return isComplete
}

// waitForAbandonedRequest ignores the request's result, since its data was written again.
func (f *DirectFile) waitForAbandonedRequest() error {
	return f.events.waitUntil(f.takeCompletion)
}

// Close waits for a request that is still pending, and releases the file.
func (f *DirectFile) Close() (err error) {
	if f.queue != nil {
		err = errors.Join(f.waitForAbandonedRequest(), f.queue.close())
		f.queue = nil
	}
	return errors.Join(err, f.events.close(), f.file.Close())
}
