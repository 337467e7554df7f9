package jsoncodec

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
)

// A struct inherits the marshaler or unmarshaler of an embedded field at any depth, and that method sees only its own receiver.
// Reflection does not tell an inherited method from a declared one, so these checks examine what the method does.

// checkEmbeddedMethods refuses a struct value if an inherited method would drop the content of one of its fields.
func checkEmbeddedMethods(value reflect.Value, p *plan, at position) *fieldError {
	if p.embeddedCoders == nil {
		return nil
	}
	original := newPointerTo(value)
	document, err := json.Marshal(original.Interface())
	if err != nil { // Marshal reports it.
		return nil
	}
	const problem = "type %v inherits the %s of an embedded field, which drops its other fields; give that field a name"
	if at.isCustom && isDroppedByMarshaler(original.Elem(), document, 0) {
		return newFieldError(problem, p.goType, "marshaler")
	}
	if decoded := reflect.New(p.goType); p.hasUnmarshaler && !at.isUntyped && json.Unmarshal(document, decoded.Interface()) == nil &&
		isDroppedByUnmarshaler(value, decoded.Elem(), 0) {
		return newFieldError(problem, p.goType, "unmarshaler")
	}
	return nil
}

// checkEmbeddedPointers refuses a struct value with an embedded pointer that is set, but whose target writes no member,
// or with one that writes a member, but that the decoder cannot allocate.
func checkEmbeddedPointers(value reflect.Value, p *plan) *fieldError {
	for _, embedded := range p.unexportedPointers {
		if pointer, err := value.FieldByIndexErr(embedded.index); err == nil && (!pointer.IsNil() || !embedded.isOptional) {
			return newFieldError("encoding/json cannot decode an embedded pointer to an unexported struct; export the type, or give the field a name").
				addParent(embedded.name)
		}
	}
	for _, embedded := range p.embeddedPointers {
		isWritten := func(f field) bool {
			content, err := value.FieldByIndexErr(f.index)
			return len(f.index) > len(embedded.index) && slices.Equal(f.index[:len(embedded.index)], embedded.index) && err == nil && !mayBeOmitted(content)
		}
		if !hasContent(value, embedded.index) || slices.ContainsFunc(p.fields, isWritten) || !value.CanInterface() {
			continue
		}
		if decoded := reflect.New(p.goType); transcodeValue(newPointerTo(value), decoded) && !hasContent(decoded.Elem(), embedded.index) {
			return newFieldError("every field of the embedded pointer's target is omitted, so it is decoded as nil; give the field a name").
				addParent(embedded.name)
		}
	}
	return nil
}

// isDroppedByMarshaler reports whether document, the encoding of the addressable value, is that of an embedded field alone,
// although another field is set.
func isDroppedByMarshaler(value reflect.Value, document []byte, depth int) bool {
	return slices.ContainsFunc(listEmbeddedCoders(value, depth), func(index int) bool {
		pointer := getFieldPointer(value, index)
		return (hasOtherContent(value, index) || isDroppedByMarshaler(reflect.Indirect(pointer.Elem()), document, depth+1)) &&
			hasDocument(pointer, document)
	})
}

// isDroppedByUnmarshaler reports whether decoded has lost all the content that original has beside an embedded field.
func isDroppedByUnmarshaler(original, decoded reflect.Value, depth int) bool {
	return decoded.IsValid() && slices.ContainsFunc(listEmbeddedCoders(original, depth), func(index int) bool {
		return hasOtherContent(original, index) && !hasOtherContent(decoded, index) ||
			isDroppedByUnmarshaler(reflect.Indirect(original.Field(index)), reflect.Indirect(decoded.Field(index)), depth+1)
	})
}

func listEmbeddedCoders(value reflect.Value, depth int) []int {
	if !value.IsValid() || depth > maxHiddenDepth {
		return nil
	}
	return getPlan(value.Type()).embeddedCoders
}

// hasOtherContent reports whether the struct value has content to encode outside its field at embeddedIndex.
func hasOtherContent(value reflect.Value, embeddedIndex int) bool {
	p := getPlan(value.Type())
	isSet := func(index []int) bool { return index[0] != embeddedIndex && hasContent(value, index) }
	return slices.ContainsFunc(p.fields, func(f field) bool { return isSet(f.index) }) ||
		slices.ContainsFunc(p.dropped, func(f droppedField) bool { return isSet(f.index) })
}

func hasContent(value reflect.Value, index []int) bool {
	content, err := value.FieldByIndexErr(index)
	return err == nil && !isOmittable(content)
}

func newPointerTo(value reflect.Value) reflect.Value {
	pointer := reflect.New(value.Type())
	pointer.Elem().Set(value)
	return pointer
}

// getFieldPointer returns a pointer that json.Marshal can take, even if the field of the addressable value is not exported.
func getFieldPointer(value reflect.Value, index int) reflect.Value {
	return reflect.NewAt(value.Field(index).Type(), value.Field(index).Addr().UnsafePointer())
}

func hasDocument(pointer reflect.Value, expected []byte) bool {
	document, err := json.Marshal(pointer.Interface())
	return err == nil && bytes.Equal(document, expected)
}
