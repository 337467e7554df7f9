package protocodec

import (
	"fmt"
	"math"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// valueClasses is a set of the meanings that types with one wire type give to the same bytes. Its bits are stored, so they never change.
type valueClasses uint8

const (
	// naturalInteger means the same in a signed and an unsigned type.
	naturalInteger valueClasses = 1 << iota
	negativeInteger
	// largeInteger is negative in a signed type.
	largeInteger
	zigzagInteger
	floatingPoint
	textValue
	bytesValue
	messageValue
)

// codeValueClasses follows codeSchema. 0579392 neither writes nor reads this part.
func codeValueClasses(c *binenc.Coder, messages []messageSchema) {
	for _, message := range messages {
		for index := range message.fields {
			if field := &message.fields[index]; field.isSet {
				binenc.Uint(c, &field.values)
				binenc.Uint(c, &field.keys)
			}
		}
	}
}

func classifyValue(kind protoreflect.Kind, value protoreflect.Value) valueClasses {
	if kind == protoreflect.EnumKind {
		value = protoreflect.ValueOfInt32(int32(value.Enum()))
	}
	switch readable := getReadableClasses(kind); {
	case kind == protoreflect.BytesKind:
		return bytesValue
	case readable&naturalInteger == 0:
		return readable &^ bytesValue
	case readable&negativeInteger != 0 && value.Int() < 0:
		return negativeInteger
	case readable&largeInteger != 0 && (value.Uint() > math.MaxInt64 || kind == protoreflect.Fixed32Kind && value.Uint() > math.MaxInt32):
		return largeInteger
	default:
		return naturalInteger
	}
}

// getReadableClasses returns the classes that kind decodes as they were meant, within the range that fitsKind checks.
func getReadableClasses(kind protoreflect.Kind) valueClasses {
	switch kind {
	case protoreflect.BoolKind:
		return naturalInteger
	case protoreflect.Int32Kind, protoreflect.Int64Kind, protoreflect.Sfixed32Kind, protoreflect.Sfixed64Kind, protoreflect.EnumKind:
		return naturalInteger | negativeInteger
	case protoreflect.Uint32Kind, protoreflect.Uint64Kind, protoreflect.Fixed32Kind, protoreflect.Fixed64Kind:
		return naturalInteger | largeInteger
	case protoreflect.Sint32Kind, protoreflect.Sint64Kind:
		return zigzagInteger
	case protoreflect.FloatKind, protoreflect.DoubleKind:
		return floatingPoint
	case protoreflect.StringKind:
		return textValue | bytesValue
	case protoreflect.BytesKind:
		return textValue | bytesValue | messageValue
	default:
		return messageValue | bytesValue
	}
}

func (s *fieldSchema) addValueClasses(field protoreflect.FieldDescriptor, content protoreflect.Value) {
	switch {
	case field.IsMap():
		for key, value := range content.Map().Range {
			s.keys |= classifyValue(field.MapKey().Kind(), key.Value())
			s.values |= classifyValue(field.MapValue().Kind(), value)
		}
	case field.IsList():
		for index := range content.List().Len() {
			s.values |= classifyValue(field.Kind(), content.List().Get(index))
		}
	default:
		s.values |= classifyValue(field.Kind(), content)
	}
}

// checkValueClasses returns an error if target decodes the values of the field as others.
func (s *fieldSchema) checkValueClasses(target protoreflect.FieldDescriptor) error {
	readableKeys, readableValues := valueClasses(0), getReadableClasses(target.Kind())
	if target.IsMap() {
		readableKeys, readableValues = getReadableClasses(target.MapKey().Kind()), getReadableClasses(target.MapValue().Kind())
	}
	// A packed list has the wire type of a string in the payload, so only the schema shows that of its elements.
	if s.wireType != uint8(getWireType(target.Kind())) || s.values&^readableValues != 0 || s.keys&^readableKeys != 0 ||
		target.IsMap() && s.values != 0 && s.keys == 0 {
		return fmt.Errorf("field %s has another type in the payload, whose value its type %v would change", target.FullName(), target.Kind())
	}
	return nil
}
