package jsoncodec

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"

	"github.com/gulmarfreight/callkernel/internal/envelope"
)

// Unmarshal decodes the Body of encoded into the value that target points to.
func Unmarshal(encoded envelope.Envelope, target any) error {
	pointer := reflect.ValueOf(target)
	if pointer.Kind() != reflect.Pointer || pointer.IsNil() {
		return fmt.Errorf("target has type %T, but must be a pointer that is not nil", target)
	}
	p := getPlan(pointer.Type().Elem())
	if p.err != nil {
		return p.err
	}
	encoded = encoded.MoveTrailer()
	document, marks := applyDeclaredChanges(encoded.Body, p, false), newOmittedSet(encoded.OmittedFields)
	if err := checkFootprint(document, p); err != nil {
		return err
	}
	isDecoded, hasOwnKinds := decodeCanonical(document, marks, pointer.Elem(), p)
	if !isDecoded {
		if err := decodeStandard(document, marks, pointer, p); err != nil {
			return err
		}
	}
	// The marks have the sender's names, which document lacks after a rename.
	if hasOwnKinds && p.traits&hasFormerNames == 0 || len(marks) == 0 && !bytes.Contains(encoded.Body, []byte("null")) {
		return nil
	}
	if err := (&kindChecker{scanner{document: encoded.Body}, marks}).checkValue(p, 0, false); err != nil {
		return err
	}
	return nil
}

// decodeStandard decodes with encoding/json, and refuses a document of which that has lost a part.
func decodeStandard(document []byte, omitted omittedSet, pointer reflect.Value, p *plan) error {
	target := pointer.Interface()
	if p.traits&(canLoseOnDecode|canIgnoreMembers) == canIgnoreMembers && decodeStrictly(document, target) {
		return nil
	}
	if err := json.Unmarshal(document, target); err != nil {
		return describeDecodeError(document, p, err)
	}
	if p.traits&(canLoseOnDecode|canIgnoreMembers) == 0 {
		return nil
	}
	recorder := reencodingRecorder{document: document}
	// A type that is only decodable has no second document, and is compared by its plan alone.
	_ = newEncoder(&recorder).Encode(pointer.Elem().Interface())
	if recorder.isEqual {
		return nil
	}
	return compareDocuments(document, recorder.reencoded, p, omitted)
}

// reencodingRecorder receives the one write of a json.Encoder, and copies it only if it differs from document.
type reencodingRecorder struct {
	document, reencoded []byte
	isEqual             bool
}

func (r *reencodingRecorder) Write(data []byte) (int, error) {
	if r.isEqual = r.reencoded == nil && bytes.Equal(bytes.TrimSuffix(data, []byte("\n")), r.document); !r.isEqual {
		r.reencoded = append(r.reencoded, data...)
	}
	return len(data), nil
}
