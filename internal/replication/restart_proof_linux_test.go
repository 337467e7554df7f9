package replication

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
)

func TestFileOnTmpfsProvesRestartButNotRollback(t *testing.T) {
	proofDirectory, err := os.MkdirTemp("/dev/shm", "callkernel-test-") //nolint:usetesting // It must be on tmpfs.
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(proofDirectory)) })
	directory := t.TempDir()
	logPath := filepath.Join(directory, logFileNames[1])
	countProvedStarts := func() uint64 {
		node, err := openLog(t, nil, func(options *Options) {
			options.Environment = system.GetEnvironment(base.WithEnvironment(t.Context(), base.Environment{RestartProofDirectory: proofDirectory}))
			options.LogDirectory = directory
			options.Storage = NewFileStorage(options.Environment, func(string) string { return filepath.Join(directory, "replica.db") })
		})
		require.NoError(t, err)
		node.SetPlacement("single", Placement{Nodes: []string{"a"}, ReplicaCount: 1})
		node.CreateGroup("single", CreateEmpty)
		require.Eventually(t, func() bool {
			status, _ := node.GetStatus("single")
			return status.IsLeader
		}, time.Minute, time.Millisecond)
		require.NoError(t, node.Close())
		return node.GetCounters().ProvedStarts
	}
	assert.Zero(t, countProvedStarts())
	backup, err := os.ReadFile(logPath)
	require.NoError(t, err)
	assert.EqualValues(t, 1, countProvedStarts())
	require.NoError(t, os.WriteFile(logPath, backup, 0o600))
	assert.Zero(t, countProvedStarts())
	assert.EqualValues(t, 1, countProvedStarts())
}
