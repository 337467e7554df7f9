package database

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

func TestBackupDoesNotWaitForReplicaOfEarlierRelease(t *testing.T) {
	path := newTestPath(t)
	replica, err := OpenReplica(ReplicaOptions{Path: path})
	require.NoError(t, err)
	require.True(t, replica.MarkCurrent())
	require.NoError(t, replica.Close())
	// 0579392 removes the clean mark, and takes no lock.
	file, err := replica.files.OpenFile(path)
	require.NoError(t, err)
	require.NoError(t, pagefile.UpdateHeader(file, func(header *pagefile.Header) { header.SetLabel(pagefile.Label{Position: replica.position}) }))
	require.NoError(t, file.Close())
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	require.NoError(t, openTestReader(t, path).WaitUntilCurrent(ctx))
}
