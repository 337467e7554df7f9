package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/loopback"
)

func TestClosedListenerFreesItsPortDespiteAnotherDescriptor(t *testing.T) {
	addresses, release, err := loopback.ReserveAddresses(1)
	require.NoError(t, err)
	defer release()
	first, err := new(net.ListenConfig).Listen(t.Context(), "tcp", addresses[0])
	require.NoError(t, err)
	inherited, err := first.(*net.TCPListener).File()
	require.NoError(t, err)
	defer inherited.Close()

	require.NoError(t, listenerCloser{first.(*net.TCPListener)}.Close())
	second, err := new(net.ListenConfig).Listen(t.Context(), "tcp", addresses[0])
	require.NoError(t, err)
	require.NoError(t, second.Close())
}
