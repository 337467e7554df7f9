//go:build !linux

package rawio

import "syscall"

// SpaceReader avoids ordinary system calls only on Linux.
type SpaceReader struct{}

// ReadStatus is syscall.Statfs.
func (*SpaceReader) ReadStatus(directory string, status *syscall.Statfs_t) error {
	return syscall.Statfs(directory, status)
}
