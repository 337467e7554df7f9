package system

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/gofrs/flock"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/rawio"
)

type systemFileSystem struct {
	hooks base.FileHooks
	// space keeps the periodic GetFreeBytes of a node from waking the runtime's monitor thread.
	space *rawio.SpaceReader
}

// NewFileSystem returns the operating system's files, with hooks applied to each.
func NewFileSystem(hooks base.FileHooks) base.FileSystem {
	return systemFileSystem{hooks: hooks, space: new(rawio.SpaceReader)}
}

func (s systemFileSystem) OpenFile(path string) (base.File, error) {
	return s.openWithFlags(path, os.O_RDWR)
}

func (s systemFileSystem) CreateFile(path string) (base.File, error) {
	return s.openWithFlags(path, os.O_RDWR|os.O_CREATE)
}

func (s systemFileSystem) openWithFlags(path string, flags int) (base.File, error) {
	file, err := os.OpenFile(path, flags, base.FileMode)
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
	lock := flock.New(path, flock.SetPermissions(base.FileMode))
	switch isLocked, err := lock.TryLock(); {
	case err != nil:
		return nil, err
	case !isLocked:
		return nil, &fs.PathError{Op: "lock", Path: path, Err: base.ErrFileLocked}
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
