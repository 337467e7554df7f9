package store

import (
	"bytes"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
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

// appendCallDelta appends the delta of body, which contains request. Any occurrence will do.
func appendCallDelta(buffer, body, request []byte, requestOffset int) []byte {
	delta := callDelta{requestOffset: uint32(requestOffset), requestLength: uint16(len(request))}
	delta.beforeRequest, delta.afterRequest, _ = bytes.Cut(body, request)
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
