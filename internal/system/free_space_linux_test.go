package system

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedBlocksAreFreeOnlyForRoot(t *testing.T) {
	status := syscall.Statfs_t{Bsize: 4096, Frsize: 4096, Bfree: 51200, Bavail: 0}
	require.EqualValues(t, 0, countFreeBytes(&status, false))
	require.EqualValues(t, (51200-4096)*4096, countFreeBytes(&status, true))

	status.Bfree = 4096 // A full ext4 volume.
	require.EqualValues(t, 0, countFreeBytes(&status, true))

	status.Bfree, status.Bavail = 100, 100 // A file system without reserved blocks.
	require.EqualValues(t, 100*4096, countFreeBytes(&status, true))
}

func TestFreeBlocksHaveTheFragmentSize(t *testing.T) {
	require.EqualValues(t, 100*4096, countFreeBytes(&syscall.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Bfree: 100, Bavail: 100}, false))
}

func TestRootOfUserNamespaceIsNoRoot(t *testing.T) {
	require.True(t, mapsRootToRoot([]byte("         0          0 4294967295\n")))
	require.False(t, mapsRootToRoot([]byte("         0       1000          1\n         1     100000      65536\n")))
	require.False(t, mapsRootToRoot([]byte("        10          0          1\n")))
}
