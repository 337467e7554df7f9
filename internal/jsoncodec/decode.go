package jsoncodec

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// Unmarshal decodes data into the value that target points to.
func Unmarshal(data []byte, target any) error {
	pointer := reflect.ValueOf(target)
	if pointer.Kind() != reflect.Pointer || pointer.IsNil() {
		return fmt.Errorf("target has type %T, but must be a pointer that is not nil", target)
	}
	p := getPlan(pointer.Type().Elem())
	if p.err != nil {
		return p.err
	}
	document := TrimTrailer(data)
	trailer := data[len(document):]
	if p.traits&hasFormerNames != 0 {
		document = replaceFormerNames(document, p)
	}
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
	_ = json.NewEncoder(&recorder).Encode(pointer.Elem().Interface())
	if recorder.isEqual {
		return nil
	}
	return compareDocuments(document, recorder.reencoded, p, parseTrailer(trailer))
}

// reencodingRecorder receives the one write of a json.Encoder, and copies it only if it differs from document.
type reencodingRecorder struct {
	document, reencoded []byte
	isEqual             bool
}

func (r *reencodingRecorder) Write(data []byte) (int, error) {
	if r.isEqual = r.reencoded == nil && bytes.Equal(TrimTrailer(data), r.document); !r.isEqual {
		r.reencoded = append(r.reencoded, data...)
	}
	return len(data), nil
}

// replaceFormerNames gives the members of document their current names. It copies other values byte for byte,
// and returns a document that does not fit p unchanged, for json.Unmarshal to refuse.
func replaceFormerNames(document []byte, p *plan) []byte {
	p = p.dereference()
	var members map[string]json.RawMessage
	var elements []json.RawMessage
	switch kind := p.goType.Kind(); {
	case p.traits&hasFormerNames == 0:
		return document
	case kind == reflect.Slice || kind == reflect.Array:
		if json.Unmarshal(document, &elements) != nil || elements == nil {
			return document
		}
		parts := make([][]byte, len(elements))
		for index, element := range elements {
			parts[index] = replaceFormerNames(element, p.element)
		}
		return joinParts("[", parts, "]")
	case json.Unmarshal(document, &members) != nil || members == nil:
		return document
	}
	var parts [][]byte
	names := slices.Sorted(maps.Keys(members))
	for _, name := range names {
		content, f := members[name], p.findField(name)
		if f == nil {
			isRenamed := func(f field) bool { return containsFold(f.formerNames, name) && !containsFold(names, f.name) }
			if index := slices.IndexFunc(p.fields, isRenamed); index >= 0 {
				f, name = &p.fields[index], p.fields[index].name
			}
		}
		if f != nil {
			content = replaceFormerNames(content, f.plan)
		} else if p.key != nil {
			content = replaceFormerNames(content, p.element)
		}
		quotedName, _ := json.Marshal(name) // A string cannot fail.
		parts = append(parts, slices.Concat(quotedName, []byte(":"), content))
	}
	return joinParts("{", parts, "}")
}

func joinParts(opening string, parts [][]byte, closing string) []byte {
	return slices.Concat([]byte(opening), bytes.Join(parts, []byte(",")), []byte(closing))
}
