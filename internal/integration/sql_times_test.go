package integration_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var noon = time.Date(2030, 1, 2, 12, 0, 0, 0, time.UTC)

// hasPlainTimes reports whether a time argument has no suffix.
func hasPlainTimes(node *kerneltest.Node) bool {
	return node.QueryInt("SELECT instr(?, '+')", noon) == 0
}

func TestNewDatabaseHasPlainTimes(t *testing.T) {
	t.Parallel()
	cluster := kerneltest.NewCluster(t, "customs-1")
	cluster.Start()
	require.True(t, hasPlainTimes(cluster.Nodes[0]))
}

func TestTimesKeepTheirSuffixUntilEveryNodeIsUpgraded(t *testing.T) {
	t.Parallel()
	cluster := kerneltest.NewCluster(t, "customs-1", "customs-2", "customs-3")
	withRows, withoutRows, outdated := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	require.NoError(t, cluster.Directory.ReplaceWithServices([]callkernel.Service{{Name: "customs", Replicas: 3}}, cluster.Directory.ListInstances()...))
	var starts sync.WaitGroup
	for _, node := range cluster.Nodes {
		node.Environment.ReportedDatabaseFormat = 7
		starts.Go(node.Start)
	}
	starts.Wait()
	withRows.Exec("CREATE TABLE slots (at DATETIME); INSERT INTO slots VALUES (?)", noon)
	require.ErrorIs(t, withRows.Kernel.ConvertTimes(t.Context(), callkernel.TimeColumns{}), callkernel.ErrUnsupportedVersion)
	require.False(t, hasPlainTimes(withRows) || hasPlainTimes(withoutRows))

	for _, node := range []*kerneltest.Node{withRows, withoutRows, outdated} {
		node.Environment.ReportedDatabaseFormat = 0
		node.Restart()
	}
	for _, node := range cluster.Nodes {
		kerneltest.WaitUntil(t, "the format is 9", func() bool { return node.QueryInt(`SELECT version FROM callkernel_meta`) == 9 })
	}
	require.True(t, hasPlainTimes(withoutRows))
	require.False(t, hasPlainTimes(withRows))
	require.Equal(t, 1, withRows.QueryInt("SELECT count(*) FROM slots WHERE at = ?", noon))

	require.NoError(t, withRows.Kernel.ConvertTimes(t.Context(), callkernel.TimeColumns{}))
	withRows.Restart()
	require.True(t, hasPlainTimes(withRows))
	require.Equal(t, 1, withRows.QueryInt("SELECT count(*) FROM slots WHERE at = ?", noon))
}
