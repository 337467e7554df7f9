package database

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// resolvePath returns the absolute path, without symbolic links, of a regular file or of a name that is free.
func resolvePath(path string) (resolved string, err error) {
	switch info, statErr := os.Stat(path); {
	case errors.Is(statErr, fs.ErrNotExist):
		if target, err := os.Readlink(path); err == nil { // The file will be created where the link points.
			if !filepath.IsAbs(target) {
				target = filepath.Join(filepath.Dir(path), target)
			}
			return resolvePath(target)
		}
		if resolved, err = filepath.EvalSymlinks(filepath.Dir(path)); errors.Is(err, fs.ErrNotExist) {
			return "", base.Errorf(base.CodeInvalidArgument, "the directory of database %q: %w", path, fs.ErrNotExist)
		}
		resolved = filepath.Join(resolved, filepath.Base(path))
	case statErr != nil:
		err = statErr
	case !info.Mode().IsRegular():
		return "", base.Errorf(base.CodeInvalidArgument, "database path %q is not a regular file", path)
	default:
		resolved, err = filepath.EvalSymlinks(path)
	}
	if err == nil {
		resolved, err = filepath.Abs(resolved)
	}
	if err != nil {
		return "", describeOpenError(path, err)
	}
	return resolved, nil
}

// requireFile fails unless the database file exists. It does not open one of the operating system's files, since
// closing any descriptor drops all of this process's POSIX locks on it.
func (f fileSet) requireFile() (err error) {
	if f.vfs == "" {
		_, err = os.Stat(f.path)
	} else if file, openErr := f.OpenFile(f.path); openErr != nil {
		err = openErr
	} else {
		err = file.Close()
	}
	if errors.Is(err, fs.ErrNotExist) {
		return base.Errorf(base.CodeInvalidArgument, "database %q: %w", f.path, fs.ErrNotExist)
	}
	return classifyError(err)
}

// createFile creates a missing database file with base.FileMode, which SQLite also gives to the WAL.
func (f fileSet) createFile() error {
	if err := f.requireFile(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := f.CreateFile(f.path)
	if err != nil {
		return err
	}
	return file.Close()
}

// ResolveFileIdentity is GetFileIdentity for a file of environment, which can replace the identity or have a file system without any.
func ResolveFileIdentity(path string, environment base.Environment) (string, error) {
	if environment.FileIdentity != "" || environment.VFS != "" {
		return environment.FileIdentity, nil
	}
	return GetFileIdentity(path)
}

// GetFileIdentity returns a text that differs for a copy of the file, even one that reuses its inode
// number, and that survives renames, remounts and reboots. It does not open the file.
func GetFileIdentity(path string) (string, error) {
	identity, err := readFileIdentity(path)
	if err != nil {
		return "", base.Errorf(base.CodeStorageFailed, "read the identity of file %q: %w", path, err)
	}
	return identity, nil
}
