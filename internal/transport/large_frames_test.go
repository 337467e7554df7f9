package transport

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeFramesWaitForASlotAndSmallOnesDoNot(t *testing.T) {
	const largeLength, connectionCount = maxUnreservedBytes + 3*chunkBytes, largeFrameSlotCount + 2
	server := newEndpoint(t, "server", nil)
	for range largeFrameSlotCount {
		server.largeFrames.used <- struct{}{}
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

	<-server.largeFrames.used // All frames now pass through one slot.
	for range connectionCount {
		requireFrame(t, largeLength, server.receiveFrame(t))
	}
}

func TestConnectionsWithoutProgressYieldTheirSlots(t *testing.T) {
	const largeLength = maxUnreservedBytes + 3*chunkBytes
	for _, isPaused := range []bool{true, false} {
		t.Run(fmt.Sprint("isPaused=", isPaused), func(t *testing.T) {
			t.Parallel()
			server := newEndpoint(t, "server", nil)
			var holders []*connection
			for index := range largeFrameSlotCount {
				outbound, inbound := newEndpoint(t, fmt.Sprint("holder-", index), nil).connectTo(t, server)
				holder, _ := outbound.(*connection)
				holders = append(holders, holder)
				var chunk bytes.Buffer
				appendSegment(&chunk, segmentChunk, make([]byte, chunkBytes))
				for range maxUnreservedBytes/chunkBytes + 1 {
					_, err := holder.socket.TCPConn.Write(chunk.Bytes())
					require.NoError(t, err)
					require.Empty(t, receiveEvent(t, server.frames))
				}
				if isPaused {
					inbound.PauseReading()
				}
			}
			outbound, _ := newEndpoint(t, "waiting", nil).connectTo(t, server)
			outbound.Send(newFrame(largeLength))
			// The holders continue to send small frames.
			ticker, timeout := time.NewTicker(closeCheckInterval), time.After(eventTimeout)
			defer ticker.Stop()
			for length := 0; length != largeLength; {
				select {
				case frame := <-server.frames:
					length = len(frame)
				case <-ticker.C:
					for _, holder := range holders {
						holder.Send(newFrame(10))
					}
				case <-timeout:
					require.FailNow(t, "the waiting connection got no slot")
				}
			}
			if isPaused {
				require.Empty(t, server.closeErrors)
			} else {
				require.Error(t, receiveEvent(t, server.closeErrors))
			}
		})
	}
}
