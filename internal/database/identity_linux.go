package database

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// readFileIdentity leaves out the device number, which can change at a reboot.
func readFileIdentity(path string) (string, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return "", err
	}
	if status.Mask&unix.STATX_BTIME != 0 && status.Btime.Sec != 0 {
		return fmt.Sprintf("inode=%d birth=%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
	}
	// A file system without birth times puts the inode's generation in its file handles, if it has any.
	if handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); err == nil {
		return fmt.Sprintf("handle=%x", handle.Bytes()), nil
	}
	return fmt.Sprintf("inode=%d", status.Ino), nil
}
