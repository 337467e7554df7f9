package wire

import (
	"cmp"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// maxFrameMessages bounds the memory that a frame of minimal messages occupies once decoded.
const maxFrameMessages = 1 << 20

// typicalFrameMessages are collected on the stack, so that their slice is allocated once.
const typicalFrameMessages = 128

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

// AppendFrame appends the header and the messages of frame to buffer.
func AppendFrame(buffer []byte, frame Frame) []byte {
	buffer = AppendHeader(buffer, frame.Header)
	for _, message := range frame.Messages {
		buffer = AppendMessage(buffer, message)
	}
	return buffer
}

// DecodeFrame decodes a whole frame and checks every enumeration, range and size limit. Payloads
// alias data. The error has CodeUnsupportedVersion for a Hello without a common version, and
// CodeMalformedFrame otherwise.
func DecodeFrame(data []byte) (Frame, error) {
	var frame Frame
	err := frame.decodeFrom(data)
	if err == nil {
		return frame, nil
	}
	if base.GetCode(err) == "" {
		err = base.Errorf(base.CodeMalformedFrame, "frame of %d bytes: %w", len(data), err)
	}
	return Frame{}, err
}

func (f *Frame) decodeFrom(data []byte) error {
	decoder := binenc.NewDecoder(data)
	codeHeader(&decoder, &f.Header)
	if err := cmp.Or(
		checkRange("frame length", len(data), 0, base.MaxFrameBytes),
		decoder.Err(),
		checkRange("Position.Commit", f.Header.Position.Commit, 0, maxCounter),
	); err != nil {
		return fmt.Errorf("header: %w", err)
	}
	var previousMethod base.MethodName
	messages := make([]Message, 0, typicalFrameMessages)
	for rest := decoder.Buffer(); len(rest) > 0; rest = decoder.Buffer() {
		if len(messages) == maxFrameMessages {
			return fmt.Errorf("more than %d messages", maxFrameMessages)
		}
		message := newMessage(messageKind(rest[0]), previousMethod)
		if message == nil {
			return fmt.Errorf("message %d has unknown kind %d", len(messages), rest[0])
		}
		decoder = message.codeFields(binenc.NewDecoder(rest[1:]))
		err := decoder.Err()
		if err == nil {
			err = message.validateFields()
		}
		if err != nil {
			return fmt.Errorf("message %d (%T): %w", len(messages), message, err)
		}
		if call, ok := message.(*Call); ok {
			previousMethod = call.Method
		}
		messages = append(messages, message)
	}
	f.Messages = append(f.Messages, messages...)
	return nil
}
