package transport

import (
	"context"
	"time"
)

// Any connection may hold an incomplete frame that fits the default MaxPayloadBytes. To read beyond that it needs one of the
// network's few slots, so that memory does not grow by base.MaxFrameBytes with each connection.
const (
	maxUnreservedBytes  = 5 << 20
	largeFrameSlotCount = 2
	// largeFrameTimeout closes a connection that holds a slot and receives nothing.
	largeFrameTimeout = 15 * time.Second
	// closeCheckInterval is how often a connection that waits for a slot checks whether it is closed.
	closeCheckInterval = 100 * time.Millisecond
)

// largeFrameSlots has an element for each slot that is in use.
type largeFrameSlots chan struct{}

// largeFrameSlot is one connection's use of the slots.
type largeFrameSlot struct {
	slots largeFrameSlots
	// timeout is nil unless the connection has a slot.
	timeout *time.Timer
}

// beginRead acquires or releases the slot, for a connection whose incomplete frame has pendingBytes.
func (s *largeFrameSlot) beginRead(ctx context.Context, c *connection, pendingBytes int) {
	if pendingBytes < maxUnreservedBytes {
		s.release()
		return
	}
	for s.timeout == nil {
		select {
		case s.slots <- struct{}{}:
			s.timeout = time.AfterFunc(largeFrameTimeout, c.Close)
		case <-time.After(closeCheckInterval):
			if c.isClosed.Load() || ctx.Err() != nil {
				return // The read fails.
			}
		}
	}
	s.timeout.Reset(largeFrameTimeout)
}

// endRead keeps the slot, since the handler holds a completed frame until it resumes reading.
func (s *largeFrameSlot) endRead() {
	if s.timeout != nil {
		s.timeout.Stop()
	}
}

func (s *largeFrameSlot) release() {
	if s.timeout != nil {
		s.timeout = nil
		<-s.slots
	}
}
