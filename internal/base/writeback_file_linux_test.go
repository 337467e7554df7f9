package base

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *writebackFile) isScheduled() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.timer != nil
}

func TestWritebackFollowsEnoughUnsyncedBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "replica")
		opened, err := NewSystemFileSystem(FileHooks{}).CreateFile(path)
		require.NoError(t, err)
		file := EnableWriteback(opened).(*writebackFile)
		var expected []byte
		appendBytes := func(count int) {
			data := bytes.Repeat([]byte{byte(count)}, count)
			_, err := file.WriteAt(data, int64(len(expected)))
			require.NoError(t, err)
			expected = append(expected, data...)
		}
		for name, endSchedule := range map[string]func(){
			"writeback": func() { time.Sleep(maxWritebackDelay); synctest.Wait() },
			"sync":      func() { require.NoError(t, file.Sync()) },
		} {
			appendBytes(writebackBytes - 1)
			require.False(t, file.isScheduled(), name)
			appendBytes(1)
			require.True(t, file.isScheduled(), name)
			endSchedule()
			require.False(t, file.isScheduled(), name)
		}
		appendBytes(writebackBytes)
		require.NoError(t, file.Close())
		require.False(t, file.isScheduled())
		file.startWriteback() // A timer can fire during Close.
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "the file differs from the writes")
	})
}

func TestWritebackFileKeepsHooks(t *testing.T) {
	opened, err := NewSystemFileSystem(FileHooks{
		BeforeWrite: func(string, int64, int) error { return syscall.ENOSPC },
		BeforeSync:  func(string) error { return syscall.EIO },
	}).CreateFile(filepath.Join(t.TempDir(), "replica"))
	require.NoError(t, err)
	file := EnableWriteback(opened)
	require.IsType(t, &writebackFile{}, file.(hookedFile).File)
	_, err = file.WriteAt([]byte{0}, 0)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	require.NoError(t, file.Close())
}
