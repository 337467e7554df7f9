package jsoncodec

import (
	"bytes"
	"encoding/json"
)

// A whole tree of maps would take up to 50 times the memory of its document. So a comparison parses one level of a long value at
// a time, and never what it ignores.

// maxShortValueBytes bounds a value that is parsed as a whole.
const maxShortValueBytes = 1 << 10

// deferredValue is a value of a valid document that expandTree has yet to parse.
type deferredValue struct {
	index      *documentIndex
	start, end int
}

// documentIndex lets a scan skip a long value in constant time, so that nested ones are not read once for each level.
type documentIndex struct {
	document []byte
	// ends maps the start of each long value to its end.
	ends map[int]int
}

// MarshalJSON implements json.Marshaler.
func (v deferredValue) MarshalJSON() ([]byte, error) { return v.index.document[v.start:v.end], nil }

// parseTree returns nil for an empty document.
func parseTree(document []byte) any {
	if len(document) == 0 {
		return nil
	}
	index := &documentIndex{document: document, ends: map[int]int{}}
	return index.addValue(&scanner{document: document})
}

func (i *documentIndex) addValue(s *scanner) deferredValue {
	s.peekValue()
	start := s.offset
	if s.scanChildren(func([]byte) { i.addValue(s) }); s.offset-start > maxShortValueBytes {
		i.ends[start] = s.offset
	}
	return deferredValue{i, start, s.offset}
}

func (i *documentIndex) skipValue(s *scanner) deferredValue {
	s.peekValue()
	start := s.offset
	if end, isLong := i.ends[start]; isLong {
		s.offset = end
	} else {
		s.readValue()
	}
	return deferredValue{i, start, s.offset}
}

// expandTree returns tree in the form that encoding/json gives an interface, with json.Number. Its children can be deferred.
func expandTree(tree any) (expanded any) {
	value, isDeferred := tree.(deferredValue)
	if !isDeferred {
		return tree
	}
	s := &scanner{document: value.index.document, offset: value.start}
	switch first, isLong := s.peekValue(), value.end-value.start > maxShortValueBytes; {
	case isLong && first == '[':
		var elements []any
		s.scanChildren(func([]byte) { elements = append(elements, value.index.skipValue(s)) })
		return elements
	case isLong && first == '{':
		members := map[string]any{}
		s.scanChildren(func(quotedName []byte) { members[unquoteName(quotedName)] = value.index.skipValue(s) })
		return members
	}
	decoder := json.NewDecoder(bytes.NewReader(s.document[value.start:value.end]))
	decoder.UseNumber()
	_ = decoder.Decode(&expanded) // The document is valid.
	return expanded
}
