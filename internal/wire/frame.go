package wire

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// maxFrameMessages bounds the memory that a frame of minimal messages occupies once decoded. A sender ends
// a frame at 32 KiB.
const maxFrameMessages = 1 << 16

// AppendHeader appends the start of a frame to buffer.
func AppendHeader(buffer []byte, header Header) []byte {
	encoder := binenc.NewEncoder(buffer)
	codeHeader(&encoder, &header)
	return encoder.Buffer()
}

// AppendMessage appends message to buffer. The encoding does not depend on what precedes it.
func AppendMessage(buffer []byte, message Message) []byte {
	encoder := message.codeFields(binenc.NewEncoder(append(buffer, byte(message.getKind()))))
	return encoder.Buffer()
}

// GetPayloadBytes returns the total length of the requests, responses and signals that message carries.
func GetPayloadBytes(message Message) int {
	switch typed := message.(type) {
	case *Call:
		return len(typed.Request)
	case *Status:
		return len(typed.Response)
	case *SignalBatch:
		payloadBytes := 0
		for _, signal := range typed.Signals {
			payloadBytes += len(signal.Payload)
		}
		return payloadBytes
	case *LateResult:
		return len(typed.Status.Response)
	case *RecordPage:
		payloadBytes := 0
		for index := range typed.Runs {
			payloadBytes += GetPayloadBytes(&typed.Runs[index])
		}
		return payloadBytes
	default:
		return 0
	}
}

// AppendFrame appends the header and the messages of frame to buffer.
func AppendFrame(buffer []byte, frame Frame) []byte {
	buffer = AppendHeader(buffer, frame.Header)
	for _, message := range frame.Messages {
		buffer = AppendMessage(buffer, message)
	}
	return buffer
}

// DecodeFrame decodes a whole frame and checks every enumeration, range and size limit. Payloads
// may alias data that is longer than base.MaxBorrowedFrameBytes. The error has CodeUnsupportedVersion
// for a Hello without a common version, and CodeMalformedFrame otherwise.
func DecodeFrame(data []byte) (Frame, error) { return new(Decoder).Decode(data) }

// Decoder holds a copy of a short frame, and the frequent messages, in memory that it reuses. The zero value is ready for use.
type Decoder struct {
	data     []byte
	frame    Frame
	calls    []Call
	statuses []Status
	acks     []Ack
	// method is that of the latest Call. The next one shares its strings if they are equal.
	method base.MethodName
}

// Decode is [DecodeFrame], but its result is valid only until Reset, which must precede the next Decode.
// What the messages refer to stays valid, except for Call.Request.
func (d *Decoder) Decode(data []byte) (Frame, error) {
	if len(data) <= base.MaxBorrowedFrameBytes {
		d.data = append(d.data, data...)
		data = d.data
	}
	err := d.fillFrame(data)
	if err == nil {
		return d.frame, nil
	}
	if base.GetCode(err) == "" {
		err = base.Errorf(base.CodeMalformedFrame, "frame of %d bytes: %w", len(data), err)
	}
	return Frame{}, err
}

// DetachPayload returns a decoded payload in memory that no Decoder reuses.
func DetachPayload(payload []byte) []byte {
	if len(payload) > base.MaxBorrowedFrameBytes {
		return payload
	}
	return slices.Clone(payload)
}

// Reset discards the decoded frame.
func (d *Decoder) Reset() {
	emptySlice(&d.data) // The zeros make any later use of a request fail in every test.
	emptySlice(&d.frame.Messages)
	emptySlice(&d.calls)
	emptySlice(&d.statuses)
	emptySlice(&d.acks)
}

func emptySlice[T any](items *[]T) { *items = slices.Delete(*items, 0, len(*items)) }

// appendElement appends item and returns its address, which later calls leave valid.
func appendElement[T any](items *[]T, item T) *T {
	*items = append(*items, item)
	return &(*items)[len(*items)-1]
}

// allocateMessage returns an empty message, or nil for an unknown kind.
func (d *Decoder) allocateMessage(kind messageKind) Message {
	switch kind {
	case kindCall:
		return appendElement(&d.calls, Call{Method: d.method})
	case kindCallWithTerms:
		return appendElement(&d.calls, Call{Method: d.method, Terms: &CallTerms{}})
	case kindStatus:
		return appendElement(&d.statuses, Status{})
	case kindAck:
		return appendElement(&d.acks, Ack{})
	default:
		return newInfrequentMessage(kind)
	}
}

func (d *Decoder) fillFrame(data []byte) error {
	f, decoder := &d.frame, binenc.NewFrameDecoder(data)
	codeHeader(&decoder, &f.Header)
	if err := cmp.Or(
		checkRange("frame length", len(data), 0, base.MaxFrameBytes),
		decoder.Err(),
		checkRange("Position.Commit", f.Header.Position.Commit, 0, maxCounter),
	); err != nil {
		return fmt.Errorf("header: %w", err)
	}
	for rest := decoder.Buffer(); len(rest) > 0; rest = decoder.Buffer() {
		if len(f.Messages) == maxFrameMessages {
			return fmt.Errorf("more than %d messages", maxFrameMessages)
		}
		message := d.allocateMessage(messageKind(rest[0]))
		if message == nil {
			return fmt.Errorf("message %d has unknown kind %d", len(f.Messages), rest[0])
		}
		decoder.Array([]byte{0}) // This skips the kind.
		decoder = message.codeFields(decoder)
		err := decoder.Err()
		if err == nil {
			err = message.validateFields()
		}
		if err != nil {
			return fmt.Errorf("message %d (%T): %w", len(f.Messages), message, err)
		}
		if call, ok := message.(*Call); ok {
			d.method = call.Method
		}
		f.Messages = append(f.Messages, message)
	}
	return nil
}
