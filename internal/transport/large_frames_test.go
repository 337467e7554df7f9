package transport

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeFramesWaitForASlotAndSmallOnesDoNot(t *testing.T) {
	const largeLength, connectionCount = maxUnreservedBytes + 3*chunkBytes, largeFrameSlotCount + 2
	server := newEndpoint(t, "server", nil)
	for range largeFrameSlotCount {
		server.largeFrames <- struct{}{}
	}
	for index := range connectionCount {
		outbound, _ := newEndpoint(t, fmt.Sprint("client-", index), nil).connectTo(t, server)
		outbound.Send(newFrame(largeLength))
	}
	for range connectionCount * maxUnreservedBytes / chunkBytes {
		require.Empty(t, receiveEvent(t, server.frames), "a chunk reports progress")
	}
	outbound, _ := newEndpoint(t, "small", nil).connectTo(t, server)
	outbound.Send(newFrame(10))
	requireFrame(t, 10, receiveEvent(t, server.frames))

	<-server.largeFrames // All frames now pass through one slot.
	for range connectionCount {
		requireFrame(t, largeLength, server.receiveFrame(t))
	}
}
