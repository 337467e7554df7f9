//go:build (amd64 || arm64) && !race && !asan && !msan

package rawio

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"runtime/trace"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func startTestThread(t *testing.T, path string, flags int) *SyncThread {
	t.Helper()
	file, err := os.OpenFile(path, flags|os.O_CREATE, 0o600)
	require.NoError(t, err)
	thread, err := StartSyncThread(file.Fd())
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.NoError(t, thread.Close())
		assert.NoError(t, file.Close())
	})
	return thread
}

// Garbage collection, profiles, traces and stack dumps all inspect the thread's goroutine.
func TestSyncThreadWritesWhileRuntimeInspectsIt(t *testing.T) {
	// Go 1.26.8 can crash in a dump of all stacks while its tracer runs, even without a sync thread.
	t.Run("stack dumps", func(t *testing.T) {
		writeDuringInspection(t, func() { runtime.Stack(make([]byte, 64<<10), true) })
	})
	t.Run("running tracer", func(t *testing.T) {
		if trace.Start(io.Discard) == nil {
			defer trace.Stop()
		}
		writeDuringInspection(t, func() {})
	})
	t.Run("restarting tracer", func(t *testing.T) {
		writeDuringInspection(t, func() {
			if trace.Start(io.Discard) == nil {
				trace.Stop()
			}
		})
	})
}

func writeDuringInspection(t *testing.T, inspect func()) {
	path := filepath.Join(t.TempDir(), "data")
	thread := startTestThread(t, path, os.O_RDWR)
	if pprof.StartCPUProfile(io.Discard) == nil {
		defer pprof.StopCPUProfile()
	}
	var isFinished atomic.Bool
	var inspector sync.WaitGroup
	defer inspector.Wait()
	defer isFinished.Store(true)
	inspector.Go(func() {
		for !isFinished.Load() {
			runtime.GC()
			inspect()
		}
	})

	var expected []byte
	for index := range 200 {
		data := bytes.Repeat([]byte{byte(index)}, 1+index)
		require.NoError(t, thread.WriteAndSync(data, int64(len(expected))))
		expected = append(expected, data...)
	}
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Equal(t, expected, actual)
}

func TestSyncThreadReportsFailedWrite(t *testing.T) {
	thread := startTestThread(t, filepath.Join(t.TempDir(), "data"), os.O_RDONLY)
	assert.ErrorIs(t, thread.WriteAndSync([]byte("x"), 0), ErrIncompleteWrite)
}

func TestSyncThreadReportsFailedSync(t *testing.T) {
	thread := startTestThread(t, os.DevNull, os.O_WRONLY) // It accepts writes and refuses syncs.
	assert.ErrorIs(t, thread.WriteAndSync([]byte("x"), 0), unix.EINVAL)
}
