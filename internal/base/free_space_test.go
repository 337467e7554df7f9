package base

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedBlocksAreFreeOnlyForRoot(t *testing.T) {
	status := syscall.Statfs_t{Bsize: 4096, Bfree: 51200, Bavail: 0}
	require.EqualValues(t, 0, countFreeBytes(&status, false))
	require.EqualValues(t, (51200-4096)*4096, countFreeBytes(&status, true))

	status.Bfree = 4096 // A full ext4 volume.
	require.EqualValues(t, 0, countFreeBytes(&status, true))

	status.Bfree, status.Bavail = 100, 100 // A file system without reserved blocks.
	require.EqualValues(t, 100*4096, countFreeBytes(&status, true))
}
