package store

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// callDelta is the body of a closed call without its request, which never changes and is already in
// the call's open pack (journal/storage-layout.md).
type callDelta struct {
	beforeRequest, afterRequest []byte
	// requestOffset and requestLength locate the request in the body that the open pack holds.
	requestOffset uint32
	requestLength uint16
}

func codeCallDelta(c *binenc.Coder, delta *callDelta) {
	c.Bytes(&delta.beforeRequest)
	binenc.Uint(c, &delta.requestOffset)
	binenc.Uint(c, &delta.requestLength)
	c.Bytes(&delta.afterRequest)
}

// byteRange is a part of a body.
type byteRange struct{ offset, length int }

// encodeCall returns the body of call, and where that holds the request if it is inline.
func encodeCall(buffer []byte, call *protocol.CallRecord) (body []byte, request byteRange) {
	coder := binenc.NewEncoder(buffer[:0])
	codeCallThroughRequest(&coder, call)
	if length := len(call.Request.Data); call.Request.ExternalSize == 0 {
		request = byteRange{offset: len(coder.Buffer()) - length, length: length}
	}
	codeCallAfterRequest(&coder, call)
	return coder.Buffer(), request
}

// appendCallDelta appends the delta of body. openOffset is the offset of request in the open pack's body.
func appendCallDelta(buffer, body []byte, request byteRange, openOffset int) []byte {
	delta := callDelta{
		beforeRequest: body[:request.offset], afterRequest: body[request.offset+request.length:],
		requestOffset: uint32(openOffset), requestLength: uint16(request.length),
	}
	coder := binenc.NewEncoder(buffer)
	codeCallDelta(&coder, &delta)
	return coder.Buffer()
}

// expandCallDelta returns the complete body of a call.
func expandCallDelta(encodedDelta, openBody []byte) ([]byte, error) {
	var delta callDelta
	if err := decodeBody(encodedDelta, &delta, codeCallDelta); err != nil {
		return nil, err
	}
	requestEnd := int(delta.requestOffset) + int(delta.requestLength)
	if requestEnd > len(openBody) {
		return nil, base.Errorf(base.CodeCorrupt, "the request of a closed call ends at byte %d of an open body of %d bytes", requestEnd, len(openBody))
	}
	return delta.appendBody(nil, openBody[delta.requestOffset:requestEnd]), nil
}

// appendBody appends the complete body. A nil request stands for zeros.
func (d *callDelta) appendBody(buffer, request []byte) []byte {
	buffer = slices.Grow(buffer, len(d.beforeRequest)+int(d.requestLength)+len(d.afterRequest))
	buffer = append(append(buffer, d.beforeRequest...), request...)
	buffer = append(buffer, make([]byte, int(d.requestLength)-len(request))...)
	return append(buffer, d.afterRequest...)
}
