package base

import (
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// writebackBytes is the number of written bytes from which a sync would delay other users of the disk.
	writebackBytes = 1 << 20
	// Writeback starts between minWritebackDelay and maxWritebackDelay later. Meanwhile, adjacent and repeated writes merge into
	// fewer requests. The delay is random because the copies of a database are written at the same time.
	minWritebackDelay, maxWritebackDelay = 50 * time.Millisecond, 250 * time.Millisecond
)

// writebackFile starts writeback in the background while it is written. A sync would otherwise queue the dirty pages of
// seconds at once, and the log's writes would wait behind them (journal/rotation-stalls.md).
type writebackFile struct {
	systemFile

	// mutex guards dirtyBytes and timer.
	mutex sync.Mutex
	// dirtyBytes counts the bytes that were written since the latest writeback or sync began.
	dirtyBytes int
	// timer is nil unless a writeback is scheduled.
	timer *time.Timer
	// descriptorMutex is held during a writeback and during Close.
	descriptorMutex sync.Mutex
}

// EnableWriteback returns a replacement for file that spreads the I/O of a rare Sync over the writes before it. It
// changes no guarantee. Any file but one of the operating system is returned as it is.
func EnableWriteback(file File) File {
	switch wrapped := file.(type) {
	case hookedFile:
		wrapped.File = EnableWriteback(wrapped.File)
		return wrapped
	case systemFile:
		return &writebackFile{systemFile: wrapped}
	}
	return file
}

func (f *writebackFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.systemFile.WriteAt(data, offset)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.dirtyBytes += count; f.dirtyBytes >= writebackBytes && f.timer == nil {
		f.timer = time.AfterFunc(minWritebackDelay+rand.N(maxWritebackDelay-minWritebackDelay), f.startWriteback)
	}
	return count, err
}

func (f *writebackFile) resetSchedule() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.timer != nil {
		f.timer.Stop()
	}
	f.dirtyBytes, f.timer = 0, nil
}

// startWriteback ignores errors, also that of a closed file. Without a flag that waits, sync_file_range leaves a failed
// write for Sync to report.
func (f *writebackFile) startWriteback() {
	f.descriptorMutex.Lock()
	defer f.descriptorMutex.Unlock()
	f.resetSchedule()
	if conn, err := f.SyscallConn(); err == nil {
		_ = conn.Control(func(descriptor uintptr) { _ = unix.SyncFileRange(int(descriptor), 0, 0, unix.SYNC_FILE_RANGE_WRITE) })
	}
}

func (f *writebackFile) Sync() error {
	f.resetSchedule()
	return f.systemFile.Sync()
}

// Close waits for a running startWriteback, which would otherwise close the descriptor later. That would release the POSIX
// locks that the process has taken on the file since.
func (f *writebackFile) Close() error {
	f.descriptorMutex.Lock()
	defer f.descriptorMutex.Unlock()
	f.resetSchedule()
	return f.systemFile.Close()
}
