//go:build !linux || !(amd64 || arm64) || race || asan || msan

package rawio

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// IsSupported reports whether the calls bypass the scheduler, and [StartSyncThread] works.
const IsSupported = false

// Read reads from a non-blocking descriptor.
func Read(descriptor uintptr, data []byte) (int, error) { return unix.Read(int(descriptor), data) }

// Write writes to a non-blocking descriptor.
func Write(descriptor uintptr, data []byte) (int, error) { return unix.Write(int(descriptor), data) }

// SetSocketOption sets an integer option of a socket.
func SetSocketOption(descriptor uintptr, level, name int, value int32) error {
	return unix.SetsockoptInt(int(descriptor), level, name, int(value))
}

// sleepOnProcessor releases the processor in this build.
func sleepOnProcessor(duration time.Duration) { _, _ = unix.Poll(nil, int(duration.Milliseconds())) }

// SetLock takes or releases a lock on a local file without waiting.
func SetLock(descriptor uintptr, lock *unix.Flock_t) error {
	return unix.FcntlFlock(descriptor, unix.F_SETLK, lock)
}

// SyncThread does not exist in this build.
type SyncThread struct{}

// StartSyncThread returns errors.ErrUnsupported.
func StartSyncThread(uintptr) (*SyncThread, error) { return nil, errors.ErrUnsupported }

// WriteAndSync returns errors.ErrUnsupported.
func (*SyncThread) WriteAndSync([]byte, int64) error { return errors.ErrUnsupported }

// Close returns errors.ErrUnsupported.
func (*SyncThread) Close() error { return errors.ErrUnsupported }
