package jsoncodec

import (
	"encoding/base64"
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

// base64Checker compares the marks of a valid document with the type that it is decoded as.
type base64Checker struct {
	scanner

	marks omittedSet
}

func (c *base64Checker) checkValue(p *plan, path pathHash) *fieldError {
	if p == nil {
		return nil
	}
	p = p.dereference()
	ownMark, otherMark, otherType := stringMark, bytesMark, "[]byte"
	switch {
	case p.isByteSlice():
		ownMark, otherMark, otherType = bytesMark, stringMark, "string"
	case p.goType.Kind() != reflect.String:
		return c.checkChildren(p, func(name string, f *field, child *plan) *fieldError {
			if f != nil {
				return c.checkValue(child, path.extend(hashName(name)))
			}
			return c.checkValue(child, path)
		})
	}
	if c.readValue(); !p.hasUnmarshaler && c.marks.contains(path.extend(otherMark)) && !c.marks.contains(path.extend(ownMark)) {
		return newFieldError("the sender's type is %s, and JSON's base64 would give type %v other content; keep the type, and add a new field",
			otherType, p.goType)
	}
	return nil
}
