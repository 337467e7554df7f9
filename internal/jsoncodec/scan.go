package jsoncodec

import (
	"bytes"
	"encoding/json"
)

// scanner finds the boundaries of the values in a document that json.Valid has accepted. Unlike a decoder it allocates
// nothing, so it can examine a document whose decoded form is too large.
type scanner struct {
	document []byte
	offset   int
}

// peekValue moves to the next value or closing bracket, and returns its first byte.
func (s *scanner) peekValue() byte {
	for ; ; s.offset++ {
		if first := s.document[s.offset]; first > ' ' && first != ',' && first != ':' {
			return first
		}
	}
}

// scanChildren consumes the next value. For each of its elements or members it calls visit, which must consume that child.
// quotedName is nil for an element, and otherwise ends at the offset of the scanner.
func (s *scanner) scanChildren(visit func(quotedName []byte)) {
	opening := s.peekValue()
	if opening != '[' && opening != '{' {
		s.skipScalar()
		return
	}
	s.offset++
	for next := s.peekValue(); next != ']' && next != '}'; next = s.peekValue() {
		var quotedName []byte
		if opening == '{' {
			quotedName = s.readValue()
		}
		visit(quotedName)
	}
	s.offset++
}

// readValue consumes the next value, and returns its text.
func (s *scanner) readValue() []byte {
	s.peekValue()
	start := s.offset
	for depth := 0; depth > 0 || s.offset == start; {
		switch s.peekValue() {
		case '[', '{':
			depth, s.offset = depth+1, s.offset+1
		case ']', '}':
			depth, s.offset = depth-1, s.offset+1
		default:
			s.skipScalar()
		}
	}
	return s.document[start:s.offset]
}

func (s *scanner) skipScalar() {
	if s.document[s.offset] == '"' {
		s.offset += findStringEnd(s.document[s.offset+1:]) + len(`""`)
		return
	}
	for ; s.offset < len(s.document); s.offset++ {
		if next := s.document[s.offset]; next <= ' ' || next == ',' || next == ']' || next == '}' {
			return
		}
	}
}

func unquoteName(quotedName []byte) string {
	if bytes.IndexByte(quotedName, '\\') < 0 {
		return string(quotedName[1 : len(quotedName)-1])
	}
	var name string
	_ = json.Unmarshal(quotedName, &name) // The document is valid.
	return name
}
