package transport

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/certs/certstest"
)

// writeOnlyConn lets a TLS client send its first message and nothing else.
type writeOnlyConn struct{ net.Conn }

func (writeOnlyConn) Read([]byte) (int, error) { return 0, net.ErrClosed }

func (e *endpoint) countWaitingSockets() (count int) {
	e.handshakes.mutex.Lock()
	defer e.handshakes.mutex.Unlock()
	for _, s := range e.handshakes.inbound {
		if s.hasReceived.Load() && s.evictionTime.Load() != nil {
			count++
		}
	}
	return count
}

func TestAddressThatOnlyStallsLosesItsSlotsEarly(t *testing.T) {
	const stalledCount = maxInboundHandshakes/2 + 1
	authority := certstest.NewAuthority(t)
	for _, hasRealPeer := range []bool{false, true} {
		client, server := newEndpoint(t, "client", authority), newEndpoint(t, "server", authority)
		for range stalledCount {
			stalled := tls.Client(writeOnlyConn{server.openRawSocket(t, "")}, client.Credentials.NewClientConfig("server"))
			require.Error(t, stalled.HandshakeContext(t.Context()))
		}
		require.Eventually(t, func() bool { return server.countWaitingSockets() == stalledCount }, eventTimeout, time.Millisecond)
		if hasRealPeer {
			client.connectTo(t, server)
		}
		require.Eventually(t, func() bool {
			server.handshakes.mutex.Lock()
			defer server.handshakes.mutex.Unlock()
			return server.handshakes.findStallingAddress().IsValid() != hasRealPeer
		}, eventTimeout, time.Millisecond)
		if !hasRealPeer {
			server.handshakes.evictIdleSockets(time.Now().Add(2 * time.Second))
			require.Eventually(t, func() bool { return server.countWaitingSockets() == 0 }, eventTimeout, time.Millisecond)
		}
	}
}
