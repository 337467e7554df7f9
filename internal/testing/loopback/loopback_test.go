package loopback

import (
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPortStaysReservedAfterItsListenerCloses(t *testing.T) {
	// Without the reservations, two draws of this size would almost certainly share a port.
	const portCount = 400
	first, releaseFirst, err := ReserveAddresses(portCount)
	require.NoError(t, err)
	defer releaseFirst()
	for _, address := range first {
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	}
	second, releaseSecond, err := ReserveAddresses(portCount)
	require.NoError(t, err)
	defer releaseSecond()
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second)))), 2*portCount)
}
