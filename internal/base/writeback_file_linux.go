package base

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// writebackBytes is the number of written bytes after which a writebackFile starts their writeback.
const writebackBytes = 512 << 10

// writebackFile starts writeback in the background while it is written. A sync would otherwise queue all dirty pages at
// once, and delay the log's syncs on the same disk by hundreds of milliseconds (journal/dense-cpu.md).
type writebackFile struct {
	systemFile

	dirtyBytes atomic.Int64
	// writebackMutex is held from the start of the background goroutine to its end.
	writebackMutex sync.Mutex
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
	if f.dirtyBytes.Add(int64(count)) >= writebackBytes && f.writebackMutex.TryLock() {
		f.dirtyBytes.Store(0)
		go f.startWriteback()
	}
	return count, err
}

// startWriteback ignores errors. Without a flag that waits, sync_file_range leaves a failed write for Sync to report.
func (f *writebackFile) startWriteback() {
	defer f.writebackMutex.Unlock()
	if conn, err := f.SyscallConn(); err == nil {
		_ = conn.Control(func(descriptor uintptr) { _ = unix.SyncFileRange(int(descriptor), 0, 0, unix.SYNC_FILE_RANGE_WRITE) })
	}
}

// Close waits for the goroutine, which would otherwise close the descriptor later. That would release the POSIX locks
// that the process has taken on the file since.
func (f *writebackFile) Close() error {
	f.writebackMutex.Lock()
	defer f.writebackMutex.Unlock()
	return f.systemFile.Close()
}
