package system

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// Written pages are tracked in regions of 64, with one bit each.
	trackedPageBytes = 4 << 10
	regionBytes      = 64 * trackedPageBytes
	// slicePageCount is the number of written pages that the disk gets at once. A write of the log waits for at most one slice.
	slicePageCount = 64
	// maxSliceCount enlarges the slices of a large write, whose sync would otherwise be bound by the disk's latency.
	maxSliceCount = 64
	// backgroundPageCount is the number of written pages from which writeback starts without a Sync, which it keeps short. Until then,
	// adjacent and repeated writes merge into fewer requests.
	backgroundPageCount = 2048
	// maxWritebackDelay bounds a random delay before that start, since the copies of a database are written at the same time.
	maxWritebackDelay = 200 * time.Millisecond
)

// writebackFile passes its written pages to the disk in slices. A sync would otherwise queue the pages of seconds at once, and the
// log's writes would wait behind them (journal/rotation-stalls.md).
type writebackFile struct {
	systemFile

	// syncRange writes the modified pages of a range, and waits for them.
	syncRange func(offset, size int64) error

	// mutex guards the next three fields.
	mutex sync.Mutex
	// pagesByRegion marks the pages that were written since the latest writeback began, and pageCount counts them.
	pagesByRegion map[int64]uint64
	pageCount     int
	// timer is nil unless a writeback is scheduled.
	timer *time.Timer

	// writebackMutex is held during a writeback, Sync and Close, and guards writebackErr.
	writebackMutex sync.Mutex
	// writebackErr is the failure of a slice. Linux reports a lost write once, so the next Sync has to return it.
	writebackErr error
}

// EnableWriteback returns a replacement for file whose rare Sync does not monopolize the disk. It changes no guarantee. Any file
// but one of the operating system is returned as it is.
func EnableWriteback(file base.File) base.File {
	switch wrapped := file.(type) {
	case base.HookedFile:
		wrapped.File = EnableWriteback(wrapped.File)
		return wrapped
	case systemFile:
		return &writebackFile{systemFile: wrapped, syncRange: wrapped.syncRange, pagesByRegion: map[int64]uint64{}}
	}
	return file
}

// syncRange does nothing if the file is closed, or if the system or the file system lacks the call.
func (f systemFile) syncRange(offset, size int64) (err error) {
	if conn, connErr := f.SyscallConn(); connErr == nil {
		_ = conn.Control(func(descriptor uintptr) {
			err = unix.SyncFileRange(int(descriptor), offset, size, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		})
	}
	if err == nil || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EPERM) || errors.Is(err, unix.ESPIPE) || errors.Is(err, unix.EINVAL) {
		return nil
	}
	return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
}

func (f *writebackFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.systemFile.WriteAt(data, offset)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for start, end := offset, offset+int64(count); start < end; start += regionBytes - start%regionBytes {
		first, last := start%regionBytes/trackedPageBytes, min(end-1-start+start%regionBytes, regionBytes-1)/trackedPageBytes
		previous, written := f.pagesByRegion[start/regionBytes], ^uint64(0)>>(63-last+first)<<first
		f.pagesByRegion[start/regionBytes] = previous | written
		f.pageCount += bits.OnesCount64(written &^ previous)
	}
	if f.pageCount >= backgroundPageCount && f.timer == nil {
		f.timer = time.AfterFunc(rand.N(maxWritebackDelay), f.writeBackInBackground)
	}
	return count, err
}

// takeWrittenPages also cancels a scheduled writeback.
func (f *writebackFile) takeWrittenPages() (pagesByRegion map[int64]uint64, pageCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.timer != nil {
		f.timer.Stop()
	}
	pagesByRegion, pageCount = f.pagesByRegion, f.pageCount
	f.pagesByRegion, f.pageCount, f.timer = map[int64]uint64{}, 0, nil
	return pagesByRegion, pageCount
}

func (f *writebackFile) writeBackInBackground() {
	f.writebackMutex.Lock()
	defer f.writebackMutex.Unlock()
	f.writeBackLocked()
}

// writeBackLocked leaves less than one slice to the next Sync.
func (f *writebackFile) writeBackLocked() {
	pagesByRegion, totalPageCount := f.takeWrittenPages()
	var start int64
	pageCount, minPageCount := 0, max(slicePageCount, totalPageCount/maxSliceCount)
	for _, region := range slices.Sorted(maps.Keys(pagesByRegion)) {
		if pageCount == 0 {
			start = region * regionBytes
		}
		if pageCount += bits.OnesCount64(pagesByRegion[region]); pageCount >= minPageCount && f.writebackErr == nil {
			f.writebackErr, pageCount = f.syncRange(start, (region+1)*regionBytes-start), 0
		}
	}
}

func (f *writebackFile) Sync() error {
	f.writebackMutex.Lock()
	defer f.writebackMutex.Unlock()
	f.writeBackLocked()
	err := cmp.Or(f.writebackErr, f.systemFile.Sync())
	f.writebackErr = nil
	return err
}

// Close waits for a running writeback, which would otherwise close the descriptor later. That would release the POSIX
// locks that the process has taken on the file since.
func (f *writebackFile) Close() error {
	f.writebackMutex.Lock()
	defer f.writebackMutex.Unlock()
	f.takeWrittenPages()
	return f.systemFile.Close()
}
