package transport

import (
	"bytes"
	"context"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/certs"
)

// maxCoalescedFrameBytes excludes the frames whose copy into the queue costs as much as a system call of their own.
const maxCoalescedFrameBytes = 1 << 10

// connection implements base.Conn.
type connection struct {
	socket *socket
	// reader and writer carry plain text. They wrap socket with TLS, if it is configured.
	reader      io.Reader
	writer      io.Writer
	startTask   func(task func()) bool
	largeFrames *largeFrameSlots
	peer        string
	isOutbound  bool
	isClosed    atomic.Bool
	// peerChain is nil without TLS.
	peerChain *certs.PeerChain
	// afterFirstFrame is nil on an outbound connection, and once it has been called.
	afterFirstFrame func(peer string)

	// mutex guards the fields below and the order of writes. It is never held while blocking.
	mutex sync.Mutex
	queue sendQueue
	// remainderBytes is the size of the write that is in progress without the mutex.
	remainderBytes int
	// hasWriter is set while the writer goroutine runs. Otherwise nothing waits to be sent.
	hasWriter      bool
	isOutputClosed bool
	series         frameSeries
	// resumed is nil unless reading is paused. Closing it ends the pause.
	resumed chan struct{}
}

func (c *connection) Peer() string { return c.peer }

func (c *connection) IsOutbound() bool { return c.isOutbound }

func (c *connection) BufferedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queue.byteCount + c.remainderBytes
}

// Send writes on the calling goroutine, unless that has met another sender. The frames of concurrent senders then share their
// TLS records and system calls (journal/other-paths.md). The rest of a long frameSeries is left to the writer goroutine,
// so that a large commit is encrypted for each follower in parallel, and during the leader's own sync (journal/large-payloads.md).
func (c *connection) Send(frame []byte) {
	isContended := !c.mutex.TryLock()
	if isContended {
		c.mutex.Lock()
	}
	defer c.mutex.Unlock()
	isLongSeries := c.series.addFrame(len(frame), time.Now) > maxInlineSeriesBytes
	switch {
	case c.isOutputClosed: // The frame is dropped.
	case c.hasWriter:
		c.queue.pushFrame(frame)
	case len(frame) > maxSegmentBytes, isLongSeries, isContended && len(frame) <= maxCoalescedFrameBytes:
		c.queue.pushFrame(frame)
		c.startWriterLocked(nil)
	default:
		segments := bufferPool.Get()
		appendSegment(segments, segmentFrame, frame)
		if remainder := c.writeSegmentsLocked(segments); remainder != nil {
			c.startWriterLocked(remainder)
		}
	}
}

func (c *connection) PauseReading() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.resumed == nil && !c.isClosed.Load() {
		c.resumed = make(chan struct{})
	}
}

func (c *connection) ResumeReading() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.resumed != nil {
		close(c.resumed)
		c.resumed = nil
	}
}

// waitWhilePaused also returns when ctx ends, which closes the socket.
func (c *connection) waitWhilePaused(ctx context.Context) (wasPaused bool) {
	c.mutex.Lock()
	resumed := c.resumed
	c.mutex.Unlock()
	if resumed != nil {
		select {
		case <-resumed:
		case <-ctx.Done():
		}
	}
	return resumed != nil
}

func (c *connection) Close() {
	defer c.ResumeReading()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed.Swap(true) {
		c.flushSmallFramesLocked()
		c.closeOutputLocked()
		// This interrupts the reader and the writer. It fails only if the socket is already closed.
		_ = c.socket.SetDeadline(time.Unix(1, 0))
	}
}

// flushSmallFramesLocked offers the operating system the frames that were queued only to share a write.
func (c *connection) flushSmallFramesLocked() {
	if c.remainderBytes == 0 && len(c.queue.smallFrames) > 0 {
		c.writeSegmentsLocked(c.queue.popSegments())
	}
}

// closeOutputLocked discards the queue and ends the outbound direction, which makes the peer close.
// Frames that the peer has already sent can still be read.
func (c *connection) closeOutputLocked() {
	c.isOutputClosed, c.queue = true, sendQueue{}
	_ = c.socket.CloseWrite() // It fails only if the connection has already ended.
}

// writeSegments encrypts, writes and releases segments without blocking. It returns what the operating system did not
// accept, or nil. The caller must hold the mutex or have set remainderBytes.
func (c *connection) writeSegments(segments *bytes.Buffer) (remainder *bytes.Buffer, err error) {
	defer releaseBuffer(segments)
	if _, err := c.writer.Write(segments.Bytes()); err != nil {
		return nil, err
	}
	return c.socket.flushOutput(), nil
}

func (c *connection) writeSegmentsLocked(segments *bytes.Buffer) (remainder *bytes.Buffer) {
	return c.finishWriteLocked(c.writeSegments(segments))
}

func (c *connection) finishWriteLocked(remainder *bytes.Buffer, err error) *bytes.Buffer {
	if c.remainderBytes = 0; err != nil {
		c.closeOutputLocked()
	} else if remainder != nil {
		c.remainderBytes = remainder.Len()
	}
	return remainder
}

// startWriterLocked starts the goroutine that writes remainder, which may be nil, and the queue.
func (c *connection) startWriterLocked(remainder *bytes.Buffer) {
	c.hasWriter = true
	isStarted := c.startTask(func() {
		for hasMore := true; hasMore; {
			if remainder == nil && c.BufferedBytes() < chunkBytes {
				runtime.Gosched() // Runnable senders add their frames first.
			}
			remainder, hasMore = c.continueWriting(remainder)
		}
	})
	if !isStarted {
		c.closeOutputLocked()
	}
}

// continueWriting finishes the previous write and starts the next one.
func (c *connection) continueWriting(previous *bytes.Buffer) (remainder *bytes.Buffer, hasMore bool) {
	hasFailed := previous != nil && c.socket.writeRemainder(previous) != nil
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if hasFailed {
		c.closeOutputLocked()
	}
	c.remainderBytes = 0
	if c.queue.isEmpty() {
		c.hasWriter, c.queue = false, sendQueue{}
		return nil, false
	}
	segments := c.queue.popSegments()
	if segments.Len() < chunkBytes {
		return c.writeSegmentsLocked(segments), true
	}
	c.remainderBytes = segments.Len()
	c.mutex.Unlock() // Senders fill the queue meanwhile.
	remainder, err := c.writeSegments(segments)
	c.mutex.Lock()
	return c.finishWriteLocked(remainder, err), true
}

// deliverEvents reports the connection's whole life to handler, then closes the socket.
func (c *connection) deliverEvents(ctx context.Context, handler base.NetworkHandler) {
	handler.HandleOpen(c)
	err := c.deliverFrames(ctx, handler)
	c.Close()
	handler.HandleClose(c, err)
	c.socket.closeAfterPeer()
}

// deliverFrames returns why the connection ended: net.ErrClosed after a local Close.
func (c *connection) deliverFrames(ctx context.Context, handler base.NetworkHandler) error {
	reader, slot := frameReader{source: c.reader}, largeFrameSlot{conn: c}
	defer slot.release()
	for {
		wasPaused := c.waitWhilePaused(ctx)
		slot.beginRead(ctx, len(reader.chunks)*chunkBytes, wasPaused)
		frame, err := reader.readSegment()
		slot.endRead()
		if c.isClosed.Load() {
			return net.ErrClosed
		}
		if err != nil {
			return err
		}
		handler.HandleFrame(c, frame)
		if c.afterFirstFrame != nil {
			c.afterFirstFrame(c.peer)
			c.afterFirstFrame = nil
		}
	}
}
