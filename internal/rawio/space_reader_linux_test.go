package rawio

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpaceReaderFollowsWritesAndDoesNotWaitForFrozenFileSystem(t *testing.T) {
	_, directory := mountEmptyImage(t)
	var reader SpaceReader
	var before, expected, actual syscall.Statfs_t
	require.NoError(t, reader.ReadStatus(directory, &before))
	if reader.cached.path == nil {
		t.Skip("this system cannot look up a path with RESOLVE_CACHED")
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), make([]byte, 1<<20), 0o600))
	defer freezeFileSystem(t, directory)()
	require.NoError(t, syscall.Statfs(directory, &expected))
	require.True(t, reader.cached.readSpace(&actual))
	require.Equal(t, expected, actual)
	require.Less(t, actual.Bavail, before.Bavail)
}

func TestSpaceReaderFollowsItsPath(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	var reader SpaceReader
	for _, target := range []string{t.TempDir(), "/proc"} {
		require.NoError(t, os.Symlink(target, link))
		var expected, actual syscall.Statfs_t
		require.NoError(t, syscall.Statfs(target, &expected))
		for range 2 {
			require.NoError(t, reader.ReadStatus(link, &actual))
			require.Equal(t, expected.Type, actual.Type)
		}
		require.NoError(t, os.Remove(link))
	}
	require.Nil(t, reader.cached.path, "only ext4 and tmpfs get raw system calls")
	require.ErrorIs(t, reader.ReadStatus(link, new(syscall.Statfs_t)), syscall.ENOENT)
}
