package system

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/rawio"
)

// ErrFileReplaced is in the chain of the error of FilePresence.CheckFiles.
var ErrFileReplaced = errors.New("was deleted, moved or replaced while the database was open")

// FilePresence detects files of the operating system that were deleted or replaced while they are open. Writes and syncs
// still succeed then, but the next start does not find them. The zero value checks no file.
type FilePresence struct{ openFiles []recordedFile }

type recordedFile struct {
	path   string
	info   fs.FileInfo
	cached rawio.CachedPath
}

// RecordFiles makes CheckFiles expect the files that now have paths.
func (p *FilePresence) RecordFiles(paths ...string) error {
	var openFiles []recordedFile
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		openFiles = append(openFiles, recordedFile{path, info, rawio.NewCachedPath(path, info)})
	}
	p.openFiles = openFiles
	return nil
}

// CheckFiles fails with CodeStorageFailed if a file no longer has its path. It is safe for concurrent use.
func (p *FilePresence) CheckFiles() error {
	for _, file := range p.openFiles {
		if file.cached.IsSameFile() { // os.Stat would wake the runtime's monitor thread (journal/file-checks.md).
			continue
		}
		current, err := os.Stat(file.path)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || err == nil && !os.SameFile(file.info, current) {
			return base.Errorf(base.CodeStorageFailed, "%q %w", file.path, ErrFileReplaced)
		}
	}
	return nil
}
