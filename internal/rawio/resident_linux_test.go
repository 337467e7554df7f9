package rawio

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestIsResidentRequiresEveryPage(t *testing.T) {
	pageBytes := os.Getpagesize()
	mapped, err := unix.Mmap(-1, 0, (maxResidentPageCount+1)*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANON)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapped)) }()
	clear(mapped)
	require.True(t, IsResident(mapped[:2*pageBytes+1]))
	require.False(t, IsResident(mapped), "the range exceeds maxResidentPageCount")

	require.NoError(t, unix.Madvise(mapped[2*pageBytes:3*pageBytes], unix.MADV_REMOVE))
	require.True(t, IsResident(mapped[:2*pageBytes]))
	require.False(t, IsResident(mapped[:2*pageBytes+1]))
}
