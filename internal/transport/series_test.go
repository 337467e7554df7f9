package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSeriesOfFullFramesKeepsOrderWithSmallOnes(t *testing.T) {
	var lengths []int
	for index := range 100 {
		lengths = append(lengths, chunkBytes+index, 2*chunkBytes-index, maxSegmentBytes-index, 1+index)
	}
	runInBothModes(t, func(t *testing.T, client, server *endpoint) {
		outbound, _ := client.connectTo(t, server)
		go func() {
			for _, length := range lengths {
				outbound.Send(newFrame(length))
			}
		}()
		for _, length := range lengths {
			requireFrame(t, length, server.receiveFrame(t))
		}
		require.Eventually(t, func() bool { return outbound.BufferedBytes() == 0 }, eventTimeout, evictionInterval)
	})
}

func TestSeriesEndsAtSmallFrameOrGap(t *testing.T) {
	var series frameSeries
	now := time.Unix(1, 0)
	for index, frame := range []struct {
		gap                       time.Duration
		frameBytes, expectedBytes int
	}{
		{0, chunkBytes, chunkBytes},
		{maxSeriesGap, 2 * chunkBytes, 3 * chunkBytes},
		{maxSeriesGap, chunkBytes, 4 * chunkBytes},
		{maxSeriesGap + 1, chunkBytes, chunkBytes},
		{0, chunkBytes - 1, 0},
		{0, chunkBytes, chunkBytes},
	} {
		now = now.Add(frame.gap)
		require.Equal(t, frame.expectedBytes, series.addFrame(frame.frameBytes, func() time.Time { return now }), "frame %d", index)
	}
}
