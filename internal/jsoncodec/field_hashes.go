package jsoncodec

import (
	"encoding/binary"
	"maps"
	"reflect"
	"slices"
)

// Field hashes complement a fingerprint, from which the part of a removed field cannot be subtracted. They have one entry for each path
// of field names in the value, whatever the number of its elements. An entry is the path's hash, followed by that of its content
// unless that is zero. They are stored, so their definition never changes.

const (
	maxFieldPathCount = 256
	// contentFlag is set in the stored hash of a path that has content.
	contentFlag = 1
)

// Comparison is the result of CompareFieldHashes.
type Comparison uint8

// The comparisons.
const (
	Different Comparison = iota
	Equal
	// Ambiguous says that the type has lost a field that was set and has gained another, which may be the same under a new name.
	Ambiguous
)

type fieldPath uint32

type fieldHasher struct {
	fingerprinter

	contents map[fieldPath]uint64
	// currentPaths maps each path with a former name to the present one. It is nil unless the hasher compares.
	currentPaths    map[fieldPath]fieldPath
	declaresRemoval bool
	hasHiddenFields bool
	// hasNilEmbedding says that an embedded pointer is nil. Database format 6 gave a pointer to a zero struct the same fingerprint.
	hasNilEmbedding bool
}

// ComputeFieldHashes returns the field hashes of value, preceded by its fingerprint. They are empty unless HasFields holds. isComplete is
// false if it has too many, some behind a marshaler, or a nil embedded pointer. Only the value itself can then be compared with certainty.
func ComputeFieldHashes(value any, fingerprint uint64) (encoded []byte, isComplete bool) {
	hasher := fieldHasher{contents: map[fieldPath]uint64{}}
	if hasher.addRoot(value); hasher.hasHiddenFields || hasher.hasNilEmbedding || len(hasher.contents) > maxFieldPathCount {
		return nil, false
	} else if !HasFields(value) {
		return nil, true
	}
	encoded = binary.LittleEndian.AppendUint64(nil, fingerprint)
	for _, path := range slices.Sorted(maps.Keys(hasher.contents)) {
		if content := hasher.contents[path]; content == 0 {
			encoded = binary.LittleEndian.AppendUint32(encoded, uint32(path))
		} else {
			encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(encoded, uint32(path|contentFlag)), content)
		}
	}
	return encoded, true
}

// CompareFieldHashes compares value, which has a fingerprint, with the value from which encoded was computed. It ignores the fields that
// the type of value lacks, and returns the fingerprint of that other value.
func CompareFieldHashes(value any, encoded []byte) (fingerprint uint64, _ Comparison) {
	if len(encoded) < 8 {
		return 0, Different
	}
	return binary.LittleEndian.Uint64(encoded), compareEntries(value, encoded[8:])
}

// HasFields reports whether the type of value has fields at any depth, or may have lost all of them.
func HasFields(value any) bool {
	if value == nil {
		return false
	}
	p := getPlan(reflect.TypeOf(value))
	return p.containsFields() || p.traits&hasRemovedNames != 0 || p.goType.Kind() == reflect.Struct && !p.hasMarshaler && !p.hasPointerMarshaler
}

// HasNilEmbedding reports whether value has a nil embedded pointer at any depth.
func HasNilEmbedding(value any) bool {
	hasher := fieldHasher{contents: map[fieldPath]uint64{}}
	hasher.addRoot(value)
	return hasher.hasNilEmbedding
}

func compareEntries(value any, encoded []byte) Comparison {
	hasher := fieldHasher{contents: map[fieldPath]uint64{}, currentPaths: map[fieldPath]fieldPath{}}
	hasher.addRoot(value)
	stored, hasLostContent := map[fieldPath]uint64{}, false
	for len(encoded) >= 4 {
		path, content := fieldPath(binary.LittleEndian.Uint32(encoded)), uint64(0)
		if encoded = encoded[4:]; path&contentFlag != 0 && len(encoded) >= 8 {
			path, content, encoded = path&^contentFlag, binary.LittleEndian.Uint64(encoded), encoded[8:]
		}
		_, isKnown := hasher.contents[path]
		if !isKnown {
			path, isKnown = hasher.currentPaths[path]
		}
		if isKnown {
			stored[path] += content
		} else if content != 0 {
			hasLostContent = true
		}
	}
	mayBeRenamed := hasLostContent && len(stored) < len(hasher.contents) && !hasher.declaresRemoval
	for path, content := range hasher.contents {
		if storedContent, isStored := stored[path]; storedContent != content && (isStored || !mayBeRenamed) {
			return Different
		}
	}
	if mayBeRenamed {
		return Ambiguous
	}
	return Equal
}

func (h *fieldHasher) addRoot(value any) {
	h.addValue(reflect.ValueOf(value), getPlan(reflect.TypeOf(value)), []fieldPath{0}, 0)
}

// addValue adds value under paths, of which all but the first have a former name. position is a hash of the enclosing indexes and keys.
func (h *fieldHasher) addValue(value reflect.Value, p *plan, paths []fieldPath, position uint64) {
	kind, isLeaf, content := value.Kind(), p.hasMarshaler || p.hasPointerMarshaler, uint64(0)
	switch {
	case kind == reflect.Struct && !isLeaf:
		h.addFields(value, p, paths, position)
	case kind == reflect.Invalid || value.IsZero() && (kind != reflect.Array || isLeaf || p.traits&canIgnoreMembers == 0):
	case isLeaf || p.traits&canIgnoreMembers == 0 || p.element == nil:
		content = hashPair(position, h.hashDocument(value))
		h.hasHiddenFields = h.hasHiddenFields || isLeaf && len(p.fields) == 0 && p.containsFields()
	case kind == reflect.Pointer:
		content = hashPair(position, 0)
		h.addValue(value.Elem(), p.element, paths, position)
	case kind == reflect.Map:
		content = hashPair(position, 0)
		for entries := value.MapRange(); entries.Next(); {
			entryPosition := hashPair(position, h.hashDocument(entries.Key()))
			content += entryPosition
			h.addValue(entries.Value(), p.element, paths, entryPosition)
		}
	default:
		content = hashPair(position, ^uint64(value.Len()))
		for index := range value.Len() {
			h.addValue(value.Index(index), p.element, paths, hashPair(position, uint64(index)))
		}
	}
	h.contents[paths[0]] += content
}

func (h *fieldHasher) addFields(value reflect.Value, p *plan, parentPaths []fieldPath, position uint64) {
	h.declaresRemoval = h.declaresRemoval || len(p.removedNames) > 0
	var paths []fieldPath
	for index := range p.fields {
		f := &p.fields[index]
		paths = append(paths[:0], extendPath(parentPaths[0], hashMemberName(f.name, f, p)))
		if h.currentPaths != nil {
			paths = h.appendFormerPaths(paths, parentPaths, f, p)
		}
		content, err := value.FieldByIndexErr(f.index)
		if err != nil { // The paths behind a nil embedded pointer are still those of the type.
			content, h.hasNilEmbedding = reflect.Zero(f.plan.goType), true
		}
		h.addValue(content, f.plan, paths, position)
	}
}

func (h *fieldHasher) appendFormerPaths(paths, parentPaths []fieldPath, f *field, p *plan) []fieldPath {
	for _, name := range append([]string{f.name}, f.formerNames...) {
		for _, parent := range parentPaths {
			if path := extendPath(parent, hashMemberName(name, f, p)); path != paths[0] && len(paths) < maxFingerprintCount {
				paths, h.currentPaths[path] = append(paths, path), paths[0]
			}
		}
	}
	return paths
}

func extendPath(parent fieldPath, nameHash uint64) fieldPath {
	return fieldPath(hashPair(uint64(parent), nameHash)) &^ contentFlag
}

// containsFields reports whether the type is a wrapper or a container of a struct with fields.
func (p *plan) containsFields() bool {
	for depth := 0; p != nil && depth < maxHiddenDepth; depth++ {
		if p = p.unwrapPlan(); len(p.fields) > 0 {
			return true
		}
		if p.wrapped == nil {
			p = p.element
		}
	}
	return false
}
