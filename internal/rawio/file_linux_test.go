package rawio

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

type queueOpener func(descriptor uintptr, eventDescriptor int) (requestQueue, error)

func runWithQueues(t *testing.T, test func(*testing.T, queueOpener)) {
	for name, open := range map[string]queueOpener{"io_uring": openRingQueue, "AIO": openAIOQueue} {
		t.Run(name, func(t *testing.T) { test(t, open) })
	}
}

func createDirectFile(t *testing.T, directory string, open queueOpener) (file *DirectFile, path string) {
	path = filepath.Join(directory, "log")
	require.NoError(t, os.WriteFile(path, make([]byte, BlockBytes), 0o600))
	file, err := OpenDirectFile(path)
	if err != nil {
		t.Skip("direct I/O is unavailable:", err)
	}
	t.Cleanup(func() { assert.NoError(t, file.Close()) })
	if file.queue, err = open(file.file.Fd(), file.events.eventDescriptor); err != nil {
		t.Skip("the queue is unavailable:", err)
	}
	return file, path
}

func runCommand(t *testing.T, name string, arguments ...string) {
	output, err := exec.Command(name, arguments...).CombinedOutput() //nolint:noctx // It also runs after the test's context has ended.
	require.NoError(t, err, "%s", output)
}

// mountImage mounts the ext4 image at imagePath until the test ends.
func mountImage(t *testing.T, imagePath string) (directory string) {
	directory = t.TempDir()
	if output, err := exec.CommandContext(t.Context(), "mount", "-o", "loop,commit=600", imagePath, directory).CombinedOutput(); err != nil {
		t.Skipf("loop devices are unavailable: %v: %s", err, output)
	}
	t.Cleanup(func() { runCommand(t, "umount", "--lazy", directory) })
	return directory
}

func mountEmptyImage(t *testing.T) (imagePath, directory string) {
	if _, err := exec.LookPath("mkfs.ext4"); err != nil || os.Geteuid() != 0 {
		t.Skip("the test needs root and mkfs.ext4")
	}
	imagePath = filepath.Join(t.TempDir(), "image")
	runCommand(t, "mkfs.ext4", "-q", "-F", "-b", "4096", imagePath, "16M")
	return imagePath, mountImage(t, imagePath)
}

func TestOpenFileHoldsTheLock(t *testing.T) {
	_, path := createDirectFile(t, t.TempDir(), openQueue)
	other, err := os.Open(path)
	require.NoError(t, err)
	defer other.Close()
	assert.ErrorIs(t, unix.Flock(int(other.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
}

func TestWritesReachTheDeviceUntilItIsFull(t *testing.T) { runWithQueues(t, testWritesUntilFull) }

func testWritesUntilFull(t *testing.T, open queueOpener) {
	imagePath, directory := mountEmptyImage(t)
	file, _ := createDirectFile(t, directory, open)
	var expected []byte
	var err error
	for value := byte(1); err == nil; value++ {
		data := bytes.Repeat([]byte{value}, 64*BlockBytes)
		if err = file.WriteSynced(data, int64(len(expected))); err == nil {
			expected = append(expected, data...)
		}
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	clear(expected[:BlockBytes])
	require.NoError(t, file.WriteSynced(expected[:BlockBytes], 0))

	// The image lacks the dirty pages of its file system, like a disk after a power loss.
	runCommand(t, "cp", imagePath, imagePath+".copy")
	stored, err := os.ReadFile(filepath.Join(mountImage(t, imagePath+".copy"), "log"))
	require.NoError(t, err)
	assert.True(t, bytes.HasPrefix(stored, expected))
}

// freezeFileSystem blocks writes below directory until thaw is called.
func freezeFileSystem(t *testing.T, directory string) (thaw func()) {
	runCommand(t, "fsfreeze", "--freeze", directory)
	// Another process ends the freeze when its input ends, or after a timeout, since this one may be stopped.
	command := exec.Command("sh", "-c", `timeout 60 cat; fsfreeze --unfreeze "$0"`, directory) //nolint:noctx // It must not be killed.
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	return func() {
		assert.NoError(t, input.Close())
		assert.NoError(t, command.Wait())
	}
}

// A garbage collection waits for every goroutine that is in a raw system call.
func TestFrozenFileSystemDoesNotStopTheProcess(t *testing.T) {
	runWithQueues(t, func(t *testing.T, open queueOpener) {
		_, directory := mountEmptyImage(t)
		file, _ := createDirectFile(t, directory, open)
		thaw := freezeFileSystem(t, directory)
		results := make(chan error, 1)
		go func() { results <- file.WriteSynced(make([]byte, BlockBytes), 0) }()
		for range 10 {
			time.Sleep(5 * time.Millisecond)
			runtime.GC()
		}
		assert.Empty(t, results, "the process has waited for the end of the freeze")
		thaw()
		assert.NoError(t, <-results)
	})
}

// interceptedQueue replaces the submitWrite of a queue.
type interceptedQueue struct {
	requestQueue

	submit func(data []byte, offset int64) error
}

func (q interceptedQueue) submitWrite(data []byte, offset int64) error { return q.submit(data, offset) }

func TestWriteDoesNotWaitForTheSubmittingThread(t *testing.T) {
	_, directory := mountEmptyImage(t)
	_, otherDirectory := mountEmptyImage(t)
	file, path := createDirectFile(t, directory, openRingQueue)
	data := bytes.Repeat([]byte{1}, BlockBytes)
	require.NoError(t, file.file.Sync()) // The request must complete asynchronously, so its block must exist.
	thawLog, thawOther := freezeFileSystem(t, directory), freezeFileSystem(t, otherDirectory)
	ring, submitted, otherResults := file.queue, make(chan error), make(chan error, 1)
	file.queue = interceptedQueue{ring, func(data []byte, offset int64) error {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			submitted <- ring.submitWrite(data, offset)
			otherResults <- os.WriteFile(filepath.Join(otherDirectory, "other"), nil, 0o600)
		}()
		defer thawLog()
		return <-submitted
	}}
	assert.NoError(t, file.WriteSynced(data, 0))
	assert.Empty(t, otherResults, "the write has waited for the other file system")
	thawOther()
	require.NoError(t, <-otherResults)
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(data, stored))
}

func TestAbandonedRequestOverwritesNoLaterData(t *testing.T) {
	runWithQueues(t, func(t *testing.T, open queueOpener) {
		file, path := createDirectFile(t, t.TempDir(), open)
		queue, delayedSubmissions, submitted := file.queue, make(chan func() error, 1), make(chan struct{})
		file.queue = interceptedQueue{queue, func(data []byte, offset int64) error {
			file.queue = interceptedQueue{queue, func(data []byte, offset int64) error {
				assert.Nil(t, file.pendingBuffer, "the queue already has a request")
				<-submitted // The race detector does not know that a submission precedes its completion.
				return queue.submitWrite(data, offset)
			}}
			delayedSubmissions <- func() error {
				defer close(submitted)
				return queue.submitWrite(data, offset)
			}
			return nil
		}}
		var expected []byte
		data := make([]byte, BlockBytes)
		for value := range byte(3) {
			copy(data, bytes.Repeat([]byte{value + 1}, BlockBytes))
			require.NoError(t, file.WriteSynced(data, int64(len(expected))))
			expected, file.blockingUntil = append(expected, data...), time.Time{}
		}
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(expected, stored), "the blocking writes are missing")

		// The request finds its own data, and precedes the next write to its range.
		assert.Contains(t, string(*file.pendingBuffer), string(expected[:BlockBytes]))
		results := make(chan error, 1)
		go func() { results <- file.WriteSynced(data, 0) }()
		time.Sleep(20 * time.Millisecond)
		assert.Empty(t, results, "the write has overtaken the pending request")
		require.NoError(t, (<-delayedSubmissions)())
		require.NoError(t, <-results)
		copy(expected, data)
		stored, err = os.ReadFile(path)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(expected, stored))
	})
}

func TestCancelledRequestIsRepeated(t *testing.T) {
	file, path := createDirectFile(t, t.TempDir(), openQueue)
	file.queue = interceptedQueue{file.queue, func([]byte, int64) error { return syscall.ECANCELED }}
	data := bytes.Repeat([]byte{1}, BlockBytes)
	require.NoError(t, file.WriteSynced(data, 0))
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(data, stored))
}
