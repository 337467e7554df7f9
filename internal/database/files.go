package database

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// fileMode keeps payloads private. SQLite gives the WAL the mode of the database file.
const fileMode = 0o600

// createFile creates the database file unless it exists, and returns its resolved path. It never
// opens an existing file: closing any descriptor drops all of this process's POSIX locks on it.
func createFile(path string) (string, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		switch err := createEmptyFile(path, 0); {
		case errors.Is(err, fs.ErrNotExist):
			return "", base.Errorf(base.CodeInvalidArgument, "the directory of database %q does not exist", path)
		case err != nil:
			return "", describeOpenError(path, err)
		}
	}
	return resolvePath(path)
}

func createEmptyFile(path string, extraFlags int) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|extraFlags, fileMode)
	if err != nil {
		return err
	}
	return file.Close()
}

// resolvePath returns the absolute path, without symbolic links, of an existing regular file.
func resolvePath(path string) (string, error) {
	switch info, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
		return "", base.Errorf(base.CodeInvalidArgument, "database %q: %w", path, fs.ErrNotExist)
	case err != nil:
		return "", describeOpenError(path, err)
	case !info.Mode().IsRegular():
		return "", base.Errorf(base.CodeInvalidArgument, "database path %q is not a regular file", path)
	}
	resolved, err := filepath.EvalSymlinks(path)
	if err == nil {
		resolved, err = filepath.Abs(resolved)
	}
	if err != nil {
		return "", describeOpenError(path, err)
	}
	return resolved, nil
}

// acquireLockFile excludes every other writer, in this process too. The file is never deleted, since
// two processes could then lock different files of the same name.
func acquireLockFile(path string) (*flock.Flock, error) {
	lockFile := flock.New(path+"-lock", flock.SetPermissions(fileMode))
	switch isLocked, err := lockFile.TryLock(); {
	case err != nil:
		return nil, describeOpenError(path, err)
	case !isLocked:
		return nil, base.Errorf(base.CodeDatabaseLocked, "database %q is open in another kernel, which holds %q", path, lockFile.Path())
	}
	return lockFile, nil
}

// checkForLeftoverWAL refuses a backup, which is in rollback mode, that was restored beside the WAL
// of the database that it replaces. SQLite would apply that WAL, and so mix old and new pages into
// a state that no commit produced. It must precede conn's first statement.
func checkForLeftoverWAL(conn *connection, path string) error {
	if info, err := os.Stat(path + "-wal"); err == nil && info.Size() > 0 && conn.IsInRollbackMode() {
		return base.Errorf(base.CodeCorrupt, "%q belongs to the database that %q replaced; move it and the -shm file away", path+"-wal", path)
	}
	return nil
}

// syncPath syncs a directory, or a file that SQLite does not have open.
func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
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
