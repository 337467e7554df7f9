package integration_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// No node can take the copies of the third one. The other two then start without a restart proof, as after a reboot.
func TestNodeThatHasLeftNoLongerVotes(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, discoveredLedger)
	s.formService(0, 1, 2)
	s.recordEntries(1)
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
