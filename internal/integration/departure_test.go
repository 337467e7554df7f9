package integration_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// DNS drops the third node, and no node can take its copies. The other two then start without a restart proof, as after a reboot.
func TestNodeThatHasLeftNoLongerVotes(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, discoveredLedger)
	s.formService(0, 1, 2)
	s.recordEntries(1)
	s.publishNodes(0, 1)
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(s.nodes[2].GetStats().Membership.Nodes, func(node base.MemberNodeStats) bool {
			return node.Node == s.configs[2].Name && node.State == "leaving"
		})
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, s.shutDownNodes(s.ctx, 2)[0])
	s.abortNodes(0, 1)
	s.deleteDisk(2)
	for index := range 2 {
		moved := t.TempDir()
		require.NoError(t, os.CopyFS(moved, os.DirFS(s.configs[index].DataDirectory)))
		s.configs[index].DataDirectory = moved
	}
	s.startNodes(0, 1)
	s.recordEntries(2)
}
