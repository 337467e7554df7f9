package base

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// FilePresence detects files of the operating system that were deleted or replaced while they are open. Writes and syncs
// still succeed then, but the next start does not find them. The zero value checks no file.
type FilePresence struct{ openFiles map[string]fs.FileInfo }

// RecordFiles makes CheckFiles expect the files that now have paths.
func (p *FilePresence) RecordFiles(paths ...string) error {
	openFiles := map[string]fs.FileInfo{}
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		openFiles[path] = info
	}
	p.openFiles = openFiles
	return nil
}

// CheckFiles fails with CodeStorageFailed if a file no longer has its path. It is safe for concurrent use.
func (p *FilePresence) CheckFiles() error {
	for path, opened := range p.openFiles {
		current, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || err == nil && !os.SameFile(opened, current) {
			return Errorf(CodeStorageFailed, "%q was deleted, moved or replaced while the database was open", path)
		}
	}
	return nil
}
