package apitest_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestRolledBackPairWaitsForThirdNode(t *testing.T) {
	service := callkernel.Service{Name: "payments", Instances: 1, Keyed: true}
	s := newNodeService(t, 3, service)
	directory := s.configs[0].Directory
	entries := directory.ListInstances()
	s.checkPairRollback("payments-2", func(nodeCount int) {
		require.NoError(t, directory.ReplaceWithServices([]callkernel.Service{service}, entries[:nodeCount]...))
	}, func() {})
}

// checkPairRollback rolls two nodes back to before the third has joined, and requires that they wait for awaitedNode.
func (s *nodeService) checkPairRollback(awaitedNode string, listNodes func(nodeCount int), initService func()) {
	t := s.t
	cancelledCtx, cancel := context.WithCancel(s.ctx)
	cancel()
	stopNodes := func(nodes []*callkernel.Node) {
		for _, node := range nodes {
			if err := node.ShutdownForRestart(cancelledCtx); !errors.Is(err, callkernel.ErrReplicasNeeded) {
				require.NoError(t, err)
			}
		}
	}
	listNodes(2)
	s.startNode(0)
	s.startNode(1)
	initService()
	require.Equal(t, 1, s.chargeAmount(0, "before-snapshot", 7))
	stopNodes(s.nodes[:2])
	snapshots := []string{t.TempDir(), t.TempDir()}
	for index, snapshot := range snapshots {
		require.NoError(t, os.CopyFS(snapshot, os.DirFS(s.configs[index].DataDirectory)))
	}

	listNodes(3)
	s.startAllNodes()
	s.waitUntil("payments-2 votes", func() bool {
		return slices.ContainsFunc(s.nodes[2].GetStats().Replicas, func(replica callkernel.ReplicaStats) bool { return replica.Copies == 3 })
	})
	require.NoError(t, s.nodes[0].ShutdownForRestart(s.ctx)) // The next commit needs payments-2.
	require.Equal(t, 2, s.chargeAmount(2, "after-snapshot", 7))
	stopNodes(s.nodes[1:])

	for index, snapshot := range snapshots { // A copy has no restart proof.
		s.configs[index].DataDirectory = snapshot
		s.startNode(index)
	}
	for _, node := range s.nodes[:2] {
		s.waitUntil("the replica waits for payments-2", func() bool {
			require.Empty(t, slices.Concat(s.nodes[0].ListKernels(), s.nodes[1].ListKernels()))
			return slices.ContainsFunc(node.GetStats().Replicas, func(replica callkernel.ReplicaStats) bool {
				return strings.Contains(replica.Problem, "needs all 3 copies") && strings.Contains(replica.Problem, "No answer from "+awaitedNode)
			})
		})
	}
	s.startNode(2)
	require.Equal(t, 3, s.chargeAmount(0, "after-rollback", 7))
}

func TestPairGainsThirdNodeInColdStart(t *testing.T) {
	service := callkernel.Service{Name: "payments", Instances: 1, Keyed: true}
	s := newNodeService(t, 3, service)
	directory := s.configs[0].Directory
	entries := directory.ListInstances()
	require.NoError(t, directory.ReplaceWithServices([]callkernel.Service{service}, entries[:2]...))
	s.startNode(0)
	s.startNode(1)
	require.Equal(t, 1, s.chargeAmount(0, "before", 7))
	for index, node := range s.nodes[:2] {
		if err := node.ShutdownForRestart(s.ctx); !errors.Is(err, callkernel.ErrReplicasNeeded) {
			require.NoError(t, err)
		}
		copied := t.TempDir() // A copy has no restart proof.
		require.NoError(t, os.CopyFS(copied, os.DirFS(s.configs[index].DataDirectory)))
		s.configs[index].DataDirectory = copied
	}
	require.NoError(t, directory.ReplaceWithServices([]callkernel.Service{service}, entries...))
	s.startAllNodes()
	require.Equal(t, 2, s.chargeAmount(2, "after", 7))
	s.waitUntil("payments-2 votes", func() bool {
		return slices.ContainsFunc(s.nodes[2].GetStats().Replicas, func(replica callkernel.ReplicaStats) bool { return replica.Copies == 3 })
	})
}
