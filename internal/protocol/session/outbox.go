// Package session holds the state that the protocol keeps per connection and per peer, apart from records and
// credit: the next frame, the timeouts, the search for lost messages, and the dials.
//
// A connection that is alive carries each message once. A message that is overdue is not repeated, but joins the
// connection's next probe; only the reply to that can prove a loss. The work that a slow peer causes is therefore
// bounded per peer, however many calls wait for it (journal/overload.md).
//
// Nothing here is durable or needs a rollback: losing any of it costs at most a resend.
package session

import (
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// FrameTargetBytes is the size at which a frame is sent without waiting for more messages.
const FrameTargetBytes = 32 << 10

// FrameBuffer is the scratch space in which all outboxes of an instance encode frames. It also keeps the frames that are held
// back. The zero value is ready for use.
type FrameBuffer struct {
	data      []byte
	isHolding bool
	// The first dueCount of heldFrames leave with the next SendHeldFrames.
	heldFrames []heldFrame
	dueCount   int
}

type heldFrame struct {
	conn base.Conn
	data []byte
}

// HoldLargeFrames holds back the frames over base.MaxCopiedFrameBytes that are sent before the next SendHeldFrames. They
// leave with the call after that.
func (b *FrameBuffer) HoldLargeFrames() { b.isHolding = true }

// SendHeldFrames sends the frames that were held before its previous call. It reports whether others remain.
func (b *FrameBuffer) SendHeldFrames() (hasMore bool) {
	for _, frame := range b.heldFrames[:b.dueCount] {
		frame.conn.Send(frame.data)
	}
	b.heldFrames = slices.Delete(b.heldFrames, 0, b.dueCount)
	b.isHolding, b.dueCount = false, len(b.heldFrames)
	return b.dueCount > 0
}

// Outbox combines the messages of one connection into frames.
//
// Invariant: between calls, less than FrameTargetBytes of messages wait, so an outbox never retains a large payload.
type Outbox struct {
	conn   base.Conn
	buffer *FrameBuffer
	// messages is the encoded content of the next frame.
	messages []byte
	// acks wait for a frame that is sent for another reason.
	acks []wire.Ack
}

// NewOutbox returns an empty outbox for conn.
func NewOutbox(conn base.Conn, buffer *FrameBuffer) Outbox { return Outbox{conn: conn, buffer: buffer} }

// Send adds message to the next frame. A large message gets its own frame, which the transport lets small ones overtake.
func (o *Outbox) Send(header wire.Header, message wire.Message) {
	if wire.GetPayloadBytes(message) >= FrameTargetBytes {
		o.sendFrame(wire.AppendMessage(wire.AppendHeader(o.buffer.data[:0], header), message))
	} else if o.messages = wire.AppendMessage(o.messages, message); len(o.messages) >= FrameTargetBytes {
		o.Flush(header)
	}
}

// DelayAck keeps ack for the next frame, and returns how many acks wait.
func (o *Outbox) DelayAck(ack wire.Ack) int {
	o.acks = append(o.acks, ack)
	return len(o.acks)
}

// ListDelayedAcks returns the acks that wait. The result is valid until the next change.
func (o *Outbox) ListDelayedAcks() []wire.Ack { return o.acks }

// SendAfterAcks is Send for a small message that must follow the delayed acks.
func (o *Outbox) SendAfterAcks(header wire.Header, message wire.Message) {
	o.appendAcks()
	o.Send(header, message)
}

// Flush sends the waiting messages and acks, if there are any.
func (o *Outbox) Flush(header wire.Header) {
	if o.appendAcks(); len(o.messages) > 0 {
		o.sendFrame(append(wire.AppendHeader(o.buffer.data[:0], header), o.messages...))
		o.messages = o.messages[:0]
	}
}

// MayBeTransferring reports whether a message with payloadBytes can still be held or in the transport, where later
// messages overtake it.
func (o *Outbox) MayBeTransferring(payloadBytes int) bool {
	return payloadBytes >= FrameTargetBytes &&
		(o.conn.BufferedBytes() > 0 || slices.ContainsFunc(o.buffer.heldFrames, func(frame heldFrame) bool { return frame.conn == o.conn }))
}

func (o *Outbox) appendAcks() {
	for index := range o.acks {
		o.messages = wire.AppendMessage(o.messages, &o.acks[index])
	}
	o.acks = o.acks[:0]
}

func (o *Outbox) sendFrame(frame []byte) {
	if o.buffer.isHolding && len(frame) > base.MaxCopiedFrameBytes {
		o.buffer.heldFrames = append(o.buffer.heldFrames, heldFrame{o.conn, frame})
		return
	}
	o.conn.Send(frame)
	if cap(frame) <= base.MaxCopiedFrameBytes {
		o.buffer.data = frame
	}
}

// CheckInvariants must follow a Flush.
func (o *Outbox) CheckInvariants() error {
	if len(o.messages) > 0 {
		return fmt.Errorf("%d bytes of messages were not flushed", len(o.messages))
	}
	return nil
}
