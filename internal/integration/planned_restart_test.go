package integration_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// DNS omits the node while it is down, for longer than a node that has not announced its return keeps its replicas.
func TestShutdownForRestartCopiesNothing(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 4, discoveredLedger)
	s.formService(0, 1, 2, 3)
	s.recordEntries(1)
	heldCount := len(s.nodes[0].GetStats().Replicas)
	require.Positive(t, heldCount)
	require.NoError(t, s.nodes[0].ShutdownForRestart(s.ctx))
	s.nodes[0] = nil
	s.publishNodes(1, 2, 3)
	s.recordEntries(2)
	s.requireFor(16*time.Second, "no replica is added", func() bool {
		return s.countReplicas(isAnyReplica) == 12-heldCount
	})
	s.publishNodes(0, 1, 2, 3)
	s.startNodes(0)
	s.waitForCopies(3)
	deployment := s.nodes[0].GetStats().Membership.Deployment
	require.NotEmpty(t, deployment)
	require.False(t, slices.ContainsFunc(s.listStats(), func(stats callkernel.NodeStats) bool {
		return stats.Membership.Deployment != deployment || !stats.Membership.Formed || len(stats.Membership.Nodes) != 4
	}))
}
