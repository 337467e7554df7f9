package jsoncodec

import (
	"bytes"
	"encoding/json"
	"reflect"
	"sync"
)

// maxPooledDocumentBytes bounds the buffer that an idle strictDecoder keeps.
const maxPooledDocumentBytes = 64 << 10

// strictDecoder refuses unknown members. It is reused, which also saves the allocations of json.Unmarshal.
type strictDecoder struct {
	input   bytes.Reader
	decoder *json.Decoder
}

var strictDecoders = sync.Pool{New: func() any {
	strict := &strictDecoder{}
	strict.decoder = json.NewDecoder(&strict.input)
	strict.decoder.DisallowUnknownFields()
	return strict
}}

// decodeStrictly reports whether document is one value whose every member has a field in target. A rename needs an
// unknown member, so such a document needs no comparison. After false, target can be partly filled.
func decodeStrictly(document []byte, target any) bool {
	strict := strictDecoders.Get().(*strictDecoder)
	strict.input.Reset(document)
	start := strict.decoder.InputOffset()
	if strict.decoder.Decode(target) != nil || strict.decoder.InputOffset()-start != int64(len(document)) {
		return false // The decoder may hold an error or the rest of document, so it is not reused.
	}
	if strict.input.Reset(nil); len(document) <= maxPooledDocumentBytes {
		strictDecoders.Put(strict)
	}
	return true
}

// ApplyDeclaredChanges returns document with the current names of renamed members and without removed ones, for a decoder
// that refuses unknown members.
func ApplyDeclaredChanges(document []byte, goType reflect.Type) []byte {
	return applyDeclaredChanges(document, getPlan(goType), true)
}
