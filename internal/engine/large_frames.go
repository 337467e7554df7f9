package engine

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

// largeFrameQueue holds the frames of largeCommitBytes or more that have left the inputQueue. Each gets a batch that it
// begins, so the small inputs that were queued with it do not wait for its commit (journal/large-payloads.md).
//
// Invariant: a connection event, and a frame that can take a missing message for a lost one, follows all earlier frames.
type largeFrameQueue struct{ frames []input }

// appendOrDefer appends next to pending, unless it keeps that input.
func (q *largeFrameQueue) appendOrDefer(pending []input, next input) []input {
	if len(q.frames) > 0 && !canOvertakeFrame(next) {
		pending, q.frames = append(pending, q.frames...), nil
	} else if frame, ok := next.(*frameInput); ok && frame.size >= largeCommitBytes {
		q.frames = append(q.frames, next)
		return pending
	}
	return append(pending, next)
}

// appendOldest moves the first frame to pending, and further ones up to a total of maxBytes.
func (q *largeFrameQueue) appendOldest(pending []input, maxBytes int) []input {
	count := 0
	for totalBytes := 0; count < len(q.frames); count++ {
		if totalBytes += q.frames[count].(*frameInput).size; count > 0 && totalBytes > maxBytes {
			break
		}
	}
	pending = append(pending, q.frames[:count]...)
	q.frames = slices.Delete(q.frames, 0, count)
	return pending
}

func canOvertakeFrame(in input) bool {
	frame, ok := in.(*frameInput)
	if !ok {
		return getInputClass(in) != classNetwork
	}
	return !slices.ContainsFunc(frame.frame.Messages, func(message wire.Message) bool {
		switch message.(type) {
		case *wire.Call, *wire.Status, *wire.Ack, *wire.LeaseRequest, *wire.Lease, *wire.Grant, *wire.Report, *wire.ReportAck:
			return false
		default:
			return true
		}
	})
}
