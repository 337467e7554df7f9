package system

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// pageRange is an argument of syncRange, in pages.
type pageRange struct{ start, end int64 }

// createWritebackFile also returns the ranges that the file has written back.
func createWritebackFile(t *testing.T) (*writebackFile, *[]pageRange) {
	t.Helper()
	opened, err := NewFileSystem(base.FileHooks{}).CreateFile(filepath.Join(t.TempDir(), "replica"))
	require.NoError(t, err)
	file, ranges := EnableWriteback(opened).(*writebackFile), new([]pageRange)
	file.syncRange = func(offset, size int64) error {
		*ranges = append(*ranges, pageRange{offset / trackedPageBytes, (offset + size) / trackedPageBytes})
		return file.systemFile.syncRange(offset, size)
	}
	return file, ranges
}

func writePages(t *testing.T, file base.File, first, count int) {
	t.Helper()
	_, err := file.WriteAt(bytes.Repeat([]byte{1}, count*trackedPageBytes), int64(first)*trackedPageBytes)
	require.NoError(t, err)
}

func TestSyncWritesBackSlicesOfEqualPageCount(t *testing.T) {
	file, ranges := createWritebackFile(t)
	writePages(t, file, 0, 128)
	for page := 1024; page < 1024+64*8; page += 8 {
		writePages(t, file, page, 1)
	}
	writePages(t, file, 4000, 1)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Sync())
	require.Equal(t, []pageRange{{0, 64}, {64, 128}, {1024, 1536}}, *ranges)
	require.NoError(t, file.Close())
}

func TestSyncOfLargeWriteHasBoundedSliceCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, ranges := createWritebackFile(t)
		writePages(t, file, 0, 2*maxSliceCount*slicePageCount)
		require.NoError(t, file.Sync())
		require.Len(t, *ranges, maxSliceCount)
		require.NoError(t, file.Close())
	})
}

func TestWritebackFileCountsDistinctPages(t *testing.T) {
	file, _ := createWritebackFile(t)
	for _, write := range []struct{ offset, size, expectedPageCount int }{
		{0, 0, 0}, {10, 1, 1}, {0, trackedPageBytes, 1}, {regionBytes - 1, 2, 3}, {trackedPageBytes, 2 * regionBytes, 129},
	} {
		_, err := file.WriteAt(make([]byte, write.size), int64(write.offset))
		require.NoError(t, err)
		require.Equal(t, write.expectedPageCount, file.pageCount, "%+v", write)
	}
	require.NoError(t, file.Close())
}

func TestWritebackFollowsEnoughUnsyncedPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, ranges := createWritebackFile(t)
		countSlices := func() int {
			time.Sleep(maxWritebackDelay)
			synctest.Wait()
			return len(*ranges)
		}
		writePages(t, file, 0, backgroundPageCount-1)
		require.Zero(t, countSlices())
		writePages(t, file, backgroundPageCount-1, 1)
		require.Equal(t, backgroundPageCount/slicePageCount, countSlices())
		writePages(t, file, 0, backgroundPageCount)
		require.NoError(t, file.Close())
		require.NoError(t, file.syncRange(0, regionBytes), "a timer can fire during Close")
		actual, err := os.ReadFile(file.Name())
		require.NoError(t, err)
		require.Equal(t, backgroundPageCount*trackedPageBytes, bytes.Count(actual, []byte{1}))
	})
}

func TestSyncReportsFailureOfBackgroundWriteback(t *testing.T) {
	file, _ := createWritebackFile(t)
	writePages(t, file, 0, 2*slicePageCount)
	results := []error{syscall.EIO, nil}
	file.syncRange = func(int64, int64) (err error) {
		err, results = results[0], results[1:]
		return err
	}
	file.writeBackInBackground()
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	require.NoError(t, file.Close())
}

func TestWritebackFileKeepsHooks(t *testing.T) {
	opened, err := NewFileSystem(base.FileHooks{
		BeforeWrite: func(string, int64, int) error { return syscall.ENOSPC },
		BeforeSync:  func(string) error { return syscall.EIO },
	}).CreateFile(filepath.Join(t.TempDir(), "replica"))
	require.NoError(t, err)
	file := EnableWriteback(opened)
	require.IsType(t, &writebackFile{}, file.(base.HookedFile).File)
	_, err = file.WriteAt([]byte{0}, 0)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	require.NoError(t, file.Close())
}
