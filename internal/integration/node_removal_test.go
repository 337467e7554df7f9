package integration_test

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

func requireReplicasNeeded(t *testing.T, err error) {
	t.Helper()
	require.ErrorIs(t, err, callkernel.NewError("replicas_needed", ""))
	require.ErrorContains(t, err, "copies of ledger.")
}

func TestRemovedLineOfDeadNodeKeepsTheOtherCopies(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 4, listedLedger)
	s.reduceTimeoutGrowth()
	s.formService(0, 1, 2)
	s.recordEntries(1)
	s.abortNodes(2)
	s.publishNodes(0, 1)
	hasTwoCopies := func() bool { return s.countReplicas(hasReplicaData) == 8 }
	s.waitUntil("the node warns", func() bool {
		require.True(t, hasTwoCopies())
		return strings.Contains(s.nodes[0].GetStats().Problem, "keeps 3 copies of each instance, but has 2 nodes")
	})
	s.abortNodes(0, 1)
	s.startNodes(0, 1)
	s.recordEntries(2)
	s.requireFor(2*time.Second, "both nodes keep their copies after a restart", hasTwoCopies)

	s.publishNodes(0, 1, 3)
	s.startNodes(3)
	s.waitForCopies(3)
	s.settings.Replicas = 1
	s.publishNodes(0, 1, 3)
	s.waitForCopies(1)
	s.recordEntries(3)
}

func TestTwoNodesKeepTwoCopies(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 2, listedLedger)
	s.startWithInit(0, 1)
	s.recordEntries(1)
	require.Equal(t, 8, s.countReplicas(hasReplicaData))
	s.abortNodes(1)
	image := t.TempDir()
	require.NoError(t, os.CopyFS(image, os.DirFS(s.configs[1].DataDirectory)))
	s.startNodes(1)
	s.recordEntries(2)

	s.abortNodes(1)
	s.deleteDisk(1)
	require.NoError(t, os.CopyFS(s.configs[1].DataDirectory, os.DirFS(image)))
	s.startNodes(1)
	s.recordEntries(3)
}

// The replacement cannot store its copies, as if they were large. The second node must not leave with one of the last two.
func TestShutdownNamesCopiesThatAnEmptyNodeStillLacks(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]callkernel.Service{"listed": listedLedger, "DNS": discoveredLedger} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newLedgerService(t, 3, settings)
			s.formService(0, 1, 2)
			s.recordEntries(1)
			removeNode := func(index int) {
				if err := s.shutDownNodes(s.ctx, index)[0]; settings.DNS == "" {
					require.NoError(t, err)
				} else { // DNS lists the node, so it keeps its vote.
					requireReplicasNeeded(t, err)
				}
				require.Equal(t, 8, s.countReplicas(hasReplicaData), "both other nodes have every copy")
				s.deleteDisk(index)
			}
			removeNode(0)
			restoreWrites := s.startNodeWithFullDisk(0)
			s.waitUntil("the empty node is known", func() bool {
				return s.countReplicas(func(replica callkernel.ReplicaStats) bool { return !replica.HasData }) == 4
			})
			ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
			defer cancel()
			requireReplicasNeeded(t, s.shutDownNodes(ctx, 1)[0])
			require.Error(t, ctx.Err(), "Shutdown waits for the copies")

			s.startNodes(1)
			s.recordEntries(2)
			defer time.AfterFunc(time.Second, restoreWrites).Stop()
			removeNode(1)
			s.recordEntries(3)
		})
	}
}

func TestOldNodesOutlastTheirStaleDNSAnswer(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 6, discoveredLedger)
	fresh := newLedgerServiceOnPort(t, 6, discoveredLedger, s.port)
	s.formService(0, 1, 2)
	s.recordEntries(1)
	fresh.setDevelopment(false)
	require.NoError(t, fresh.directory.SetLock(s.directory.GetLock("ledger")))
	fresh.publishNodes(makeIndexes(6)...)
	fresh.startNodes(3, 4, 5)
	fresh.waitUntil("the new nodes have reached the old ones", func() bool {
		return !slices.ContainsFunc(fresh.listStats(), func(stats callkernel.NodeStats) bool {
			return stats.Problem != "" && !strings.HasPrefix(stats.Problem, "The service exists.")
		})
	})
	defer time.AfterFunc(2*time.Second, func() { s.publishNodes(makeIndexes(6)...) }).Stop()
	require.Equal(t, make([]error, 3), s.shutDownNodes(s.ctx, 0, 1, 2))
	require.GreaterOrEqual(t, fresh.countReplicas(hasReplicaData), 12)
	fresh.publishNodes(3, 4, 5)
	fresh.recordEntries(2)
}

func TestLastNodesNameTheirCopies(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, discoveredLedger)
	s.formService(0, 1, 2)
	s.recordEntries(1)
	results := slices.DeleteFunc(s.shutDownNodes(s.ctx, 0, 1, 2), func(err error) bool { return err == nil })
	require.GreaterOrEqual(t, len(results), 2, "only one node of three is dispensable")
	for _, err := range results {
		requireReplicasNeeded(t, err)
	}
	s.startNodes(0, 1, 2)
	s.recordEntries(2)
}

// A transfer of leadership briefly leaves a group without a leader, which must not end the wait of a voter.
// Slow syncs lengthen that period.
func TestNodesThatLeaveTogetherKeepEveryMajority(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 6, callkernel.Service{Instances: 1, Keyed: true, DNS: discoveredLedger.DNS})
	s.ctx = base.WithEnvironment(s.ctx, base.Environment{FileHooks: base.FileHooks{BeforeSync: func(string) error {
		time.Sleep(20 * time.Millisecond)
		return nil
	}}})
	s.formService(makeIndexes(6)...)
	s.recordEntries(1)
	s.waitForCopies(3)
	isFollower := func(index int) bool {
		return len(s.nodes[index].GetStats().Replicas) > 0 && len(s.nodes[index].ListKernels()) == 0
	}
	leaving := slices.DeleteFunc(makeIndexes(6), func(index int) bool { return len(s.nodes[index].GetStats().Replicas) == 0 })
	remainingFollower := leaving[slices.IndexFunc(leaving, isFollower)]
	leaving = slices.DeleteFunc(leaving, func(index int) bool { return index == remainingFollower })
	require.Equal(t, make([]error, 2), s.shutDownNodes(s.ctx, leaving...))
	require.GreaterOrEqual(t, s.countReplicas(hasReplicaData), 3)
	s.waitForCopies(3)
	s.recordEntries(2)
}

func TestLeavingNodesRunTheirInstancesWhileTheyWait(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 6, discoveredLedger)
	s.formService(3, 4, 5)
	s.publishNodes(makeIndexes(6)...)
	restoreWrites := []func(){s.startNodeWithFullDisk(0), s.startNodeWithFullDisk(1), s.startNodeWithFullDisk(2)}
	s.waitUntil("a new node is a learner", func() bool { return s.countReplicas(hasReplicaData) < s.countReplicas(isAnyReplica) })
	results := make(chan error, 3)
	for _, node := range s.nodes[3:] {
		go func() { results <- node.Shutdown(s.ctx) }()
	}
	s.requireFor(time.Second, "every Shutdown waits", func() bool { return len(results) == 0 })
	s.recordEntries(1)
	require.Empty(t, results)
	for _, restore := range restoreWrites {
		restore()
	}
	for range 3 {
		require.NoError(t, <-results)
	}
	s.recordEntries(2)
}

func TestRemovedLinesOfRunningNodesMoveTheirCopies(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 6, listedLedger)
	s.formService(0, 1, 2)
	s.recordEntries(1)
	s.publishNodes(3, 4, 5, 0, 1, 2)
	s.startNodes(3, 4, 5)
	s.waitUntil("a new node has a replica", func() bool { return len(s.nodes[3].GetStats().Replicas) > 0 })
	s.publishNodes(3, 4, 5)
	require.Equal(t, make([]error, 3), s.shutDownNodes(s.ctx, 0, 1, 2))
	s.waitForCopies(3)
	s.recordEntries(2)
}
