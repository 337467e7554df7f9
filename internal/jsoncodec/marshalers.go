package jsoncodec

import (
	"bytes"
	"encoding"
	"encoding/json"
	"reflect"
	"time"
	"unicode/utf8"
)

// inspectMarshaler checks a value whose type has its own marshaler, and sets at.isCustom if that is called.
func (i *valueInspector) inspectMarshaler(value reflect.Value, p *plan, at *position) *fieldError {
	switch {
	case p.goType == timeType:
		at.isCustom = true
		if instant, _ := reflect.TypeAssert[time.Time](value); hasFractionalOffset(instant) {
			return newFieldError("RFC 3339 cannot represent a zone offset with seconds; convert the time to UTC")
		}
		return nil
	case p.hasPointerMarshaler && !value.CanAddr():
		if p.hasUnmarshaler && !survivesRoundTrip(value) {
			return newFieldError("the marshaler of %v has a pointer receiver and is not called for this value; use a pointer", p.goType)
		}
		return nil
	case !p.hasMarshaler && !p.hasPointerMarshaler:
		return nil
	case at.isDecodedByType() && !survivesRoundTrip(value):
		return newFieldError("type %v has a marshaler but no unmarshaler, and cannot be decoded from its own encoding", p.goType)
	}
	at.isCustom, at.depth, at.pointerCount = true, 0, 0
	switch {
	case i.hasReplacement && hasInvalidText(value, 0):
		return newFieldError(invalidTextProblem)
	case at.isUntyped:
		return checkUntypedNumbers(value)
	}
	return nil
}

func hasFractionalOffset(instant time.Time) bool {
	_, offsetSeconds := instant.Zone()
	return offsetSeconds%60 != 0
}

// survivesRoundTrip reports whether the decoded form of value has the same encoding. Marshal reports an encoding error itself.
func survivesRoundTrip(value reflect.Value) bool {
	decoded := reflect.New(value.Type())
	original, result := value, decoded.Elem()
	if value.CanAddr() {
		original, result = value.Addr(), decoded
	}
	document, err := json.Marshal(original.Interface())
	if err != nil {
		return true
	}
	if json.Unmarshal(document, decoded.Interface()) != nil {
		return false
	}
	reencoded, err := json.Marshal(result.Interface())
	return err == nil && bytes.Equal(document, reencoded)
}

// hasInvalidText searches the text of a marshaler, and all its fields including the unexported ones, for invalid UTF-8.
func hasInvalidText(value reflect.Value, depth int) bool {
	if !value.IsValid() || depth > maxHiddenDepth {
		return false
	}
	if depth == 0 {
		if marshaler, ok := reflect.TypeAssert[encoding.TextMarshaler](value); ok {
			text, _ := marshaler.MarshalText()
			return !utf8.Valid(text)
		}
	}
	switch value.Kind() {
	case reflect.String:
		return !utf8.ValidString(value.String())
	case reflect.Pointer, reflect.Interface:
		return hasInvalidText(value.Elem(), depth+1)
	case reflect.Struct:
		for _, content := range value.Fields() {
			if hasInvalidText(content, depth+1) {
				return true
			}
		}
	case reflect.Slice, reflect.Array, reflect.Map:
		for key, element := range value.Seq2() {
			if hasInvalidText(key, depth+1) || hasInvalidText(element, depth+1) {
				return true
			}
		}
	default: // Other kinds hold no text.
	}
	return false
}
