package system

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/rawio"
)

func TestMappedWriteProbesForFreezeOnceItsPageIsClean(t *testing.T) {
	file, _ := openTestMappedFile(t)
	startMappedWrites(t, file)
	if !rawio.IsDirty(file.descriptor, 0, 1) {
		t.Skip("the file system or the kernel reports no dirty pages")
	}
	require.NoError(t, file.systemFile.Sync()) // Like a freeze, this bypasses the SyncTracker.
	require.False(t, rawio.IsDirty(file.descriptor, 0, 1))
	file.freezeProbe = FreezeProbe{}
	startMappedWrites(t, file)
	require.NotZero(t, file.freezeProbe)
}

func TestFirstPageIsProbedOnlyWhileItIsClean(t *testing.T) {
	file, _ := openTestMappedFile(t)
	startMappedWrites(t, file)
	var probe FreezeProbe
	if probe.WaitUntilFirstPageIsWritable(file.descriptor); !rawio.IsDirty(file.descriptor, 0, 1) {
		t.Skip("the file system or the kernel reports no dirty pages")
	}
	require.Zero(t, probe.passedAt)
	require.NoError(t, file.systemFile.Sync())
	probe.WaitUntilFirstPageIsWritable(file.descriptor)
	require.NotZero(t, probe.passedAt)
}
