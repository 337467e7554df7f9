package jsoncodec

import (
	"bytes"
	"encoding"
	"encoding/base64"
	"encoding/json"
	"math"
	"reflect"
	"regexp"
	"strconv"
	"strings"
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
		return hasPlainFields(p.goType)
	case reflect.Map:
		return !p.mayMergeKeys()
	case reflect.Pointer:
		return p.goType.Name() == "" // A named pointer type hides the unmarshaler of its element.
	case reflect.Bool, reflect.String, reflect.Slice, reflect.Float32, reflect.Float64,
		reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64,
		reflect.Uint, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return true
	default:
		return false
	}
}

// hasPlainFields accepts an embedded field only if it is a struct without a tag and without methods for JSON or text.
func hasPlainFields(structType reflect.Type) bool {
	for declared := range structType.Fields() {
		tag, pointerType := declared.Tag.Get("json"), reflect.PointerTo(declared.Type)
		if !plainTagPattern.MatchString(tag) || declared.Anonymous && (tag != "" || declared.Type.Kind() != reflect.Struct ||
			isMarshaler(pointerType) || isUnmarshaler(pointerType) || !hasPlainFields(declared.Type)) {
			return false
		}
	}
	return true
}

// decodeCanonical decodes the common case in one pass: a zero target of a plain type, and a document whose members
// are distinct and spelled exactly like its fields. After true, target has the value that
// json.Unmarshal gives it. After false, target is unchanged, and encoding/json decides about document.
// hasOwnKinds says that a kindChecker with marks accepts document.
func decodeCanonical(document []byte, marks omittedSet, target reflect.Value, p *plan) (isDecoded, hasOwnKinds bool) {
	if p.traits&needsStandardDecoder != 0 || !target.IsZero() {
		return false, false
	}
	decoder := canonicalDecoder{input: document, marks: marks}
	if decoder.decodeValue(target, p, 0, 0) && decoder.consumeToken("") && len(decoder.input) == 0 {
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

// consumeToken skips whitespace, and then token if that follows.
func (d *canonicalDecoder) consumeToken(token string) bool {
	for len(d.input) > 0 && d.input[0] <= ' ' && strings.IndexByte(" \n\r\t", d.input[0]) >= 0 {
		d.input = d.input[1:]
	}
	return d.consumePrefix(token)
}

// decodeValue requires target to be zero.
func (d *canonicalDecoder) decodeValue(target reflect.Value, p *plan, path pathHash, depth int) bool {
	if depth > maxCanonicalDepth {
		return false
	}
	if d.consumeToken("null") {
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
	case reflect.Map:
		return d.decodeMap(target, p, path, depth)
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
	case reflect.Float32, reflect.Float64:
		return d.decodeFloat(target)
	default:
		return d.decodeInteger(target)
	}
}

func (d *canonicalDecoder) decodeStruct(target reflect.Value, p *plan, path pathHash, depth int) bool {
	if !d.consumePrefix("{") {
		return false
	} else if d.consumeToken("}") {
		return true
	}
	isDecoded := make([]bool, len(p.fields))
	for index, hasMember := -1, true; hasMember; hasMember = d.consumeToken(",") {
		if index = d.readMemberName(p, index+1); index < 0 || isDecoded[index] {
			return false
		}
		isDecoded[index] = true
		if f := &p.fields[index]; !d.decodeValue(target.FieldByIndex(f.index), f.plan, path.extend(f.nameHash), depth+1) {
			return false
		}
	}
	return d.consumeToken("}")
}

// readMemberName consumes a name and its colon, and returns the index of the field with exactly that name, or -1. It tries expectedIndex first.
func (d *canonicalDecoder) readMemberName(p *plan, expectedIndex int) int {
	if !d.consumeToken(`"`) {
		return -1
	}
	start := d.input
	for offset := range len(p.fields) {
		index := (expectedIndex + offset) % len(p.fields)
		if d.consumePrefix(p.fields[index].name) && d.consumePrefix(`"`) && d.consumeToken(":") {
			return index
		}
		d.input = start
	}
	return -1
}

func (d *canonicalDecoder) decodeMap(target reflect.Value, p *plan, path pathHash, depth int) bool {
	if !d.consumePrefix("{") {
		return false
	}
	if target.Set(reflect.MakeMap(p.goType)); d.consumeToken("}") {
		return true
	}
	key, element := reflect.New(p.key.goType).Elem(), reflect.New(p.element.goType).Elem()
	for entryCount, hasMember := 1, true; hasMember; entryCount, hasMember = entryCount+1, d.consumeToken(",") {
		if element.SetZero(); !d.consumeToken("") || !d.decodeString(key) || !d.consumeToken(":") || !d.decodeValue(element, p.element, path, depth+1) {
			return false
		}
		if target.SetMapIndex(key, element); target.Len() != entryCount { // The key is repeated.
			return false
		}
	}
	return d.consumeToken("}")
}

func (d *canonicalDecoder) decodeSlice(target reflect.Value, p *plan, path pathHash, depth int) bool {
	if !d.consumePrefix("[") {
		return false
	} else if d.consumeToken("]") {
		target.Set(reflect.MakeSlice(p.goType, 0, 0))
		return true
	}
	for index, hasElement := 0, true; hasElement; index, hasElement = index+1, d.consumeToken(",") {
		target.Grow(1)
		target.SetLen(index + 1)
		if !d.decodeValue(target.Index(index), p.element, path, depth+1) {
			return false
		}
	}
	return d.consumeToken("]")
}

func (d *canonicalDecoder) decodeString(target reflect.Value) bool {
	text, isValid := d.readRawString()
	unescaped, hasValidEscapes := unescapeString(text)
	target.SetString(unescaped)
	return isValid && hasValidEscapes
}

// decodeText decodes a value whose type has UnmarshalText. For time.Time, that accepts the same text as UnmarshalJSON.
func (d *canonicalDecoder) decodeText(target reflect.Value) bool {
	text, isValid := d.readRawString()
	isValid = isValid && bytes.IndexByte(text, '\\') < 0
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

func (d *canonicalDecoder) consumeDigits() (hasDigit bool) {
	for len(d.input) > 0 && '0' <= d.input[0] && d.input[0] <= '9' {
		d.input, hasDigit = d.input[1:], true
	}
	return hasDigit
}

// consumeInteger leaves a digit after a leading zero, and an exponent, which no caller accepts after a value.
func (d *canonicalDecoder) consumeInteger() (hasDigit bool) {
	d.consumePrefix("-")
	return d.consumePrefix("0") || d.consumeDigits()
}

// decodeFloat accepts a number without an exponent that is the shortest text of its value, apart from trailing zeros. So none is rounded.
func (d *canonicalDecoder) decodeFloat(target reflect.Value) bool {
	start := d.input
	hasDigit, hasFraction := d.consumeInteger(), d.consumePrefix(".")
	if hasFraction {
		hasDigit = hasDigit && d.consumeDigits()
	}
	text, bitCount := start[:len(start)-len(d.input)], target.Type().Bits()
	value, err := strconv.ParseFloat(string(text), bitCount)
	if target.SetFloat(value); hasFraction {
		text = bytes.TrimSuffix(bytes.TrimRight(text, "0"), []byte("."))
	}
	var buffer [32]byte
	// The shortest text of a large integer can end in zeros that its value lacks.
	isSmall := math.Abs(value) <= 1<<24 || bitCount == 64 && math.Abs(value) <= maxExactInteger
	return hasDigit && err == nil && isSmall && bytes.Equal(text, strconv.AppendFloat(buffer[:0], value, 'f', -1, bitCount))
}

func (d *canonicalDecoder) decodeInteger(target reflect.Value) bool {
	start := d.input
	d.consumeInteger()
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
