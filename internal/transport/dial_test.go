package transport

import (
	"net"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/certs/certstest"
)

func TestUnansweredDialEndsOnceThePeerHasConnected(t *testing.T) {
	authority := certstest.NewAuthority(t)
	local, peer := newEndpoint(t, "local", authority), newEndpoint(t, "peer", authority)
	unresponsiveServer := httptest.NewUnstartedServer(nil)
	defer unresponsiveServer.Close()
	local.Dial("peer", unresponsiveServer.Listener.Addr().String())
	accepted, err := unresponsiveServer.Listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	_, err = accepted.Read(make([]byte, 1))
	require.NoError(t, err)

	outbound, _ := peer.connectTo(t, local)
	require.Empty(t, local.dialErrors)
	outbound.Send(newFrame(1))
	local.receiveFrame(t)
	require.ErrorIs(t, receiveEvent(t, local.dialErrors), net.ErrClosed)
}
