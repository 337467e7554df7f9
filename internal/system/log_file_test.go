package system

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// runWithLogFiles runs test on a file with direct I/O, if the system has it, and on one without.
func runWithLogFiles(t *testing.T, hooks base.FileHooks, test func(t *testing.T, file base.LogFile, path string)) {
	for name, isBuffered := range map[string]bool{"default": false, "buffered": true} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "log")
			file, err := NewFileSystem(hooks).CreateLogFile(path)
			require.NoError(t, err)
			opened := file.(*systemLogFile)
			if isBuffered && opened.direct != nil {
				require.NoError(t, opened.direct.Close())
				opened.direct = nil
			}
			test(t, file, path)
			assert.NoError(t, file.Close())
		})
	}
}

func TestLogFileReadsWhatEachKindOfWriteStored(t *testing.T) {
	runWithLogFiles(t, base.FileHooks{}, func(t *testing.T, file base.LogFile, path string) {
		block := file.GetBlockBytes()
		expected := make([]byte, 0, 1024*block)
		for index, write := range []struct {
			offset, length, memoryOffset int
			isUnsynced                   bool
		}{
			{0, block, 0, false}, {block, 8 * block, 0, true}, {2 * block, block, 1, false}, {3 * block, 100, 0, false},
			{3*block + 100, block, 0, false}, {0, 2 * block, 0, false}, {8 * block, 1000 * block, 7, false},
		} {
			data := bytes.Repeat([]byte{byte(index + 1)}, write.memoryOffset+write.length)[write.memoryOffset:]
			if write.isUnsynced {
				_, err := file.WriteAt(data, int64(write.offset))
				require.NoError(t, err)
			} else {
				require.NoError(t, file.WriteSynced(data, int64(write.offset)))
			}
			expected = expected[:max(len(expected), write.offset+write.length)]
			copy(expected[write.offset:], data)
			stored, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, stored), "write %d", index)
		}
	})
}

func TestLogFileAppliesHooks(t *testing.T) {
	var writeErr, syncErr error
	hooks := base.FileHooks{BeforeWrite: func(string, int64, int) error { return writeErr }, BeforeSync: func(string) error { return syncErr }}
	runWithLogFiles(t, hooks, func(t *testing.T, file base.LogFile, path string) {
		data := bytes.Repeat([]byte{1}, file.GetBlockBytes())
		for _, c := range []struct {
			writeErr, syncErr, expectedErr error
			expectedBytes                  int
		}{{syscall.ENOSPC, nil, syscall.ENOSPC, 0}, {nil, syscall.EIO, syscall.EIO, len(data)}, {nil, nil, nil, len(data)}} {
			writeErr, syncErr = c.writeErr, c.syncErr
			require.ErrorIs(t, file.WriteSynced(data, 0), c.expectedErr)
			stored, err := os.ReadFile(path)
			require.NoError(t, err)
			assert.Len(t, stored, c.expectedBytes)
		}
	})
}
