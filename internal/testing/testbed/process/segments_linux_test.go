package process

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSegmentCounterKeepsTheCountsOfClosedSockets(t *testing.T) {
	const roundTripCount = 100
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err := listener.Accept()
	require.NoError(t, err)

	var counter SegmentCounter
	initialCount := counter.Update()
	for range roundTripCount {
		for _, pair := range [][2]net.Conn{{client, server}, {server, client}} {
			_, err := pair[0].Write([]byte{1})
			require.NoError(t, err)
			_, err = io.ReadFull(pair[1], make([]byte, 1))
			require.NoError(t, err)
		}
	}
	total := counter.Update()
	require.GreaterOrEqual(t, total-initialCount, int64(2*roundTripCount))
	require.LessOrEqual(t, total-initialCount, int64(4*roundTripCount+2), "each segment has at most one ack")
	require.Equal(t, 2, counter.CountConnections(), "both ends count, and the listener does not")
	require.NoError(t, client.Close())
	require.NoError(t, server.Close())
	require.Equal(t, total, counter.Update())
	require.Zero(t, counter.CountConnections())
}
