package system

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// denySystemCall makes the system call number fail with errno on a thread that ends with the calling goroutine.
func denySystemCall(t *testing.T, number uint32, errno unix.Errno) {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(errno)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(program))); errno != 0 {
		t.Skip("seccomp is unavailable:", errno)
	}
}

func TestLogFileWorksWithDeniedSystemCalls(t *testing.T) {
	for name, c := range map[string]struct {
		errnos         map[uint32]unix.Errno
		mayRemainAsync bool
	}{
		"io_uring forbidden":       {map[uint32]unix.Errno{unix.SYS_IO_URING_SETUP: unix.EPERM}, true},
		"io_uring refuses eventfd": {map[uint32]unix.Errno{unix.SYS_IO_URING_REGISTER: unix.EPERM}, true},
		"both forbidden":           {map[uint32]unix.Errno{unix.SYS_IO_URING_SETUP: unix.EPERM, unix.SYS_IO_SETUP: unix.EPERM}, false},
		"AIO exhausted":            {map[uint32]unix.Errno{unix.SYS_IO_URING_SETUP: unix.ENOSYS, unix.SYS_IO_SETUP: unix.EAGAIN}, false},
		"AIO refuses request":      {map[uint32]unix.Errno{unix.SYS_IO_URING_SETUP: unix.EPERM, unix.SYS_IO_SUBMIT: unix.EINVAL}, false},
		"both refuse request":      {map[uint32]unix.Errno{unix.SYS_IO_URING_ENTER: unix.EAGAIN, unix.SYS_IO_SUBMIT: unix.EINVAL}, false},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "log")
			file, err := NewFileSystem(base.FileHooks{}).CreateLogFile(path)
			require.NoError(t, err)
			for number, errno := range c.errnos {
				denySystemCall(t, number, errno)
			}
			data := bytes.Repeat([]byte{1}, file.GetBlockBytes())
			require.NoError(t, file.WriteSynced(data, 0))
			assert.True(t, c.mayRemainAsync || file.(*systemLogFile).direct == nil)
			require.NoError(t, file.WriteSynced(data, int64(len(data))))
			require.NoError(t, file.Close())
			stored, err := os.ReadFile(path)
			require.NoError(t, err)
			assert.Equal(t, bytes.Repeat(data, 2), stored)
		})
	}
}
