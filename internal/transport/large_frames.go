package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Any connection may hold an incomplete frame that fits the default MaxPayloadBytes. To read beyond that it needs one of the
// network's few slots, so that memory does not grow by base.MaxFrameBytes with each connection.
const (
	maxUnreservedBytes  = 5 << 20
	largeFrameSlotCount = 2
	// largeFrameTimeout is how long a connection keeps its slot without a chunk, while another connection waits.
	largeFrameTimeout = 3 * time.Second
	// closeCheckInterval is how often a connection that waits for a slot checks whether it is closed.
	closeCheckInterval = 100 * time.Millisecond
)

type largeFrameSlots struct {
	// used has an element for each slot that is in use.
	used        chan struct{}
	waiterCount atomic.Int64
}

func newLargeFrameSlots() *largeFrameSlots {
	return &largeFrameSlots{used: make(chan struct{}, largeFrameSlotCount)}
}

// largeFrameSlot is one connection's use of the slots. It keeps the slot until its next read after the frame, since the handler
// holds a completed frame until it resumes reading.
type largeFrameSlot struct {
	conn *connection
	// pendingBytes is the argument of the latest beginRead.
	pendingBytes int

	// mutex guards the fields below.
	mutex sync.Mutex
	// timeout is nil unless the connection has a slot.
	timeout   *time.Timer
	isReading bool
}

// beginRead acquires or releases the slot, for a connection whose incomplete frame has pendingBytes.
func (s *largeFrameSlot) beginRead(ctx context.Context, pendingBytes int, wasPaused bool) {
	previousBytes := s.pendingBytes
	if s.pendingBytes = pendingBytes; pendingBytes < maxUnreservedBytes {
		if previousBytes >= maxUnreservedBytes {
			s.release()
		}
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isReading = true
	switch {
	case s.timeout == nil && s.waitForSlot(ctx):
		s.timeout = time.AfterFunc(largeFrameTimeout, s.handleTimeout)
	case s.timeout != nil && (wasPaused || pendingBytes != previousBytes): // A small frame is no progress.
		s.timeout.Reset(largeFrameTimeout)
	}
}

// waitForSlot returns false if the connection is closed, so that its read fails.
func (s *largeFrameSlot) waitForSlot(ctx context.Context) bool {
	slots := s.conn.largeFrames
	slots.waiterCount.Add(1)
	defer slots.waiterCount.Add(-1)
	for !s.conn.isClosed.Load() && ctx.Err() == nil {
		select {
		case slots.used <- struct{}{}:
			return true
		case <-time.After(closeCheckInterval):
		}
	}
	return false
}

func (s *largeFrameSlot) endRead() {
	if s.pendingBytes >= maxUnreservedBytes {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isReading = false
	}
}

// handleTimeout closes a connection whose peer has stalled. One that its handler has paused stays open without its slot, since
// its peer would otherwise connect again and send the frame that the handler still holds.
func (s *largeFrameSlot) handleTimeout() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.timeout == nil:
	case s.conn.largeFrames.waiterCount.Load() == 0:
		s.timeout.Reset(largeFrameTimeout)
	case s.isReading:
		s.conn.Close()
		fallthrough
	default:
		s.releaseLocked()
	}
}

func (s *largeFrameSlot) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseLocked()
}

func (s *largeFrameSlot) releaseLocked() {
	if s.timeout != nil {
		s.timeout.Stop()
		s.timeout = nil
		<-s.conn.largeFrames.used
	}
}
