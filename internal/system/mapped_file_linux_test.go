package system

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func openTestMappedFile(t *testing.T) (file *mappedFile, path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "wal")
	require.NoError(t, os.WriteFile(path, nil, base.FileMode))
	opened, err := OpenMappedFile(path, base.FileHooks{}, &SyncTracker{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened.(*mappedFile), path
}

// startMappedWrites returns once a write at offset 0 has used the mapping.
func startMappedWrites(t *testing.T, file *mappedFile) {
	t.Helper()
	for range 100 * minWriteCount {
		if file.tryMappedWrite([]byte{0}, 0) {
			return
		}
	}
	if file.mapping == nil {
		t.Skip("the kernel lacks MADV_POPULATE_WRITE")
	}
	t.Fatal("no write has used the mapping")
}

func TestMappedFileMatchesOrdinaryWrites(t *testing.T) {
	file, path := openTestMappedFile(t)
	startMappedWrites(t, file)
	random, expected, offset := rand.New(rand.NewPCG(1, 2)), make([]byte, 2*mappedBytes), 0
	for round := range 3000 {
		length := 1 + random.IntN(10_000)
		switch random.IntN(100) {
		case 0:
			length += extensionBytes
		case 1:
			offset = random.IntN(mappedBytes)
		case 2:
			offset = mappedBytes - 200_000
		case 3:
			size := max(0, offset-random.IntN(20_000))
			require.NoError(t, file.Truncate(int64(size)))
			clear(expected[size:])
		}
		data := bytes.Repeat([]byte{byte(round) | 1}, length)
		_, err := file.WriteAt(data, int64(offset))
		require.NoError(t, err)
		offset += copy(expected[offset:], data)
	}
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(bytes.TrimRight(expected, "\x00"), bytes.TrimRight(actual, "\x00")))
}

func TestMappedFileRepeatsWriteAfterBusError(t *testing.T) {
	file, path := openTestMappedFile(t)
	startMappedWrites(t, file)
	require.NoError(t, os.Truncate(path, 0))
	require.False(t, copyMapped(file.mapping, []byte("lost")))
	_, err := file.WriteAt([]byte("stored"), 0)
	require.NoError(t, err)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "stored", string(actual))
}

func TestMappedFileAvoidsPagesThatSyncMakesReadOnly(t *testing.T) {
	file, _ := openTestMappedFile(t)
	startMappedWrites(t, file)
	require.NoError(t, file.syncs.SyncFile(base.FileHooks{BeforeSync: func(string) error {
		require.False(t, file.tryMappedWrite([]byte{0}, 0))
		return nil
	}}.WrapFile(file.systemFile, "")))
	require.False(t, file.tryMappedWrite([]byte{0}, 0))
	startMappedWrites(t, file)
}

func TestMappedFileReturnsErrorOfOrdinaryWrite(t *testing.T) {
	file, path := openTestMappedFile(t)
	readOnly, err := os.Open(path) // It can neither extend nor write the mapped file.
	require.NoError(t, err)
	require.NoError(t, file.File.Close())
	file.File = readOnly
	for range 3 * minWriteCount {
		_, err := file.WriteAt([]byte("refused"), 0)
		require.ErrorIs(t, err, syscall.EBADF)
	}
}

func TestMappedFileExtensionKeepsContent(t *testing.T) {
	file, path := openTestMappedFile(t)
	expected := bytes.Repeat([]byte{1}, extensionBytes+100)
	require.NoError(t, os.WriteFile(path, expected, base.FileMode))
	for _, minSize := range []int64{1, 2*extensionBytes + 1, 3 * extensionBytes} {
		require.NoError(t, file.extendFile(minSize))
	}
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(append(expected, make([]byte, 2*extensionBytes-100)...), actual))
}

func TestMappedFileReadsWhatOrdinaryWritesHaveStored(t *testing.T) {
	file, _ := openTestMappedFile(t)
	startMappedWrites(t, file)
	expected := []byte("ordinary write")
	_, err := file.systemFile.WriteAt(expected, 4090)
	require.NoError(t, err)
	actual := make([]byte, len(expected))
	require.True(t, file.tryMappedRead(actual, 4090))
	require.Equal(t, expected, actual)
}

func TestMappedFileReadEndsAtEndOfFile(t *testing.T) {
	for name, c := range map[string]struct {
		truncate func(*mappedFile, int64) error
		size     int64
	}{
		"own truncation":               {(*mappedFile).Truncate, 5},
		"another program's truncation": {func(f *mappedFile, size int64) error { return f.systemFile.Truncate(size) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			file, _ := openTestMappedFile(t)
			startMappedWrites(t, file)
			require.NoError(t, c.truncate(file, c.size))
			length, err := file.ReadAt(make([]byte, 10), 0)
			require.ErrorIs(t, err, io.EOF)
			require.EqualValues(t, c.size, length)
		})
	}
}
