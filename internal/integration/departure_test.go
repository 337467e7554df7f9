package integration_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// DNS drops the third node, and no node can take its copies. The other two then start without a restart proof, as after a reboot: first one
// at a time, and then together.
func TestNodeThatHasLeftNoLongerVotes(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, discoveredLedger)
	s.reduceTimeoutGrowth()
	s.formService(0, 1, 2)
	s.recordEntries(1)
	s.publishNodes(0, 1)
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(s.nodes[2].GetStats().Membership.Nodes, func(node base.MemberNodeStats) bool {
			return node.Node == s.configs[2].Name && node.State == "leaving"
		})
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, s.shutDownNodes(s.ctx, 2)[0])
	s.deleteDisk(2)
	rebootNodes := func(indexes ...int) {
		s.abortNodes(indexes...)
		for _, index := range indexes {
			moved := t.TempDir()
			require.NoError(t, os.CopyFS(moved, os.DirFS(s.configs[index].DataDirectory)))
			s.configs[index].DataDirectory = moved
		}
		s.startNodes(indexes...)
	}
	for index := range 2 {
		rebootNodes(index)
		s.recordEntries(2 + index)
	}
	rebootNodes(0, 1)
	s.waitUntil("the cold start waits for a third copy", func() bool {
		return s.countReplicas(func(replica callkernel.ReplicaStats) bool {
			return strings.Contains(replica.Problem, "needs all 3 copies")
		}) > 0
	})
	s.settings.Replicas = 2
	s.publishNodes(0, 1)
	s.recordEntries(4)
}
