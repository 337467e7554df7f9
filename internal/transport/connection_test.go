package transport

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// newFrame returns pseudo-random content that depends only on length.
func newFrame(length int) []byte {
	frame := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length), byte(length >> 8), byte(length >> 16)}).Read(frame)
	return frame
}

func requireFrame(t *testing.T, expectedLength int, frame []byte) {
	t.Helper()
	require.True(t, bytes.Equal(newFrame(expectedLength), frame), "expected the frame of %d bytes; received %d bytes", expectedLength, len(frame))
}

func TestFramesOfBoundarySizesArrive(t *testing.T) {
	runInBothModes(t, func(t *testing.T, client, server *endpoint) {
		outbound, inbound := client.connectTo(t, server)
		for _, length := range []int{1, 16 << 10, base.MaxCopiedFrameBytes, maxSegmentBytes, maxSegmentBytes + 1, 5 * chunkBytes, 4<<20 + 1} {
			frame := newFrame(length)
			outbound.Send(frame)
			inbound.Send(frame)
			if len(frame) <= base.MaxCopiedFrameBytes {
				clear(frame) // Send must not retain it.
			}
			requireFrame(t, length, server.receiveFrame(t))
			requireFrame(t, length, client.receiveFrame(t))
		}
	})
}

func TestSendQueuesInOrderWhilePeerDoesNotRead(t *testing.T) {
	const firstLength, frameCount = 20_000, 1000
	runInBothModes(t, func(t *testing.T, client, server *endpoint) {
		outbound, _ := client.connectTo(t, server)
		for index := range frameCount {
			outbound.Send(newFrame(firstLength + index))
		}
		require.Positive(t, outbound.BufferedBytes())
		for index := range frameCount {
			requireFrame(t, firstLength+index, server.receiveFrame(t))
		}
		require.Eventually(t, func() bool { return outbound.BufferedBytes() == 0 }, eventTimeout, evictionInterval)
	})
}

func TestSmallFrameOvertakesLargeFrame(t *testing.T) {
	const largeLength = 24 << 20
	runInBothModes(t, func(t *testing.T, client, server *endpoint) {
		outbound, _ := client.connectTo(t, server)
		outbound.Send(newFrame(largeLength))
		require.Empty(t, receiveEvent(t, server.frames), "a chunk reports progress")
		outbound.Send(newFrame(10))
		requireFrame(t, 10, server.receiveFrame(t))
		requireFrame(t, largeLength, server.receiveFrame(t))
	})
}

func TestCloseDeliversAcceptedFramesDespiteUnreadInput(t *testing.T) {
	runInBothModes(t, func(t *testing.T, client, server *endpoint) {
		outbound, inbound := client.connectTo(t, server)
		inbound.Send(newFrame(8 << 20))
		receiveEvent(t, client.frames)
		outbound.Send(newFrame(1000))
		outbound.Close()
		outbound.Send(newFrame(5))
		requireFrame(t, 1000, server.receiveFrame(t))
		require.ErrorIs(t, receiveEvent(t, server.closeErrors), io.EOF)
	})
}

func TestNetworkCloseEndsAllActivity(t *testing.T) {
	runInBothModes(t, func(t *testing.T, client, server *endpoint) {
		outbound, _ := client.connectTo(t, server)
		outbound.Send(newFrame(16 << 20))
		client.openRawSocket(t, "")
		require.NoError(t, client.Close())
		require.Len(t, client.closeErrors, 1)
		require.ErrorIs(t, <-client.closeErrors, net.ErrClosed)

		outbound.Send(newFrame(1))
		client.Dial("server", server.address)
		require.NoError(t, client.Close())
		require.Zero(t, len(client.opened)+len(client.dialErrors)+outbound.BufferedBytes())
	})
}

func TestInvalidSegmentClosesConnection(t *testing.T) {
	server := newEndpoint(t, "server", nil)
	for _, header := range []string{"\x00\x00\x00\x01", "\x04\x00\x00\x01", "\x01\xff\xff\xff", "\x02\x00\x00\x01"} {
		server.openRawSocket(t, preamble+header)
		require.Equal(t, base.CodeMalformedFrame, base.GetCode(receiveEvent(t, server.closeErrors)))
	}
}

func TestFrameLimit(t *testing.T) {
	var segment bytes.Buffer
	appendSegment(&segment, segmentLastChunk, make([]byte, chunkBytes))
	readLastChunk := func(previousChunkCount int) ([]byte, error) {
		// The chunks must be distinct, because readSegment puts them into chunkPool.
		chunks := slices.Collect(slices.Chunk(make([]byte, previousChunkCount*chunkBytes), chunkBytes))
		return (&frameReader{source: bytes.NewReader(segment.Bytes()), chunks: chunks}).readSegment()
	}
	_, err := readLastChunk(base.MaxFrameBytes/chunkBytes - 1)
	require.NoError(t, err)
	_, err = readLastChunk(base.MaxFrameBytes / chunkBytes)
	require.ErrorContains(t, err, "frame exceeds the limit")
}
