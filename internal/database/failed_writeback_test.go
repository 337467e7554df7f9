package database

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

func TestFailedWritebackNeverChangesWhatLeaderReads(t *testing.T) {
	runSimulatedGroups(t, 6, func(g *simulatedGroup) {
		leader := g.members[0]
		require.NoError(g.t, g.sync(leader))
		for range 1 + g.random.IntN(4) {
			require.NoError(g.t, g.commit())
		}
		leader.disk.LoseWrites(leader.options.Path + world.DrawElement(g.random, "", walSuffix))
		_ = g.db.View(g.t.Context(), func(tx *Tx) error { // It may fail, but must not return other rows.
			digest, err := computeDigest(tx)
			require.True(g.t, err != nil || digest == g.digests[len(g.log)])
			return err
		})
		_ = g.commit() // The restart compares its outcome with the log.
		g.restart(leader)
	})
}
