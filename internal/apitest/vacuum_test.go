package apitest_test

import (
	"database/sql"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
)

func vacuumFile(t *testing.T, path string) {
	db, err := sql.Open("sqlite", path)
	require.NoError(t, err)
	_, err = db.ExecContext(t.Context(), "VACUUM")
	require.NoError(t, errors.Join(err, db.Close()))
}

func TestForceContinuesFromLatestOfVacuumedReplicas(t *testing.T) {
	s := newNodeService(t, 3, callkernel.Service{Instances: 1, Keyed: true})
	s.startAllNodes()
	require.Equal(t, 1, s.chargeAmount(0, "first", 7))
	waitForCopies := func() {
		s.waitUntil("every node has a copy that votes", func() bool {
			return !slices.ContainsFunc(s.nodes, func(node *callkernel.Node) bool {
				return node.CheckReady() != nil || !slices.ContainsFunc(node.GetStats().Replicas, func(replica callkernel.ReplicaStats) bool {
					return replica.HasData && replica.Copies == 3
				})
			})
		})
	}
	waitForCopies()
	require.NoError(t, s.nodes[0].ShutdownForRestart(s.ctx))
	require.Equal(t, 2, s.chargeAmount(1, "second", 7))
	for index, node := range s.nodes {
		if err := node.ShutdownForRestart(s.ctx); !errors.Is(err, callkernel.ErrReplicasNeeded) {
			require.NoError(t, err)
		}
		path := s.getReplicaPath(index, "payments.0")
		require.NoError(t, os.Remove(path+"-closed"), "with it, a small file regains its position")
		vacuumFile(t, path)
	}

	s.startAllNodes()
	s.waitUntil("the nodes ask for force, and not on the outdated file", func() bool {
		var replicas []callkernel.ReplicaStats
		for _, node := range s.nodes {
			replicas = append(replicas, node.GetStats().Replicas...)
		}
		latestIndex := slices.IndexFunc(replicas, func(replica callkernel.ReplicaStats) bool { return replica.HasRestoredFile })
		return len(replicas) == 3 && latestIndex > 0 && !slices.ContainsFunc(replicas, func(replica callkernel.ReplicaStats) bool {
			return replica.HasData || !strings.Contains(replica.Problem, `as VACUUM does. Start every node, and then run "callkernel force payments.0"`)
		})
	})
	require.NotContains(t, s.nodes[0].GetStats().Problem, "restore a backup")
	require.ErrorContains(t, s.nodes[0].ForceInstance(s.ctx, "payments.0"), "no usable replica")
	s.waitUntil("the reports from before the files were opened have been replaced", func() bool {
		return slices.ContainsFunc(s.nodes[1:], func(node *callkernel.Node) bool { return node.ForceInstance(s.ctx, "payments.0") == nil })
	})
	require.Equal(t, 3, s.chargeAmount(0, "third", 7))
	waitForCopies()
}

func TestSingleCopyThatWasVacuumedAfterPowerLossNeedsAdopt(t *testing.T) {
	_, node := startSingleNode(t, handleCharge)
	completeCall(t, node, charge, 1)
	snapshot := node.TakeDiskSnapshot()
	node.Stop()
	node.RollBackDisk(snapshot)
	vacuumFile(t, node.Config.Path)
	for range 2 {
		err := node.Open()
		require.ErrorIs(t, err, callkernel.ErrCorrupt)
		require.ErrorContains(t, err, "callkernel adopt")
	}
	require.NoError(t, database.Adopt(node.Config.Path, base.Environment{}))
	node.Start()
	require.NoError(t, node.Kernel.WaitActive(node.Cluster.Context))
	require.Equal(t, []int{1}, listEffects(t, node, "charge"))
}

func TestSingleCopyIsRestoredTwiceBesideItsLog(t *testing.T) {
	s := newNodeService(t, 1, callkernel.Service{Instances: 1, Keyed: true, Replicas: 1})
	s.startAllNodes()
	require.Equal(t, 1, s.chargeAmount(0, "first", 7))
	require.NoError(t, s.nodes[0].Shutdown(s.ctx))
	path := s.getReplicaPath(0, "payments.0")
	restores := []func(){createMarkedBackup(t, path), createMarkedBackup(t, path)}
	for _, restore := range restores {
		restore()
		s.startAllNodes()
		require.Equal(t, 2, s.chargeAmount(0, "second", 7))
		require.NoError(t, s.nodes[0].Shutdown(s.ctx))
	}
}
