package jsoncodec

import (
	"bytes"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// findStringEnd returns the offset of the quote that ends the string whose content text starts with, or -1.
func findStringEnd(text []byte) int {
	for start := 0; ; {
		length := bytes.IndexByte(text[start:], '"')
		if length < 0 {
			return -1
		}
		end := start + length
		if backslashCount := length - len(bytes.TrimRight(text[start:end], `\`)); backslashCount%2 == 0 {
			return end
		}
		start = end + 1
	}
}

// readQuotedText returns the content of the next string. The caller must check its escapes, and refuse control characters.
func (d *canonicalDecoder) readQuotedText() (text []byte, isQuoted bool) {
	if !d.consumePrefix(`"`) {
		return nil, false
	}
	end := findStringEnd(d.input)
	if end < 0 {
		return nil, false
	}
	text, d.input = d.input[:end], d.input[end+1:]
	return text, true
}

// readRawString is readQuotedText for a string that is valid apart from its escapes.
func (d *canonicalDecoder) readRawString() (text []byte, isValid bool) {
	text, isQuoted := d.readQuotedText()
	for _, character := range text {
		if character < ' ' {
			return nil, false
		}
	}
	return text, isQuoted && utf8.Valid(text)
}

// unescapeString refuses an invalid escape, and half of a surrogate pair, which encoding/json would replace.
func unescapeString(text []byte) (_ string, isValid bool) {
	const escapeLetters, escapedCharacters = `"\/bfnrt`, "\"\\/\b\f\n\r\t"
	var unescaped strings.Builder
	unescaped.Grow(len(text))
	for {
		literalBytes := bytes.IndexByte(text, '\\')
		if literalBytes < 0 {
			unescaped.Write(text)
			return unescaped.String(), true
		}
		unescaped.Write(text[:literalBytes])
		text = text[literalBytes:] // findStringEnd has left no backslash at the end.
		if index := strings.IndexByte(escapeLetters, text[1]); index >= 0 {
			unescaped.WriteByte(escapedCharacters[index])
			text = text[2:]
			continue
		}
		character := readCodeUnit(&text)
		if utf16.IsSurrogate(character) {
			if character = utf16.DecodeRune(character, readCodeUnit(&text)); character == utf8.RuneError {
				return "", false
			}
		}
		if character < 0 {
			return "", false
		}
		unescaped.WriteRune(character)
	}
}

// readCodeUnit consumes an escape of the form \u0000 and returns its value, or else -1.
func readCodeUnit(text *[]byte) rune {
	const escapeBytes = len(`\u0000`)
	if len(*text) < escapeBytes || !bytes.HasPrefix(*text, []byte(`\u`)) {
		return -1
	}
	unit, err := strconv.ParseUint(string((*text)[2:escapeBytes]), 16, 16)
	if *text = (*text)[escapeBytes:]; err != nil {
		return -1
	}
	return rune(unit)
}
