package rawio

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// createCachedPath returns an open file in a new subdirectory of parent.
func createCachedPath(t *testing.T, parent string) (*os.File, CachedPath) {
	t.Helper()
	path := filepath.Join(parent, "data", "file")
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	file, err := os.Create(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	info, err := file.Stat()
	require.NoError(t, err)
	cached := NewCachedPath(path, info)
	if !cached.IsSameFile() {
		t.Skip("this system cannot look up a path with RESOLVE_CACHED")
	}
	return file, cached
}

func TestCachedPathNoticesEachChangeAtOnce(t *testing.T) {
	for name, change := range map[string]func(path string) error{
		"deleted file":    os.Remove,
		"moved file":      func(path string) error { return os.Rename(path, path+".old") },
		"moved directory": func(path string) error { return os.Rename(filepath.Dir(path), filepath.Dir(path)+".old") },
		"replaced file": func(path string) error {
			if err := os.WriteFile(path+".new", nil, 0o600); err != nil {
				return err
			}
			return os.Rename(path+".new", path)
		},
	} {
		t.Run(name, func(t *testing.T) {
			file, cached := createCachedPath(t, t.TempDir())
			require.NoError(t, change(file.Name()))
			require.False(t, cached.IsSameFile())
		})
	}
}

func TestCachedPathDoesNotWaitForFrozenFileSystem(t *testing.T) {
	_, directory := mountEmptyImage(t)
	_, cached := createCachedPath(t, directory)
	defer freezeFileSystem(t, directory)()
	require.True(t, cached.IsSameFile())
}

// SQLite locks its files with POSIX locks, which the close of any ordinary descriptor releases.
func TestCachedPathKeepsPOSIXLocks(t *testing.T) {
	file, cached := createCachedPath(t, t.TempDir())
	require.NoError(t, unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	require.True(t, cached.IsSameFile())
	conflict := unix.Flock_t{Type: unix.F_WRLCK}
	require.NoError(t, unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &conflict))
	require.EqualValues(t, unix.F_WRLCK, conflict.Type)
}
