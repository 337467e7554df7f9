package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

func TestLateDependencyFindsOpenRunOfCallThatWasFirstRejected(t *testing.T) {
	for rejectedSequence := wire.Sequence(10); rejectedSequence < 30; rejectedSequence++ {
		pair := newTestPair(ShortHandler)
		pair.startCall()
		pair.settle()
		m, s, id := pair.callee.machine, pair.callee.getSession(), base.CallID{Epoch: 1, Counter: 100}
		m.createRun(s.channel, rejectedSequence, id, base.MethodName{}).State = base.StateFailed
		open := m.createRun(s.channel, rejectedSequence+1, id, base.MethodName{})
		s.channel.Retired = true
		require.Equal(t, open.ID, m.findRetiredRun(s, id).ID, "rejected sequence %d", rejectedSequence)
	}
}
