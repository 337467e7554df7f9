package jsoncodec

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	// minLargeTextBytes is the length from which marshalDocument writes a string or byte slice itself.
	minLargeTextBytes = 64 << 10
	// textPlaceholder replaces that text while encoding/json writes the rest. It is the base64 encoding of some bytes.
	textPlaceholder = "callkernelLargeText0q7Zx"
)

// asciiEscapes has encoding/json's replacement of each byte that it escapes in a valid string, and otherwise "".
var asciiEscapes = func() (escapes [256]string) {
	for character := range utf8.RuneSelf {
		if quoted, _ := json.Marshal(string(rune(character))); len(quoted) > len(`"x"`) {
			escapes[character] = string(quoted[1 : len(quoted)-1])
		}
	}
	return escapes
}()

// marshalDocument returns the result of json.Marshal. That function examines a string byte by byte and copies it up to three
// times, on the instance's writer. A large one is therefore inserted afterwards (journal/large-payloads.md).
func marshalDocument(value any, p *plan) ([]byte, error) {
	if replaced, text := replaceLargeText(reflect.ValueOf(value), p, 0); text.IsValid() {
		document, err := json.Marshal(replaced.Interface())
		if head, tail, isFound := bytes.Cut(document, []byte(textPlaceholder)); err == nil && isFound && !bytes.Contains(tail, []byte(textPlaceholder)) {
			if text.Kind() == reflect.String {
				return append(appendEscaped(slices.Grow(slices.Clip(head), text.Len()+len(tail)), text.String()), tail...), nil
			}
			head = slices.Grow(slices.Clip(head), base64.StdEncoding.EncodedLen(text.Len())+len(tail))
			return append(base64.StdEncoding.AppendEncode(head, text.Bytes()), tail...), nil
		}
	}
	return json.Marshal(value)
}

// replaceLargeText returns the first large text that the fields and pointers of value lead to, and a copy of value with
// textPlaceholder in its place. Both are invalid if there is none.
func replaceLargeText(value reflect.Value, p *plan, depth int) (replaced, text reflect.Value) {
	if p.hasMarshaler || p.hasPointerMarshaler || p.goType == numberType || depth > maxCanonicalDepth {
		return replaced, text
	}
	switch kind := value.Kind(); {
	case kind == reflect.String && value.Len() >= minLargeTextBytes && hasOnlyASCIIEscapes(value.String()):
		return reflect.ValueOf(textPlaceholder).Convert(p.goType), value
	case kind == reflect.Slice && value.Len() >= minLargeTextBytes && p.element.goType == reflect.TypeFor[byte]():
		decoded, _ := base64.StdEncoding.DecodeString(textPlaceholder) // The constant is valid.
		return reflect.ValueOf(decoded).Convert(p.goType), value
	case kind == reflect.Pointer && !value.IsNil():
		if element, text := replaceLargeText(value.Elem(), p.element, depth+1); text.IsValid() {
			replaced = reflect.New(p.element.goType)
			replaced.Elem().Set(element)
			return replaced.Convert(p.goType), text
		}
	case kind == reflect.Struct:
		return replaceLargeField(value, p, depth)
	}
	return replaced, text
}

func replaceLargeField(value reflect.Value, p *plan, depth int) (replaced, text reflect.Value) {
	for index := range p.fields {
		f := &p.fields[index]
		content := value.Field(f.index[0])
		if len(f.index) > 1 || f.isQuoted || !content.CanInterface() {
			continue
		}
		if member, text := replaceLargeText(content, f.plan, depth+1); text.IsValid() && (!f.isOptional || !mayBeOmitted(content)) {
			replaced = reflect.New(p.goType).Elem()
			replaced.Set(value)
			replaced.Field(f.index[0]).Set(member)
			return replaced, text
		}
	}
	return replaced, text
}

func hasOnlyASCIIEscapes(text string) bool {
	return utf8.ValidString(text) && !strings.Contains(text, "\u2028") && !strings.Contains(text, "\u2029")
}

// appendEscaped requires hasOnlyASCIIEscapes.
func appendEscaped(document []byte, text string) []byte {
	const wordBytes = 8
	start := 0
	for offset := 0; offset < len(text); offset += wordBytes {
		if offset+wordBytes <= len(text) && !needsEscape(binary.LittleEndian.Uint64([]byte(text[offset:offset+wordBytes]))) {
			continue
		}
		for index := offset; index < min(offset+wordBytes, len(text)); index++ {
			if escape := asciiEscapes[text[index]]; escape != "" {
				document, start = append(append(document, text[start:index]...), escape...), index+1
			}
		}
	}
	return append(document, text[start:]...)
}

// needsEscape reports whether word has a control character or one of `"&<>\`. A byte is below a limit if subtracting that
// limit sets its highest bit. The quote differs from the ampersand in one bit, as do the two angle brackets.
func needsEscape(word uint64) bool {
	const ones = 0x0101010101010101
	quoteOrAmpersand, angleBracket, backslash := (word|0x04*ones)^('&'*ones), (word|0x02*ones)^('>'*ones), word^('\\'*ones)
	return ((word-' '*ones)|(quoteOrAmpersand-ones)|(angleBracket-ones)|(backslash-ones))&^word&(0x80*ones) != 0
}
