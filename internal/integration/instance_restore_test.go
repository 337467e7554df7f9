package integration_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestDiskImageFromBeforeReplicationNeverLeadsAlone(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{Instances: 1, Keyed: true, Replicas: 1})
	s.formService(0)
	s.recordEntries(1)
	s.abortNodes(0)
	image := t.TempDir()
	require.NoError(t, os.CopyFS(image, os.DirFS(s.configs[0].DataDirectory)))
	s.settings.Replicas = 0
	s.formService(0, 1, 2)
	s.recordEntries(2)

	s.abortNodes(0, 1, 2)
	s.deleteDisk(0)
	require.NoError(t, os.CopyFS(s.configs[0].DataDirectory, os.DirFS(image)))
	identityPaths, err := filepath.Glob(s.configs[0].DataDirectory + "/*.replicas/identity-*")
	require.NoError(t, err)
	require.NoError(t, os.Remove(identityPaths[0])) // A disk image keeps the identity of its files.
	s.startNodes(0)
	s.requireFor(4*time.Second, "the image does not lead", func() bool {
		return s.countReplicas(func(replica callkernel.ReplicaStats) bool { return replica.Leader != "" }) == 0
	})
	require.Contains(t, s.nodes[0].GetStats().Replicas[0].Problem, "could be outdated")
	s.startNodes(1, 2)
	s.recordEntries(3)
}

func TestLostInstanceIsRestoredOnOneNodeWhileTheOthersRun(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 6, callkernel.Service{Instances: 2, Keyed: true, DNS: discoveredLedger.DNS})
	all := makeIndexes(6)
	s.formService(all...)
	isLost := func(replica callkernel.ReplicaStats) bool { return replica.Instance == "ledger.0" && replica.HasData }
	holders := slices.DeleteFunc(all, func(index int) bool { return !slices.ContainsFunc(s.nodes[index].GetStats().Replicas, isLost) })
	s.abortNodes(holders...)
	for _, index := range holders {
		s.deleteDisk(index)
	}
	s.startNodes(holders...)
	s.initLedger(holders[0])
	s.waitUntil("the node asks for a restore", func() bool {
		require.Zero(t, s.countReplicas(isLost))
		return strings.Contains(s.nodes[holders[0]].GetStats().Problem, "has a replica of ledger.0")
	})

	config := s.configs[holders[1]]
	s.abortNodes(holders[1])
	require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, config.Name+".db.replicas", "ledger.0.db"), nil, 0o600))
	s.startNodes(holders[1])
	s.waitUntil("the instance runs", func() bool { // Its sibling fences it if they have met.
		return s.countKernels() == 2 || slices.ContainsFunc(s.nodes, func(node *callkernel.Node) bool {
			_, err := node.RecoverInstance(s.ctx, "ledger.0", callkernel.RecoverOptions{})
			return err == nil || callkernel.GetCode(err) == callkernel.CodeUnaccounted
		})
	})
	s.waitForCopies(3)
	s.recordEntries(1)
}
