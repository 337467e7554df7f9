package jsoncodec

import (
	"encoding/binary"
	"encoding/json"
	"reflect"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A fingerprint is a hash of a value that stays the same when its type gains, loses or reorders fields that are zero
// (journal/idempotency-keys.md). It is stored, so its definition never changes.

// maxFingerprintCount bounds the combinations of current and former names.
const maxFingerprintCount = 64

// ComputeFingerprint returns the fingerprint of value, which Marshal has accepted, or 0 if it has none.
func ComputeFingerprint(value any) uint64 { return new(fingerprinter).hashRoot(value) }

// ListFormerFingerprints returns the fingerprints that value had before its type renamed fields.
func ListFormerFingerprints(value any) (fingerprints []uint64) {
	var hasher fingerprinter
	if hasher.hashRoot(value) == 0 {
		return nil
	}
	for len(fingerprints) < maxFingerprintCount && hasher.selectNextNames() {
		fingerprints = append(fingerprints, hasher.hashRoot(value))
	}
	return fingerprints
}

// nameChoice selects the current name of a field with index 0, and otherwise a former one.
type nameChoice struct {
	field *field
	index int
}

type fingerprinter struct {
	// choices has each renamed field that the value sets.
	choices       []nameChoice
	isUnsupported bool
}

// selectNextNames advances choices like the digits of a counter, and returns false after the last combination.
func (h *fingerprinter) selectNextNames() bool {
	for position := range h.choices {
		choice := &h.choices[position]
		if choice.index = (choice.index + 1) % (len(choice.field.formerNames) + 1); choice.index != 0 {
			return true
		}
	}
	return false
}

func (h *fingerprinter) hashRoot(value any) uint64 {
	if value == nil {
		return 0
	}
	if hash := h.hashValue(reflect.ValueOf(value), getPlan(reflect.TypeOf(value))); !h.isUnsupported {
		return max(hash, 1)
	}
	return 0
}

func (h *fingerprinter) hashValue(value reflect.Value, p *plan) (hash uint64) {
	switch kind := value.Kind(); {
	case p.hasMarshaler || p.hasPointerMarshaler:
		// The document of such a type can change with its fields, or with the order of its entries.
		h.isUnsupported = h.isUnsupported ||
			(len(p.fields) > 0 || kind == reflect.Map) && reflect.PointerTo(p.goType).Implements(reflect.TypeFor[json.Marshaler]())
		return h.hashDocument(value)
	case kind == reflect.Struct:
		return h.hashStruct(value, p)
	case p.traits&canIgnoreMembers == 0 || p.element == nil || value.IsZero() && kind != reflect.Array: // It contains no struct.
		return h.hashDocument(value)
	case kind == reflect.Pointer:
		return h.hashValue(value.Elem(), p.element)
	case kind == reflect.Map:
		for entries := value.MapRange(); entries.Next(); {
			hash += hashPair(h.hashDocument(entries.Key()), h.hashValue(entries.Value(), p.element))
		}
		return hash
	default:
		for index := range value.Len() {
			hash += hashPair(uint64(index), h.hashValue(value.Index(index), p.element))
		}
		return hash
	}
}

// hashStruct adds the hashes of the fields, so that their order does not count.
func (h *fingerprinter) hashStruct(value reflect.Value, p *plan) (hash uint64) {
	for index := range p.fields {
		f := &p.fields[index]
		if content, err := value.FieldByIndexErr(f.index); err == nil && !content.IsZero() {
			hash += hashPair(h.hashFieldName(f, p), h.hashValue(content, f.plan))
		} else if err == nil && len(f.index) > 1 && isBehindEmptyPointer(value, p, f) {
			h.isUnsupported = true // It would have the hash of a nil pointer.
		}
	}
	return hash
}

// isBehindEmptyPointer reports whether the field f of value belongs to an embedded pointer that is not nil, and none of whose fields is set.
func isBehindEmptyPointer(value reflect.Value, p *plan, f *field) bool {
	for depth := 1; depth < len(f.index); depth++ {
		isSetSibling := func(other field) bool {
			content, err := value.FieldByIndexErr(other.index)
			return len(other.index) > depth && slices.Equal(other.index[:depth], f.index[:depth]) && err == nil && !content.IsZero()
		}
		if value.FieldByIndex(f.index[:depth]).Kind() == reflect.Pointer && !slices.ContainsFunc(p.fields, isSetSibling) {
			return true
		}
	}
	return false
}

func (h *fingerprinter) hashFieldName(f *field, p *plan) uint64 {
	name := f.name
	if len(f.formerNames) > 0 {
		position := slices.IndexFunc(h.choices, func(choice nameChoice) bool { return choice.field == f })
		if position < 0 {
			h.choices = append(h.choices, nameChoice{field: f})
		} else if index := h.choices[position].index; index > 0 {
			name = f.formerNames[index-1]
		}
	}
	return hashMemberName(name, f, p)
}

// hashMemberName ignores case, as decoding does, unless only case distinguishes the name of f from another field of p.
func hashMemberName(name string, f *field, p *plan) uint64 {
	for index := range p.fields {
		if other := &p.fields[index]; other != f && strings.EqualFold(other.name, name) {
			return xxhash.Sum64String(name)
		}
	}
	return hashName(name)
}

func (h *fingerprinter) hashDocument(value reflect.Value) uint64 {
	if value.CanAddr() { // encoding/json then calls a marshaler that has a pointer receiver.
		value = value.Addr()
	}
	if !value.CanInterface() {
		h.isUnsupported = true
		return 0
	}
	document, err := json.Marshal(value.Interface())
	h.isUnsupported = h.isUnsupported || err != nil
	return xxhash.Sum64(document)
}

func hashPair(first, second uint64) uint64 {
	var pair [16]byte
	binary.LittleEndian.PutUint64(pair[:], first)
	binary.LittleEndian.PutUint64(pair[8:], second)
	return xxhash.Sum64(pair[:])
}
