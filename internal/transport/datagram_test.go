package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/certs/certstest"
	"github.com/gulmarfreight/callkernel/internal/loopback"
)

// sendDatagram returns once a frame of conn has reached receiver as a datagram.
func sendDatagram(t *testing.T, conn base.Conn, receiver *endpoint) {
	t.Helper()
	frame := []byte("datagram")
	require.Eventually(t, func() bool { return conn.(*connection).datagramPath.OfferFrame(frame) }, eventTimeout, 10*time.Millisecond)
	require.Equal(t, frame, receiver.receiveFrame(t))
}

func TestResendUsesTCPAfterDatagramIsLost(t *testing.T) {
	const firstResendTimeout = 200 * time.Millisecond
	authority := certstest.NewAuthority(t)
	client, server := newEndpoint(t, "client", authority), newEndpoint(t, "server", authority)
	outbound, inbound := client.connectTo(t, server)
	sendDatagram(t, outbound, server)
	sendDatagram(t, inbound, client)

	require.NoError(t, server.datagrams.Close())
	outbound.Send([]byte("lost"))
	time.Sleep(firstResendTimeout)
	outbound.Send([]byte("resent"))
	require.Equal(t, "resent", string(server.receiveFrame(t)))
}

func TestNetworkWithoutUDPSocketUsesTCP(t *testing.T) {
	authority := certstest.NewAuthority(t)
	for name, isTCPOnly := range map[string]bool{"TCPOnly": true, "port in use": false} {
		t.Run(name, func(t *testing.T) {
			addresses, release, err := loopback.ReserveAddresses(1)
			require.NoError(t, err)
			defer release()
			// If this fails, another program has the port, which serves as well.
			if occupant, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", addresses[0]); err == nil {
				defer occupant.Close()
			}
			credentials := certstest.IssueFiles(t, authority, certs.RoleInstance, "server").LoadCredentials(t)
			server := newEndpointWithOptions(t, addresses[0], Options{Instance: "server", Credentials: credentials, TCPOnly: isTCPOnly})
			if isTCPOnly {
				require.Empty(t, server.warnings)
			} else {
				require.Contains(t, receiveEvent(t, server.warnings), noDatagramsWarning)
			}
			outbound, _ := newEndpoint(t, "client", authority).connectTo(t, server)
			for index := range byte(10) {
				outbound.Send([]byte{index})
				require.Equal(t, []byte{index}, server.receiveFrame(t))
			}
		})
	}
}
