// Package envelope stores what a receiver has to know of a payload's type beside the codec's bytes (journal/payload-envelope.md).
//
// The kernel treats a sealed payload as opaque bytes. One that needs no field is its Body alone. Any other is the marker, the
// fields in the encoding of package binenc, and the Body up to the end.
//
// Invariant: Open returns what Seal was given, whatever Body contains.
package envelope

import (
	"bytes"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// marker starts no JSON document and no protocol buffer. Its last byte is the version of the fields.
const marker = "\x00\xc3ck\x9e\x5b\xe7\x01"

// Envelope is a payload with its fields.
type Envelope struct {
	// OmittedFields has the sorted hashes of the fields that the sender's type has and its JSON document lacks.
	OmittedFields []uint32
	// Schema is the result of a codec's MarshalSchema.
	Schema []byte
	// Body is the result of the codec's Marshal.
	Body []byte
}

func (e *Envelope) codeFields(c *binenc.Coder) {
	binenc.Slice(c, &e.OmittedFields, binenc.Uint)
	c.Bytes(&e.Schema)
}

func hasMarker(data []byte) bool { return bytes.HasPrefix(data, []byte(marker)) }

// Seal returns the payload, which may be Body itself.
func (e Envelope) Seal() []byte {
	if len(e.OmittedFields) == 0 && len(e.Schema) == 0 && !hasMarker(e.Body) {
		return e.Body
	}
	const maxHashBytes, maxCountBytes = 4, 8
	buffer := make([]byte, 0, len(marker)+maxCountBytes+maxHashBytes*len(e.OmittedFields)+len(e.Schema)+len(e.Body))
	encoder := binenc.NewEncoder(append(buffer, marker...))
	e.codeFields(&encoder)
	return append(encoder.Buffer(), e.Body...)
}

// Open returns the envelope of payload. Its Body and Schema alias payload.
func Open(payload []byte) (opened Envelope) {
	if !hasMarker(payload) {
		return Envelope{Body: payload}
	}
	decoder := binenc.NewDecoder(payload[len(marker):])
	if opened.codeFields(&decoder); decoder.Err() != nil { // An earlier release has stored these bytes as they are.
		return Envelope{Body: payload}
	}
	opened.Body = slices.Clip(decoder.Buffer())
	return opened
}
