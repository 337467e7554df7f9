package base

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWritebackFileKeepsContentAndHooks(t *testing.T) {
	path := filepath.Join(t.TempDir(), "replica")
	var writeErr error
	opened, err := NewSystemFileSystem(FileHooks{
		BeforeWrite: func(string, int64, int) error { return writeErr },
		BeforeSync:  func(string) error { return syscall.EIO },
	}).CreateFile(path)
	require.NoError(t, err)
	file := EnableWriteback(opened)
	inner := file.(hookedFile).File.(*writebackFile)

	expected := make([]byte, 2*writebackBytes)
	for index := range 9 { // Overlapping writes change pages whose writeback may be running.
		data, offset := bytes.Repeat([]byte{byte(index + 1)}, writebackBytes), index*writebackBytes/8
		_, err := file.WriteAt(data, int64(offset))
		require.NoError(t, err)
		copy(expected[offset:], data)
		if index == 0 {
			require.Zero(t, inner.dirtyBytes.Load(), "the first write has not started writeback")
		}
	}
	writeErr = syscall.ENOSPC
	_, err = file.WriteAt([]byte{0}, 0)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorIs(t, file.Sync(), syscall.EIO)

	require.NoError(t, file.Close())
	require.True(t, inner.writebackMutex.TryLock(), "the goroutine has outlived Close")
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the file differs from the writes")
}
