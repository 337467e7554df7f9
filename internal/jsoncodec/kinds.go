package jsoncodec

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"reflect"
	"strings"
)

// A string and a []byte are both a JSON string, so a receiver with the other type would get other content. The sender therefore
// adds a mark to the omitted fields for each []byte with content, and for each string that is valid base64.
var bytesMark, stringMark = hashName("\x00bytes"), hashName("\x00string")

// isByteSlice reports whether encoding/json represents the type in base64, unless it has a marshaler of its own.
func (p *plan) isByteSlice() bool {
	return p.goType.Kind() == reflect.Slice && p.element.goType.Kind() == reflect.Uint8 && !p.element.hasMarshaler
}

// mayBeBase64 is true for every text with content that encoding/json decodes into a []byte. It examines only a prefix.
func mayBeBase64(text string) bool {
	const quantumBytes, maxPrefixBytes = 4, 64
	if strings.Contains(text, "\n") || strings.Contains(text, "\r") { // The decoder skips them.
		return true
	}
	if text == "" || len(text)%quantumBytes != 0 {
		return false
	}
	var prefix, decoded [maxPrefixBytes]byte
	_, err := base64.StdEncoding.Decode(decoded[:], prefix[:copy(prefix[:], text)])
	return err == nil
}

func isNillable(kind reflect.Kind) bool {
	return kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map || kind == reflect.Interface
}

func (p *plan) mayEncodeAsNull() bool {
	return isNillable(p.goType.Kind()) || p.goType != timeType && (p.hasMarshaler || p.hasPointerMarshaler)
}

// pointsToNull takes a pointer that is not nil, and the plan of its target.
func pointsToNull(pointer reflect.Value, target *plan) bool {
	if !target.hasMarshaler && !target.hasPointerMarshaler || target.goType == timeType {
		return isNillable(target.goType.Kind()) && pointer.Elem().IsNil()
	}
	if !pointer.CanInterface() {
		return false
	}
	document, _ := json.Marshal(pointer.Interface()) // Marshal reports an error.
	return string(document) == "null"
}

// acceptsNull is false if encoding/json ignores null for the type, which leaves a zero that the sender has not sent.
func (p *plan) acceptsNull() bool {
	return isNillable(p.goType.Kind()) || p.goType.Size() == 0 || p.hasCustomDocument() || p.encodesZeroAsNull()
}

func (p *plan) encodesZeroAsNull() (isNull bool) {
	defer func() { _ = recover() }() // A marshaler need not expect the zero value.
	return pointsToNull(reflect.New(p.goType), p)
}

func (p *plan) hasCustomDocument() bool {
	return p.hasUnmarshaler && p.goType != timeType && reflect.PointerTo(p.goType).Implements(reflect.TypeFor[json.Unmarshaler]())
}

func newNullError(p *plan) *fieldError {
	return newFieldError("the payload has null, which type %v cannot hold; omit the member, or use a pointer", p.goType)
}

// kindChecker finds the values of a valid document that encoding/json accepts for a type of another kind: null, and base64.
// Below an unmarshaler, the fields need not describe the document, so only the comparison examines null there.
type kindChecker struct {
	scanner

	marks omittedSet
}

func (c *kindChecker) checkValue(p *plan, path pathHash, isCustom bool) *fieldError {
	if p == nil {
		return nil
	}
	if !isCustom && c.peekValue() == 'n' && !p.acceptsNull() {
		return newNullError(p)
	}
	isCustom = isCustom || p.dereference().hasUnmarshaler
	p = p.unwrapPlan()
	ownMark, otherMark, otherType := stringMark, bytesMark, "[]byte"
	switch {
	case p.isByteSlice():
		ownMark, otherMark, otherType = bytesMark, stringMark, "string"
	case p.goType.Kind() != reflect.String:
		return c.checkChildren(p, func(name string, f *field, child *plan) *fieldError {
			if f != nil {
				return c.checkValue(child, path.extend(hashName(name)), isCustom)
			}
			return c.checkValue(child, path, isCustom)
		})
	}
	if p.hasUnmarshaler {
		ownMark, otherMark, otherType = stringMark, bytesMark, "[]byte"
	}
	document := c.readValue()
	if c.marks.contains(path.extend(otherMark)) && !c.marks.contains(path.extend(ownMark)) && (!p.hasUnmarshaler || p.changesBytes(document)) {
		return newFieldError("the sender's type is %s, and JSON's base64 would give type %v other content; keep the type, and add a new field",
			otherType, p.goType)
	}
	return nil
}

// changesBytes reports whether the unmarshaler of a string or byte slice gives other content than the []byte that has written document.
// A type without a marshaler writes such a document itself.
func (p *plan) changesBytes(document []byte) bool {
	var sent []byte
	decoded := reflect.New(p.goType)
	if !p.hasMarshaler && !p.hasPointerMarshaler || json.Unmarshal(document, &sent) != nil || json.Unmarshal(document, decoded.Interface()) != nil {
		return false // The decoding reports an error itself.
	}
	if p.goType.Kind() == reflect.String {
		return decoded.Elem().String() != string(sent)
	}
	return len(sent) > 0 && !bytes.Equal(decoded.Elem().Bytes(), sent)
}
