package protocol

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/directory"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// dialRecorder is a host whose dials never end.
type dialRecorder struct {
	*testNode

	dialedPeers []string
}

func (r *dialRecorder) Dial(peer, _ string) { r.dialedPeers = append(r.dialedPeers, peer) }

func TestSlowDialContinuesWhileCallsTryAnotherInstance(t *testing.T) {
	pair := newTestPair(ShortHandler)
	m, recorder := pair.caller.machine, &dialRecorder{testNode: pair.caller}
	m.host, m.limits.SubsetSize, m.limits.WitnessCount = recorder, 1, 0
	instances, err := directory.New(
		m.self,
		directory.Instance{Name: "callee-1", Service: "callee", Address: "127.0.0.1:3"},
		directory.Instance{Name: "callee-2", Service: "callee", Address: "127.0.0.1:4"},
	)
	require.NoError(t, err)
	m.SetDirectory(instances)
	pair.startCall()
	ranking := m.getRanking("callee")
	require.Equal(t, ranking[:1], recorder.dialedPeers)

	for range 3 {
		pair.now.Monotonic += slowDialFactor * m.limits.PeerTimeout
		pair.commit(pair.caller, func() {})
		require.Equal(t, ranking, recorder.dialedPeers)
	}
	require.ErrorIs(t, m.getPeer(ranking[0]).lastError, errDialSlow)
}

func TestLongUnreachablePeersShareDialTime(t *testing.T) {
	m := &Machine{limits: base.NewDefaultLimits(), random: rand.New(rand.NewPCG(1, 1))}
	for range 10 {
		backoff := m.chooseDialBackoff(&peer{failures: maxRestartFailures + 1})
		require.GreaterOrEqual(t, backoff, m.limits.MaxDialBackoff/2)
		require.LessOrEqual(t, backoff, m.limits.MaxDialBackoff)
		m.now.Monotonic += time.Millisecond
		require.Equal(t, backoff-time.Millisecond, m.chooseDialBackoff(&peer{failures: 100}))
		require.LessOrEqual(t, m.chooseDialBackoff(&peer{failures: 1}), minDialBackoff)
		m.now.Monotonic += backoff - time.Millisecond
	}
}
