package engine

import (
	"sync/atomic"
	"time"
)

const (
	// maxQueuedFrameBytes bounds the memory of the received frames, apart from one more frame per connection.
	maxQueuedFrameBytes = 16 << 20
	// frameOverheadBytes is about what a decoded frame occupies besides its content.
	frameOverheadBytes = 1 << 10
	// maxFrameDelay, beyond the duration of a batch, is how long a frame may wait before reading slows down.
	maxFrameDelay = 250 * time.Millisecond
)

// backpressure bounds the queue of received frames in bytes and in delay. Beyond either bound, each frame pauses its
// connection until the writer has applied it. The connections then take turns, and TCP slows their senders.
//
// Credit keeps the queue shorter than that, unless the writer stalls.
type backpressure struct {
	queuedBytes atomic.Int64
	// isBehind is set by the writer after each batch.
	isBehind atomic.Bool
}

// admitFrame runs before the frame is queued, and may run on any task.
func (b *backpressure) admitFrame(f *frameInput) {
	queuedBytes := b.queuedBytes.Add(int64(f.size + frameOverheadBytes))
	if f.hasPausedReading = queuedBytes > maxQueuedFrameBytes || b.isBehind.Load(); f.hasPausedReading {
		f.conn.PauseReading()
	}
}

// releaseFrame must follow each admitFrame once.
func (b *backpressure) releaseFrame(f *frameInput) {
	b.queuedBytes.Add(-int64(f.size + frameOverheadBytes))
	if f.hasPausedReading {
		f.conn.ResumeReading()
	}
}
