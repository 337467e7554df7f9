package integration_test

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestNewNodesDoNotFormAServiceWhenTheOldLinesAreRemovedTooEarly(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 6, listedLedger)
	s.formService(0, 1, 2)
	s.recordEntries(1)
	s.abortNodes(0, 1, 2)
	s.publishNodes(makeIndexes(6)...)
	s.startNodes(3, 4, 5)
	s.publishNodes(3, 4, 5)
	s.requireFor(2*time.Second, "no instance is created", func() bool { return s.countReplicas(isAnyReplica) == 0 })
	require.Contains(t, s.nodes[3].GetStats().Problem, "Start its nodes with their disks")
	s.publishNodes(makeIndexes(6)...)
	s.startNodes(0, 1, 2)
	s.recordEntries(2)
}

// formationCounter forwards log records to output, and counts those that report a new replication group.
type formationCounter struct {
	output io.Writer
	count  atomic.Int64
}

func (c *formationCounter) Write(record []byte) (int, error) {
	if bytes.Contains(record, []byte(`msg="group is formed"`)) {
		c.count.Add(1)
	}
	return c.output.Write(record)
}

func TestInitAfterRestartWithPartialDNSCreatesNothing(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 9, callkernel.Service{Instances: 12, Keyed: true, DNS: discoveredLedger.DNS})
	all := makeIndexes(9)
	formations := &formationCounter{output: t.Output()}
	for index := range s.configs {
		s.configs[index].Logger = slog.New(slog.NewTextHandler(formations, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	s.formService(all...)
	s.recordEntries(1)
	holders, commitIndexes := map[string][]int{}, map[string]uint64{}
	for index, node := range s.nodes[:3] {
		for _, replica := range node.GetStats().Replicas {
			holders[replica.Instance], commitIndexes[replica.Instance] = append(holders[replica.Instance], index), replica.CommitIndex
		}
	}
	s.abortNodes(all...)
	require.GreaterOrEqual(t, formations.count.Swap(0), int64(s.settings.Instances), "groups formed by the first start")

	s.publishNodes(0, 1, 2)
	s.startNodes(0, 1, 2)
	s.initLedger(0)
	s.waitUntil("the node names the missing instances", func() bool {
		for index, node := range s.nodes[:3] {
			for _, replica := range node.GetStats().Replicas {
				// Only an instance that has kept its majority may add a replica, which must have that instance's history.
				if replica.HasData && !slices.Contains(holders[replica.Instance], index) {
					require.Len(t, holders[replica.Instance], 2, replica.Instance)
					require.GreaterOrEqual(t, replica.LastIndex, commitIndexes[replica.Instance], replica.Instance)
				}
			}
		}
		return strings.Contains(s.nodes[0].GetStats().Problem, "Start the nodes that have one")
	})
	require.Zero(t, formations.count.Load(), "groups formed with partial DNS")
	s.publishNodes(all...)
	s.startNodes(all[3:]...)
	s.recordEntries(1)
	s.recordEntries(2)
	require.Zero(t, formations.count.Load(), "groups formed since the restart")
}

// All three holders of an instance return empty. Only the records of the other nodes show that it has existed.
func TestListedInstanceIsNotCreatedAgainWithoutARestore(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 5, callkernel.Service{})
	all := makeIndexes(5)
	s.startWithInit(all...)
	s.waitUntil("each instance has 3 copies", func() bool {
		return s.countKernels() == 5 && s.countReplicas(func(replica callkernel.ReplicaStats) bool { return replica.Running && replica.Copies == 3 }) == 5
	})
	isFirstInstance := func(replica callkernel.ReplicaStats) bool { return replica.Instance == "ledger-0" && replica.HasData }
	holders := slices.DeleteFunc(all, func(index int) bool { return !slices.ContainsFunc(s.nodes[index].GetStats().Replicas, isFirstInstance) })
	s.abortNodes(holders...)
	for _, index := range holders {
		s.deleteDisk(index)
	}
	s.startNodes(holders...)
	s.waitUntil("the node asks for a restore", func() bool {
		require.Zero(t, s.countReplicas(isFirstInstance))
		return strings.Contains(s.nodes[0].GetStats().Problem, "restore a backup, or an empty file in its place")
	})

	s.abortNodes(0)
	require.NoError(t, os.WriteFile(filepath.Join(s.configs[0].DataDirectory, "ledger-0.db"), nil, 0o600))
	s.startNodes(0)
	s.waitUntil("the instance exists again", func() bool { return s.countReplicas(isFirstInstance) == 3 })
}
