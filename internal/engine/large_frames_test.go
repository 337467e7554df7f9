package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

func TestOnlyInputsThatInferNoLossOvertakeLargeFrame(t *testing.T) {
	newFrame := func(messages ...wire.Message) input { return &frameInput{frame: wire.Frame{Messages: messages}} }
	for next, canOvertake := range map[input]bool{
		&operation{}: true, newFrame(&wire.Call{}, &wire.Status{}, &wire.Ack{}): true,
		&connectionEvent{}: false, newFrame(&wire.Ack{}, &wire.BatchProbeReply{}): false, newFrame(&wire.Probe{}): false, newFrame(&wire.Demand{}): false,
	} {
		var queue largeFrameQueue
		large := &frameInput{size: largeCommitBytes}
		require.Empty(t, queue.appendOrDefer(nil, large))
		expected := []input{large, next}
		if canOvertake {
			expected = []input{next, large}
		}
		require.Equal(t, expected, queue.appendOldest(queue.appendOrDefer(nil, next), 0))
	}
}

func TestBatchTakesLargeFramesUpToByteLimit(t *testing.T) {
	var queue largeFrameQueue
	for _, factor := range []int{5, 1, 3, 1} {
		queue.appendOrDefer(nil, &frameInput{size: factor * largeCommitBytes})
	}
	for _, expectedCount := range []int{1, 2, 1, 0} {
		require.Len(t, queue.appendOldest(nil, 4*largeCommitBytes), expectedCount)
	}
}
