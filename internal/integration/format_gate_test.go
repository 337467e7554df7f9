package integration_test

import (
	"context"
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

// hasStoredFormat reports whether all instances run, and their databases have the format expected.
func (s *ledgerService) hasStoredFormat(expected int) bool {
	matchCount := 0
	for _, node := range s.nodes {
		for _, k := range node.ListKernels() {
			var format int
			if k.View(s.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				return tx.QueryRowContext(ctx, `SELECT version FROM callkernel_meta`).Scan(&format)
			}) == nil && format == expected {
				matchCount++
			}
		}
	}
	return matchCount == s.settings.Instances
}

func TestKeepOldFormatsOnOneNodeHoldsTheGate(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		s := newLedgerService(t, nodeCount, callkernel.Service{Instances: 2, Keyed: true, Replicas: nodeCount})
		last := nodeCount - 1
		restartLastNode := func(keepsOldFormats bool) {
			s.abortNodes(last)
			s.configs[last].KeepOldFormats = keepsOldFormats
			s.startNodes(last)
		}
		s.configs[last].KeepOldFormats = true
		s.formService(makeIndexes(nodeCount)...)
		restartLastNode(true)
		s.waitUntil("the instances run", func() bool { return s.hasStoredFormat(record.Format7) })
		s.requireFor(time.Second, "the gate is shut", func() bool { return s.nodes[0].GetStats().Membership.DatabaseFormat == record.Format7 })

		restartLastNode(false)
		s.waitUntil("the format rises", func() bool { return s.hasStoredFormat(record.FormatVersion) })

		restartLastNode(true)
		s.waitUntil("the setting has no effect", func() bool { return s.hasStoredFormat(record.FormatVersion) && s.nodes[0].GetStats().Problem == "" })
	}
}

func TestNodeOlderThanFormat7IsRefusedWithTheUpgradeStep(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, listedLedger)
	s.formService(0, 1, 2)
	s.abortNodes(2)
	var err error
	s.nodes[2], err = callkernel.OpenNode(base.WithEnvironment(s.ctx, base.Environment{ReportedDatabaseFormat: record.SummaryFormat}), s.configs[2])
	require.NoError(t, err)
	s.waitUntil("the node is refused", func() bool {
		problem := s.nodes[0].GetStats().Problem
		return strings.Contains(problem, "ledger-2") && strings.Contains(problem, base.UpgradeStep)
	})
	s.abortNodes(2)
	s.startNodes(2)
	s.waitUntil("the upgraded node is accepted", func() bool { return s.nodes[0].GetStats().Problem == "" })
}

func TestSingleCopyThatMissedTheOpeningOfTheGateCatchesUp(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{Replicas: 1})
	s.configs[0].KeepOldFormats = true
	s.publishNodes(0, 1, 2)
	s.startNodes(0, 1, 2)
	s.waitUntil("the service has an id", func() bool { return s.countKernels() == 3 && s.loadRecord(2).Deployment != 0 })
	s.abortNodes(0, 2)
	directory := s.configs[2].DataDirectory + "/ledger-2.db.replicas"
	fileSystem := system.GetEnvironment(s.ctx).FileSystem
	staleFile, err := membership.Load(fileSystem, directory)
	require.NoError(t, err)
	s.configs[0].KeepOldFormats = false
	s.startNodes(0, 2)
	hasLatestFormat := func() bool { return s.loadRecord(2).DatabaseFormat == record.FormatVersion }
	s.waitUntil("the gate opens", hasLatestFormat)

	s.abortNodes(2)
	require.NoError(t, membership.Save(fileSystem, directory, staleFile)) // As if it had crashed before it saved the record.
	s.startNodes(2)
	s.waitUntil("the node learns the format", hasLatestFormat)
}
