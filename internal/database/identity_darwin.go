package database

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// readFileIdentity leaves out the device number, which can change at a reboot.
func readFileIdentity(path string) (string, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return "", err
	}
	return fmt.Sprintf("inode=%d birth=%d.%09d", status.Ino, status.Btim.Sec, status.Btim.Nsec), nil
}
