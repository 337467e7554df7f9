package jsoncodec

import (
	"bytes"
	"encoding"
	"encoding/base64"
	"encoding/json"
	"reflect"
	"regexp"
	"strconv"
	"unicode/utf8"
)

// maxCanonicalDepth bounds the recursion of canonicalDecoder.
const maxCanonicalDepth = 32

// plainTagPattern matches the json tags that have one meaning in every release of encoding/json.
var plainTagPattern = regexp.MustCompile(`^[\w-]*(,omitempty|,omitzero)*$`)

// isPlainType reports whether canonicalDecoder supports the type of p, apart from the types that it contains.
func isPlainType(p *plan) bool {
	if p.hasUnmarshaler { // encoding/json ignores the methods that an unnamed struct inherits.
		return p.goType == timeType || p.goType.Name() != "" && !reflect.PointerTo(p.goType).Implements(reflect.TypeFor[json.Unmarshaler]())
	}
	if p.goType == numberType || p.dropped != nil {
		return false
	}
	switch p.goType.Kind() {
	case reflect.Struct:
		for declared := range p.goType.Fields() {
			if declared.Anonymous || !plainTagPattern.MatchString(declared.Tag.Get("json")) {
				return false
			}
		}
		return true
	case reflect.Pointer:
		return p.goType.Name() == "" // A named pointer type hides the unmarshaler of its element.
	case reflect.Bool, reflect.String, reflect.Slice,
		reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64,
		reflect.Uint, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return true
	default:
		return false
	}
}

// decodeCanonical decodes the common case in one pass: a zero target of a plain type, and a document as json.Marshal writes
// it for that type, without whitespace, escapes, or unknown or reordered members. After true, target has the value that
// json.Unmarshal gives it. After false, target is unchanged, and encoding/json decides about document.
// hasOwnKinds says that a kindChecker with marks accepts document.
func decodeCanonical(document []byte, marks omittedSet, target reflect.Value, p *plan) (isDecoded, hasOwnKinds bool) {
	if p.traits&needsStandardDecoder != 0 || !target.IsZero() {
		return false, false
	}
	decoder := canonicalDecoder{input: document, marks: marks}
	if decoder.decodeValue(target, p, 0, 0) && len(decoder.input) == 0 {
		return true, !decoder.mayHaveOtherKind
	}
	target.SetZero()
	return false, false
}

// canonicalDecoder holds the unread part of a document, which need not be valid JSON.
type canonicalDecoder struct {
	input []byte
	marks omittedSet
	// mayHaveOtherKind is set by each value that kindChecker could refuse.
	mayHaveOtherKind bool
}

func (d *canonicalDecoder) noteOtherKind(isPossible bool) {
	d.mayHaveOtherKind = d.mayHaveOtherKind || isPossible
}

// consumePrefix skips prefix if the input starts with it.
func (d *canonicalDecoder) consumePrefix(prefix string) bool {
	if len(d.input) < len(prefix) || string(d.input[:len(prefix)]) != prefix {
		return false
	}
	d.input = d.input[len(prefix):]
	return true
}

// decodeValue requires target to be zero.
func (d *canonicalDecoder) decodeValue(target reflect.Value, p *plan, path pathHash, depth int) bool {
	if depth > maxCanonicalDepth {
		return false
	}
	if d.consumePrefix("null") {
		d.noteOtherKind(!isNillable(target.Kind()))
		return true
	}
	d.noteOtherKind(p.wrapped != nil)
	if p.hasUnmarshaler {
		return d.decodeText(target)
	}
	switch target.Kind() {
	case reflect.Struct:
		return d.decodeStruct(target, p, path, depth)
	case reflect.Pointer:
		target.Set(reflect.New(p.element.goType))
		return d.decodeValue(target.Elem(), p.element, path, depth+1)
	case reflect.Slice:
		if p.element.goType.Kind() == reflect.Uint8 {
			d.noteOtherKind(d.marks.contains(path.extend(stringMark)))
			return d.decodeBytes(target)
		}
		return d.decodeSlice(target, p, path, depth)
	case reflect.String:
		d.noteOtherKind(d.marks.contains(path.extend(bytesMark)))
		return d.decodeString(target)
	case reflect.Bool:
		target.SetBool(d.consumePrefix("true"))
		return target.Bool() || d.consumePrefix("false")
	default:
		return d.decodeInteger(target)
	}
}

func (d *canonicalDecoder) decodeStruct(target reflect.Value, p *plan, path pathHash, depth int) bool {
	if !d.consumePrefix("{") {
		return false
	}
	opening := `"`
	for index := range p.fields {
		f, start := &p.fields[index], d.input
		if !d.consumePrefix(opening) || !d.consumePrefix(f.name) || !d.consumePrefix(`":`) {
			d.input = start
			continue
		}
		if !d.decodeValue(target.Field(f.index[0]), f.plan, path.extend(f.nameHash), depth+1) {
			return false
		}
		opening = `,"`
	}
	return d.consumePrefix("}")
}

func (d *canonicalDecoder) decodeSlice(target reflect.Value, p *plan, path pathHash, depth int) bool {
	if d.consumePrefix("[]") {
		target.Set(reflect.MakeSlice(p.goType, 0, 0))
		return true
	}
	for index, separator := 0, "["; d.consumePrefix(separator); index, separator = index+1, "," {
		target.Grow(1)
		target.SetLen(index + 1)
		if !d.decodeValue(target.Index(index), p.element, path, depth+1) {
			return false
		}
	}
	return !target.IsNil() && d.consumePrefix("]")
}

// readQuotedText returns the bytes between the next two quotes. The caller must refuse backslashes and control characters.
func (d *canonicalDecoder) readQuotedText() (text []byte, isQuoted bool) {
	if d.consumePrefix(`"`) {
		text, d.input, isQuoted = bytes.Cut(d.input, []byte(`"`))
	}
	return text, isQuoted
}

// readString returns the content of a string without escapes.
func (d *canonicalDecoder) readString() (text []byte, isValid bool) {
	text, isQuoted := d.readQuotedText()
	for _, character := range text {
		if character < ' ' || character == '\\' {
			return nil, false
		}
	}
	return text, isQuoted && utf8.Valid(text)
}

func (d *canonicalDecoder) decodeString(target reflect.Value) bool {
	text, isValid := d.readString()
	target.SetString(string(text))
	return isValid
}

// decodeText decodes a value whose type has UnmarshalText. For time.Time, that accepts the same text as UnmarshalJSON.
func (d *canonicalDecoder) decodeText(target reflect.Value) bool {
	text, isValid := d.readString()
	unmarshaler, isUnmarshaler := reflect.TypeAssert[encoding.TextUnmarshaler](target.Addr())
	return isValid && isUnmarshaler && unmarshaler.UnmarshalText(text) == nil
}

func (d *canonicalDecoder) decodeBytes(target reflect.Value) bool {
	text, isQuoted := d.readQuotedText()
	data := make([]byte, base64.StdEncoding.DecodedLen(len(text)))
	length, err := base64.StdEncoding.Decode(data, text)
	target.SetBytes(data[:length])
	return isQuoted && err == nil && base64.StdEncoding.EncodedLen(length) == len(text) // Decode skips line breaks.
}

func (d *canonicalDecoder) decodeInteger(target reflect.Value) bool {
	start := d.input
	d.consumePrefix("-")
	if !d.consumePrefix("0") { // No caller accepts a digit after the value, so a leading zero fails there.
		for len(d.input) > 0 && '0' <= d.input[0] && d.input[0] <= '9' {
			d.input = d.input[1:]
		}
	}
	text := string(start[:len(start)-len(d.input)])
	if target.CanInt() {
		value, err := strconv.ParseInt(text, 10, target.Type().Bits())
		target.SetInt(value)
		return err == nil
	}
	value, err := strconv.ParseUint(text, 10, target.Type().Bits())
	target.SetUint(value)
	return err == nil
}
