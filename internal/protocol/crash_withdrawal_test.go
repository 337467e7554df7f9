package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/protocol/scheduler"
)

func TestUncleanExitsOfDeposedLeaderExpire(t *testing.T) {
	pair := newTestPair(LongHandler)
	n := pair.callee
	pair.commit(n, func() { // The takeover from a live process clears only Running.
		meta := n.machine.editMeta()
		meta.Running, meta.UncleanExits = false, suspectCrashCount
	})
	pair.restart(n)
	require.Equal(t, suspectCrashCount, n.machine.meta.UncleanExits)
	pair.advanceTime(scheduler.StableUptime)
	require.Zero(t, n.machine.meta.UncleanExits)
}
