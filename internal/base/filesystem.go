package base

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/gofrs/flock"

	"github.com/gulmarfreight/callkernel/internal/rawio"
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

// FileHooks injects faults into the I/O of one kernel or node. A nil hook is skipped.
type FileHooks struct {
	// BeforeWrite precedes each write. An error fails it.
	BeforeWrite func(path string, offset int64, length int) error
	// BeforeSync precedes each sync of a file. An error fails it.
	BeforeSync func(path string) error
}

func (h FileHooks) runBeforeWrite(path string, offset int64, length int) error {
	if h.BeforeWrite == nil {
		return nil
	}
	return h.BeforeWrite(path, offset, length)
}

func (h FileHooks) runBeforeSync(path string) error {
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
	return hookedFile{File: file, hooks: h, path: path}
}

type hookedFile struct {
	File
	hooks FileHooks
	path  string
}

func (f hookedFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.hooks.runBeforeWrite(f.path, offset, len(data)); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f hookedFile) Sync() error {
	if err := f.hooks.runBeforeSync(f.path); err != nil {
		return err
	}
	return f.File.Sync()
}

type systemFileSystem struct {
	hooks FileHooks
	// space keeps the periodic GetFreeBytes of a node from waking the runtime's monitor thread.
	space *rawio.SpaceReader
}

// NewSystemFileSystem returns the operating system's files, with hooks applied to each.
func NewSystemFileSystem(hooks FileHooks) FileSystem {
	return systemFileSystem{hooks: hooks, space: new(rawio.SpaceReader)}
}

func (s systemFileSystem) OpenFile(path string) (File, error) {
	return s.openWithFlags(path, os.O_RDWR)
}

func (s systemFileSystem) CreateFile(path string) (File, error) {
	return s.openWithFlags(path, os.O_RDWR|os.O_CREATE)
}

func (s systemFileSystem) openWithFlags(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags, FileMode)
	if err != nil {
		return nil, err
	}
	return s.hooks.WrapFile(systemFile{file}, path), nil
}

func (systemFileSystem) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (systemFileSystem) Remove(path string) error { return os.Remove(path) }

func (systemFileSystem) CreateDirectory(path string) error { return os.MkdirAll(path, 0o700) }

func (systemFileSystem) ListDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (systemFileSystem) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (systemFileSystem) LockFile(path string) (io.Closer, error) {
	lock := flock.New(path, flock.SetPermissions(FileMode))
	switch isLocked, err := lock.TryLock(); {
	case err != nil:
		return nil, err
	case !isLocked:
		return nil, &fs.PathError{Op: "lock", Path: path, Err: ErrFileLocked}
	}
	return lock, nil
}

type systemFile struct{ *os.File }

func (f systemFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
