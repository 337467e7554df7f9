package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A rolled-back request and its successor have the same number, so only the token tells them apart.
func TestRolledBackCancelSharesNoTokenWithItsSuccessor(t *testing.T) {
	pair := newTestPair(ShortHandler)
	pair.startCall()
	var cancelID base.CancelID
	requestCancel := func() {
		var draft Draft
		var err error
		cancelID, err = pair.caller.machine.DraftCancel(&draft, pair.calls[0].id)
		require.NoError(t, err)
		pair.caller.machine.ApplyDraft(&draft)
	}
	pair.caller.runFailingCycle(requestCancel)
	rolledBack := cancelID
	pair.caller.runCycle(requestCancel)
	require.Equal(t, rolledBack.Number, cancelID.Number)
	require.NotEqual(t, rolledBack.Token, cancelID.Token)
}

// A machine that ran without a committed Start would not count its next crash.
func TestRolledBackStartLeavesMachineStopped(t *testing.T) {
	n := newTestPair(ShortHandler).caller
	m := n.machine
	n.machine = New(Options{
		Self: m.self, Directory: m.directory, Limits: m.limits, Storage: n.storage, Host: n, Random: m.random, Logger: m.log.logger,
	}, n.storage.openEpoch(), n.pair.now)
	n.runFailingCycle(n.machine.Start)
	require.False(t, n.machine.GetStats().Started)
	n.runCycle(n.machine.Start)
	require.True(t, n.machine.GetStats().Started)
}
