package base

import (
	"errors"
	"io"
)

// FileMode keeps payloads private.
const FileMode = 0o600

// FileSystem is the access to files that the simulator can replace. A missing file is
// fs.ErrNotExist, and a full disk is syscall.ENOSPC. A created, renamed or removed name is durable
// only after SyncDirectory.
type FileSystem interface {
	// OpenFile opens an existing file for reading and writing.
	OpenFile(path string) (File, error)
	// CreateFile is like OpenFile, but creates a missing file. It keeps existing content.
	CreateFile(path string) (File, error)
	// CreateLogFile is like CreateFile. The caller must exclude other users of the file.
	CreateLogFile(path string) (LogFile, error)
	// Rename atomically replaces newPath, which is in the same directory.
	Rename(oldPath, newPath string) error
	Remove(path string) error
	// CreateDirectory creates path and its missing parents.
	CreateDirectory(path string) error
	// ListDirectory returns the sorted names of the files and directories in path.
	ListDirectory(path string) ([]string, error)
	SyncDirectory(path string) error
	// GetFreeBytes returns by how much the files in directory can grow, or math.MaxInt64 if that is unknown. It ignores user quotas.
	GetFreeBytes(directory string) int64
	// LockFile creates path if necessary, and locks it until Close or the end of the process. It returns
	// ErrFileLocked if another holder exists, in this process too.
	LockFile(path string) (io.Closer, error)
}

// ErrFileLocked is the error of FileSystem.LockFile for a lock that is held.
var ErrFileLocked = errors.New("the file is locked")

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the content and the size durable. It is the only method during which a simulator runs other
	// tasks. After an error, the unsynced writes can be lost although they stay readable and a later Sync succeeds.
	Sync() error
	Truncate(size int64) error
	Size() (int64, error)
}

// LogFile is a File with a cheaper way to write durably. Calls of WriteSynced and Close must not overlap.
type LogFile interface {
	File
	// GetBlockBytes returns the size of the blocks that a power loss during a write can damage as a whole.
	GetBlockBytes() int
	// WriteSynced is like WriteAt followed by Sync, but need not make earlier writes durable. It is fastest when it
	// overwrites whole blocks. It fails if the file no longer has its path.
	WriteSynced(data []byte, offset int64) error
}

// FileHooks injects faults into the I/O of one kernel or node. A nil hook is skipped.
type FileHooks struct {
	// BeforeWrite precedes each write. An error fails it.
	BeforeWrite func(path string, offset int64, length int) error
	// BeforeSync precedes each sync of a file. An error fails it.
	BeforeSync func(path string) error
}

// RunBeforeWrite calls BeforeWrite, if that is set.
func (h FileHooks) RunBeforeWrite(path string, offset int64, length int) error {
	if h.BeforeWrite == nil {
		return nil
	}
	return h.BeforeWrite(path, offset, length)
}

// RunBeforeSync calls BeforeSync, if that is set.
func (h FileHooks) RunBeforeSync(path string) error {
	if h.BeforeSync == nil {
		return nil
	}
	return h.BeforeSync(path)
}

// WrapFile returns file with the hooks applied.
func (h FileHooks) WrapFile(file File, path string) File {
	if h.BeforeWrite == nil && h.BeforeSync == nil {
		return file
	}
	return HookedFile{File: file, hooks: h, path: path}
}

// HookedFile is a File with FileHooks.
type HookedFile struct {
	File
	hooks FileHooks
	path  string
}

// WriteAt follows the hook BeforeWrite.
func (f HookedFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.hooks.RunBeforeWrite(f.path, offset, len(data)); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

// Sync follows the hook BeforeSync.
func (f HookedFile) Sync() error {
	if err := f.hooks.RunBeforeSync(f.path); err != nil {
		return err
	}
	return f.File.Sync()
}
