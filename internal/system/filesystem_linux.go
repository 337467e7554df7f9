package system

import (
	"io/fs"
	"syscall"
)

// Sync omits the timestamps, which would cost a commit of the file system's journal. On other systems
// os.File.Sync applies, which also flushes the drive's cache on macOS.
func (f systemFile) Sync() error {
	if err := syscall.Fdatasync(int(f.Fd())); err != nil {
		return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return nil
}
