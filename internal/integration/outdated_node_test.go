package integration_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/record"
)

func TestNodeThatCannotReadTheFormatStopsTheRollout(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, listedLedger)
	s.formService(0, 1, 2)
	s.waitUntil("the record has the format", func() bool {
		stored, _ := membership.Load(base.GetEnvironment(s.ctx).FileSystem, s.configs[0].DataDirectory+"/ledger-0.db.replicas")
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
