package transport

import (
	"crypto/tls"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/certs/certstest"
)

// occupyCPUSlots stalls the endpoint's handshakes, as a long queue of older ones does.
func (e *endpoint) occupyCPUSlots(t *testing.T) (releaseSlots func()) {
	t.Helper()
	slotCount := getCPUSlotCount()
	for range slotCount {
		e.handshakes.cpuSlots.acquireSlot(time.Time{})
	}
	releaseSlots = sync.OnceFunc(func() {
		for range slotCount {
			e.handshakes.cpuSlots.releaseSlot()
		}
	})
	t.Cleanup(releaseSlots)
	return releaseSlots
}

func (e *endpoint) waitForInboundSocket(t *testing.T, isExpected func(*socket) bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		e.handshakes.mutex.Lock()
		defer e.handshakes.mutex.Unlock()
		return len(e.handshakes.inbound) == 1 && isExpected(e.handshakes.inbound[0])
	}, eventTimeout, time.Millisecond)
}

// One handshake is stalled at its client and one at its server, for longer than the stalled end's own
// timeout and than the detection of a dead host.
func TestHandshakesSurviveLongQueues(t *testing.T) {
	t.Parallel()
	const stallDuration = 11 * time.Second
	authority := certstest.NewAuthority(t)
	client, busy, server := newEndpoint(t, "client", authority), newEndpoint(t, "busy", authority), newEndpoint(t, "server", authority)
	busy.handshakes.timeout = stallDuration - time.Second

	releaseServer := server.occupyCPUSlots(t)
	busy.Dial("server", server.address)
	server.waitForInboundSocket(t, func(*socket) bool { return true })
	releaseBusy := busy.occupyCPUSlots(t)
	releaseServer()
	client.Dial("busy", busy.address)
	time.Sleep(stallDuration)
	releaseBusy()

	require.Empty(t, client.dialErrors)
	require.Equal(t, "busy", receiveEvent(t, client.opened).Peer())
	require.Equal(t, "busy", receiveEvent(t, server.opened).Peer())
}

func TestQueuedDialIsAbandonedBeforeItConnects(t *testing.T) {
	authority := certstest.NewAuthority(t)
	local, peer := newEndpoint(t, "local", authority), newEndpoint(t, "peer", authority)
	outbound, _ := peer.connectTo(t, local)
	releaseSlots := local.occupyCPUSlots(t)
	local.Dial("peer", peer.address)
	require.Eventually(t, func() bool {
		_, isPending := local.pendingDials.Load("peer")
		return isPending
	}, eventTimeout, time.Millisecond)
	for range 2 { // The second frame is delivered after the first has abandoned the dial.
		outbound.Send(newFrame(1))
		local.receiveFrame(t)
	}
	releaseSlots()
	err := receiveEvent(t, local.dialErrors)
	require.ErrorIs(t, err, net.ErrClosed)
	require.NotErrorIs(t, err, errNoData, "the dial has connected")
}

func TestAnsweredClientIsEvictedOnlyAfterContendedTimeout(t *testing.T) {
	authority := certstest.NewAuthority(t)
	for unresponsiveDuration, expectEviction := range map[time.Duration]bool{2 * laterReadTimeout: false, contendedHandshakeTimeout + 1: true} {
		client, server := newEndpoint(t, "client", authority), newEndpoint(t, "server", authority)
		config := client.Credentials.NewClientConfig("server")
		config.VerifyConnection = func(tls.ConnectionState) error { // The server has answered the ClientHello.
			server.waitForInboundSocket(t, func(s *socket) bool { return s.evictionTime.Load() != nil })
			server.handshakes.evictIdleSockets(time.Now().Add(unresponsiveDuration))
			return nil
		}
		_, err := readHandshakeReply(tls.Client(server.openRawSocket(t, ""), config))
		require.Equal(t, expectEviction, err != nil, "silence %s, error %v", unresponsiveDuration, err)
	}
}
