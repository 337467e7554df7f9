package transport

import (
	"testing"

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
