package jsoncodec

import (
	"bytes"
	"encoding/json"
	"reflect"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The sizes of the Go runtime's structures that the estimate assumes.
const (
	// A map has a header, and from its first entry on at least one group of slots.
	mapHeaderBytes = 48
	mapGroupSlots  = 8
	// boxBytes covers a number, a string header or a slice header behind an interface.
	boxBytes = 16
	// stackBytesPerLevel covers the frames of a decoder or encoder for one level of nesting.
	stackBytesPerLevel = 2 << 10
	// memberSyntaxBytes counts the quotes, the colon, the shortest value and the comma of a member.
	memberSyntaxBytes = 5
)

// Footprint estimates what a document needs once it is decoded.
type Footprint struct {
	// MemoryBytes covers the value, the names with which it is encoded again, and the decoder's stack.
	MemoryBytes int64
	// EncodedBytes is a lower bound of the value's encoding, which also has the fields that the document lacks.
	EncodedBytes int64
}

// Measure returns the footprint of document as a value of goType, without decoding it. It is zero for invalid JSON, which
// encoding/json refuses before it allocates.
func Measure(document []byte, goType reflect.Type) Footprint {
	if !json.Valid(document) {
		return Footprint{}
	}
	meter := footprintMeter{scanner: scanner{document: document}}
	meter.measureValue(getPlan(goType), 0)
	memoryBytes := int64(len(document)) + meter.heapBytes + meter.nameBytes + meter.maxDepth*stackBytesPerLevel
	return Footprint{MemoryBytes: memoryBytes, EncodedBytes: meter.nameBytes}
}

// EstimateFootprint is Measure, except that it returns an upper bound of MemoryBytes if that is at most twice the length of document.
// That needs no scan. isBounded is false only for invalid JSON, which DecodePlainInput must then not get.
func EstimateFootprint(document []byte, goType reflect.Type) (_ Footprint, isBounded bool) {
	containerCount := int64(bytes.Count(document, []byte("[")) + bytes.Count(document, []byte("{")))
	valueCount := 1 + containerCount + int64(bytes.Count(document, []byte(",")))
	if extraBytes := valueCount*getPlan(goType).maxValueBytes + containerCount*stackBytesPerLevel; extraBytes <= int64(len(document)) {
		return Footprint{MemoryBytes: int64(len(document)) + extraBytes}, true
	}
	measured := Measure(document, goType)
	return measured, measured != Footprint{}
}

// checkFootprint scans document only if it has enough values to exceed the limit.
func checkFootprint(document []byte, p *plan) error {
	const spareBytes = base.MinDecodedLimit - base.MaxNestingDepth*stackBytesPerLevel
	if int64(len(document))*(p.maxValueBytes+1) <= spareBytes {
		return nil
	}
	valueCount := 1 + bytes.Count(document, []byte(",")) + bytes.Count(document, []byte("[")) + bytes.Count(document, []byte("{"))
	if int64(valueCount)*p.maxValueBytes <= spareBytes/2 { // The text itself has the other half, or 15/16 of a higher limit.
		return nil
	}
	return base.CheckDecodedSize(len(document), Measure(document, p.goType).MemoryBytes)
}

type footprintMeter struct {
	scanner

	heapBytes, nameBytes, maxDepth int64
}

// measureValue consumes the next value. Its parent has counted the size of p's type itself.
func (m *footprintMeter) measureValue(p *plan, depth int64) {
	first := m.peekValue()
	for first != 'n' && p.goType.Kind() == reflect.Pointer && p.element != p {
		p = p.element
		m.addValue(p)
	}
	m.maxDepth = max(m.maxDepth, depth)
	kind := p.goType.Kind()
	switch {
	case kind == reflect.Interface:
		m.heapBytes += boxBytes
		if first == '{' {
			m.measureValue(getPlan(reflect.TypeFor[map[string]any]()), depth)
		} else {
			m.measureValue(getPlan(reflect.TypeFor[[]any]()), depth)
		}
	case first == '[' && (kind == reflect.Slice || kind == reflect.Array):
		m.scanChildren(func([]byte) {
			if kind == reflect.Slice {
				m.addValue(p.element)
			}
			m.measureValue(p.element, depth+1)
		})
	case first == '{' && kind == reflect.Map:
		m.measureMap(p, depth)
	case first == '{' && kind == reflect.Struct:
		m.scanChildren(func(quotedName []byte) {
			if f := p.findField(unquoteName(quotedName)); f != nil {
				m.measureValue(f.plan, depth+1)
			} else {
				m.readValue()
			}
		})
	default:
		m.readValue()
	}
}

func (m *footprintMeter) addValue(p *plan) {
	m.heapBytes, m.nameBytes = m.heapBytes+p.inlineBytes, m.nameBytes+p.nameBytes
}

func (m *footprintMeter) measureMap(p *plan, depth int64) {
	var entryCount int64
	m.scanChildren(func([]byte) {
		entryCount++
		m.measureValue(p.element, depth+1)
	})
	m.heapBytes, m.nameBytes = m.heapBytes+computeMapBytes(p, entryCount), m.nameBytes+entryCount*p.element.nameBytes
}

func computeMapBytes(p *plan, entryCount int64) int64 {
	if entryCount == 0 {
		return mapHeaderBytes
	}
	return mapHeaderBytes + max(entryCount, mapGroupSlots)*(p.key.inlineBytes+p.element.inlineBytes)
}

// computeSizes sets the sizes of the plans of b, which are all reachable from root.
func (b planBuilder) computeSizes(root *plan) {
	for _, p := range b {
		p.inlineBytes, p.nameBytes = computeInlineBytes(p.goType, 0), computeNameBytes(p)
	}
	// One value can be an entry of a map, be a map itself, and be reached through pointers.
	for _, p := range b {
		root.maxValueBytes += p.inlineBytes + p.nameBytes
		if p.key != nil {
			root.maxValueBytes += computeMapBytes(p, 1)
		} else if p.goType.Kind() == reflect.Interface {
			root.maxValueBytes += mapHeaderBytes + (mapGroupSlots+1)*2*boxBytes
		}
	}
}

// computeInlineBytes includes the structs behind embedded pointers, since any of their members allocates them.
func computeInlineBytes(goType reflect.Type, depth int) int64 {
	size := int64(goType.Size())
	if goType.Kind() == reflect.Struct && depth < maxHiddenDepth {
		for declared := range goType.Fields() {
			if declared.Anonymous && declared.Type.Kind() == reflect.Pointer {
				size += computeInlineBytes(declared.Type.Elem(), depth+1)
			}
		}
	}
	return size
}

// computeNameBytes returns a lower bound of the encoding of the members that every value of p's type has.
func computeNameBytes(p *plan) (size int64) {
	if p.hasMarshaler || p.hasPointerMarshaler {
		return 0
	}
	if p.goType.Kind() == reflect.Array {
		return int64(p.goType.Len()) * computeNameBytes(p.element)
	}
	for _, f := range p.fields {
		if !f.isOptional {
			size += int64(len(f.name)) + memberSyntaxBytes + computeNameBytes(f.plan)
		}
	}
	return size
}
