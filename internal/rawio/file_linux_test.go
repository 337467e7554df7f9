package rawio

import (
	"bytes"
	"errors"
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

func createDirectFile(t *testing.T, directory string) (file *DirectFile, path string) {
	path = filepath.Join(directory, "log")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	file, err := OpenDirectFile(path)
	if err != nil {
		t.Skip("direct I/O is unavailable:", err)
	}
	t.Cleanup(func() { assert.NoError(t, file.Close()) })
	if err := file.WriteSynced(make([]byte, BlockBytes), 0); errors.Is(err, syscall.ENOSYS) || errors.Is(err, syscall.EPERM) {
		t.Skip("AIO is unavailable:", err)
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
	_, path := createDirectFile(t, t.TempDir())
	other, err := os.Open(path)
	require.NoError(t, err)
	defer other.Close()
	assert.ErrorIs(t, unix.Flock(int(other.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
}

func TestWritesReachTheDeviceUntilItIsFull(t *testing.T) {
	imagePath, directory := mountEmptyImage(t)
	file, _ := createDirectFile(t, directory)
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

// A garbage collection waits for every goroutine that is in a raw system call.
func TestFrozenFileSystemDoesNotStopTheProcess(t *testing.T) {
	_, directory := mountEmptyImage(t)
	file, _ := createDirectFile(t, directory)
	data := make([]byte, BlockBytes)
	runCommand(t, "fsfreeze", "--freeze", directory)
	// Another process ends the freeze when its input ends, or after a timeout, since this one may be stopped.
	thaw := exec.Command("sh", "-c", `timeout 60 cat; fsfreeze --unfreeze "$0"`, directory) //nolint:noctx // It must not be killed.
	input, err := thaw.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, thaw.Start())
	results := make(chan error, 1)
	go func() { results <- file.WriteSynced(data, 0) }()
	for range 10 {
		time.Sleep(5 * time.Millisecond)
		runtime.GC()
	}
	assert.Empty(t, results, "the process has waited for the end of the freeze")
	assert.NoError(t, input.Close())
	assert.NoError(t, thaw.Wait())
	assert.NoError(t, <-results)
}
