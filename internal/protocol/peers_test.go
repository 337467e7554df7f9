package protocol

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	sessionstate "github.com/gulmarfreight/callkernel/internal/protocol/session"
	"github.com/gulmarfreight/callkernel/internal/wire"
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
	ranking := m.rankings.Get("callee")
	require.Equal(t, ranking[:1], recorder.dialedPeers)

	for range 3 {
		pair.now.Monotonic += slowDialFactor * m.limits.PeerTimeout
		pair.commit(pair.caller, func() {})
		require.Equal(t, ranking, recorder.dialedPeers)
	}
	require.ErrorIs(t, m.getPeer(ranking[0]).dialer.LastError, sessionstate.ErrSlowDial)
}

func TestOpenSessionFollowsHostInNewDirectory(t *testing.T) {
	pair := newTestPair(ShortHandler)
	pair.startCall()
	m, s := pair.caller.machine, pair.caller.getSession()
	caller, callee := m.self, pair.callee.machine.self
	for _, calleeHost := range []string{"other", "proxy"} {
		caller.Address, callee.Address = "proxy:1", calleeHost+":2"
		snapshot, err := directory.New(caller, callee)
		require.NoError(t, err)
		m.SetDirectory(snapshot)
		require.Equal(t, calleeHost == "proxy", s.isOnSameHost)
	}
}

func TestSimultaneousDialsKeepOneSessionAfterSlowHandshakes(t *testing.T) {
	pair := newTestPair(ShortHandler)
	pair.startCall()
	for _, n := range []*testNode{pair.caller, pair.callee} {
		n.other.machine.host = &dialRecorder{testNode: n.other} // No further dial can replace the sessions.
		n.crash()
	}
	pair.runControl()
	pair.caller.Dial("", "")
	pair.callee.Dial("", "")
	for pair.control.length() > 0 {
		pair.now.Monotonic += crossedDialWindow
		pair.control.pop()()
	}
	require.NotNil(t, pair.caller.getSession())
	require.NotNil(t, pair.callee.getSession())
	require.True(t, pair.callee.getSession().conn.IsOutbound())
	require.False(t, pair.caller.getSession().conn.IsOutbound())
}

// The Hello of the second connection can predate the drain, and would let new calls be bound to the peer.
func TestDrainClosesOtherConnectionOfItsPeer(t *testing.T) {
	pair := newTestPair(ShortHandler)
	pair.startCall()
	pair.settle()
	m, established := pair.caller.machine, pair.caller.getSession()
	pair.caller.Dial("", "")
	pair.control.pop()()
	require.Len(t, m.listSessions(), 2)

	pair.caller.runCycle(func() { m.receiveDrain(established, &wire.Drain{IsRemoval: true}) })

	require.Len(t, m.listSessions(), 1)
	require.Same(t, established, pair.caller.getSession())
}

func TestCallerWaitsForAnnouncementOfPeerThatRestarts(t *testing.T) {
	pair := newTestPair(ShortHandler)
	pair.startCall()
	m, recorder, name := pair.caller.machine, &dialRecorder{testNode: pair.caller}, pair.callee.machine.self.Name
	m.host = recorder
	pair.commit(pair.caller, func() { m.closeSession(pair.caller.getSession(), nil) })
	advanceTime := func(duration time.Duration) {
		pair.now.Monotonic += duration
		pair.commit(pair.caller, func() {})
	}
	advanceTime(m.limits.MaxDialBackoff)
	pair.commit(pair.caller, func() { m.HandleDialError(name, base.TakeoverError{Cause: io.EOF, FollowsOutage: true}) })
	advanceTime(2 * m.limits.MaxDialBackoff)
	require.Len(t, recorder.dialedPeers, 1)
	pair.commit(pair.caller, func() { m.HandleAnnouncement(name) })
	require.Len(t, recorder.dialedPeers, 2)
}
