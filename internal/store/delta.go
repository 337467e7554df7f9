package store

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/record"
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
func encodeCall(buffer []byte, call *record.CallRecord) (body []byte, request byteRange) {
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

func isCallDelta(record storedRecord) bool { return record.kind == kindCallDelta }

// expandCallDelta gives record the complete body of its call, if it is a delta.
func (r Reader) expandCallDelta(record *storedRecord, openBody []byte) error {
	if !isCallDelta(*record) {
		return nil
	}
	var delta callDelta
	if err := decodeBody(record.body, &delta, codeCallDelta); err != nil {
		return err
	}
	var request []byte
	if !r.omitsRequests {
		requestEnd := int(delta.requestOffset) + int(delta.requestLength)
		if requestEnd > len(openBody) {
			return base.Errorf(base.CodeCorrupt, "the request of a closed call ends at byte %d of an open body of %d bytes", requestEnd, len(openBody))
		}
		request = openBody[delta.requestOffset:requestEnd]
	}
	record.kind, record.body = kindCall, delta.appendBody(nil, request)
	return nil
}

// appendBody appends the complete body. A nil request stands for zeros.
func (d *callDelta) appendBody(buffer, request []byte) []byte {
	buffer = slices.Grow(buffer, len(d.beforeRequest)+int(d.requestLength)+len(d.afterRequest))
	buffer = append(append(buffer, d.beforeRequest...), request...)
	buffer = append(buffer, make([]byte, int(d.requestLength)-len(request))...)
	return append(buffer, d.afterRequest...)
}
