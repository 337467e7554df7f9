package integration_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/system"
)

func TestNodeThatCannotReadTheFormatStopsTheRollout(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, listedLedger)
	s.formService(0, 1, 2)
	s.waitUntil("the record has the format", func() bool {
		stored, _ := membership.Load(system.GetEnvironment(s.ctx).FileSystem, s.configs[0].DataDirectory+"/ledger-0.db.replicas")
		return stored.Record.DatabaseFormat == record.FormatVersion
	})
	// A node that has never been ready would report the outage instead of the first by name.
	s.waitUntil("the nodes that stay are ready", func() bool { return s.nodes[0].CheckReady() == nil && s.nodes[1].CheckReady() == nil })
	s.abortNodes(2)
	s.deleteDisk(2)
	var err error
	s.nodes[2], err = callkernel.OpenNode(base.WithEnvironment(s.ctx, base.Environment{ReportedDatabaseFormat: record.FormatVersion - 1}), s.configs[2])
	require.NoError(t, err)
	s.waitUntil("an upgraded node reports the other one", func() bool {
		err := s.nodes[0].CheckReady()
		return err != nil && strings.Contains(err.Error(), "cannot read database format")
	})
	s.waitUntil("the second upgraded node names it too", func() bool { return strings.Contains(s.nodes[1].GetStats().Problem, "instance: ledger-2") })
}

func (s *ledgerService) loadRecord(index int) membership.Record {
	config := s.configs[index]
	stored, _ := membership.Load(system.GetEnvironment(s.ctx).FileSystem, config.DataDirectory+"/"+config.Name+".db.replicas")
	return stored.Record
}

func TestFormatDoesNotRiseWhileDeadNodesAreNeeded(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, listedLedger)
	s.publishNodes(0, 1, 2)
	s.startNodes(0, 1)
	var err error
	s.nodes[2], err = callkernel.OpenNode(base.WithEnvironment(s.ctx, base.Environment{ReportedDatabaseFormat: record.FormatVersion - 1}), s.configs[2])
	require.NoError(t, err)
	s.waitForCopies(3)
	s.abortNodes(2)
	s.publishNodes(0, 1)
	s.waitUntil("the node is dead", func() bool { return len(s.loadRecord(0).ListNodes(membership.Dead)) == 1 })
	hasFormat := func() bool { return s.loadRecord(0).DatabaseFormat == record.FormatVersion }
	s.requireFor(time.Second, "the format stays", func() bool { return !hasFormat() })
	s.publishNodes(0, 1, 2)
	s.startNodes(2)
	s.waitUntil("the format rises", hasFormat)
}

func TestRestartedNodesLeaveInstanceToAbsentNodeThatUsesOpen(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{})
	s.configs[0].SchemaVersion, s.configs[1].SchemaVersion = 7, 7
	s.publishNodes(0, 1, 2)
	s.startNodes(0, 1)
	k, err := callkernel.Open(s.ctx, callkernel.Config{
		Instance: "ledger-2", Path: s.getDatabasePath(2, "ledger-2"), Directory: s.directory, Insecure: true, Development: true,
		Logger: s.configs[0].Logger,
	})
	require.NoError(t, err)
	require.NoError(t, k.Start(s.ctx))
	s.waitUntil("all replicas exist", func() bool {
		return s.countReplicas(func(replica callkernel.ReplicaStats) bool { return replica.HasData && replica.Copies == 3 }) == 6
	})
	for index := range 2 {
		s.waitUntil("the record has the pinned node", func() bool {
			entry, _ := s.loadRecord(index).FindNode("ledger-2")
			return entry.IsPinned
		})
	}
	require.NoError(t, k.Shutdown(s.ctx))
	s.abortNodes(0, 1)
	s.startNodes(0, 1)
	s.waitUntil("the other instances run", func() bool { return s.countKernels() >= 2 })
	s.requireFor(2*time.Second, "no node runs ledger-2", func() bool {
		return s.countReplicas(func(replica callkernel.ReplicaStats) bool { return replica.Running && replica.Instance == "ledger-2" }) == 0
	})
}
