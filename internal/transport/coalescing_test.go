package transport

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConcurrentFramesArriveInOrderDespiteClose(t *testing.T) {
	const senderCount, framesPerSender = 16, 50
	runInBothModes(t, func(t *testing.T, client, server *endpoint) {
		outbound, _ := client.connectTo(t, server)
		var senders sync.WaitGroup
		for sender := range byte(senderCount) {
			senders.Go(func() {
				for index := range byte(framesPerSender) {
					outbound.Send([]byte{sender, index})
				}
			})
		}
		var nextIndexes [senderCount]byte
		go func() {
			senders.Wait()
			outbound.Close()
		}()
		for range senderCount * framesPerSender {
			frame := server.receiveFrame(t)
			require.Equal(t, nextIndexes[frame[0]], frame[1])
			nextIndexes[frame[0]]++
		}
	})
}
