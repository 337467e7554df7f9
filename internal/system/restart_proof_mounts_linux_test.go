package system

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Renames stand for two containers that mount their own volumes at one path.
func TestProofOfLogOnAnotherVolumeIsKept(t *testing.T) {
	f, mountPoint := newProofFixture(t), filepath.Join(t.TempDir(), "data")
	logDirectory := filepath.Join(mountPoint, "b")
	require.NoError(t, os.MkdirAll(logDirectory, 0o700))
	proof := f.openProof("b", logDirectory)
	proof.StoreSyncedChecksum(7)
	require.NoError(t, proof.Close())

	require.NoError(t, os.Rename(mountPoint, mountPoint+"-b"))
	require.NoError(t, os.MkdirAll(filepath.Join(mountPoint, "c"), 0o700))
	f.loadChecksums("c", filepath.Join(mountPoint, "c"))

	require.NoError(t, os.Rename(mountPoint, mountPoint+"-c"))
	require.NoError(t, os.Rename(mountPoint+"-b", mountPoint))
	assert.Equal(t, [2]uint64{7, 0}, f.loadChecksums("b", logDirectory))
}
