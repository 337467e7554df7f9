package protocodec

import (
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// checkFields finds what proto.Unmarshal accepts silently in data, which it has parsed: it treats a field with
// another wire type as unknown, and truncates an integer that is too large. Unknown field numbers are fine.
func checkFields(data []byte, message protoreflect.MessageDescriptor) error {
	for len(data) > 0 {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if field := message.Fields().ByNumber(number); field != nil {
			_, _, tagLength := protowire.ConsumeTag(data)
			if err := checkField(data[tagLength:length], wireType, field); err != nil {
				return err
			}
		}
		data = data[length:]
	}
	return nil
}

func checkField(value []byte, wireType protowire.Type, field protoreflect.FieldDescriptor) error {
	expected := getWireType(field.Kind())
	isPacked := field.IsList() && wireType == protowire.BytesType && expected != protowire.StartGroupType
	if wireType != expected && !isPacked {
		return fmt.Errorf("field %s has another wire type in the payload than its type %v", field.FullName(), field.Kind())
	}
	if wireType == protowire.BytesType {
		value, _ = protowire.ConsumeBytes(value)
	}
	if field.Kind() == protoreflect.MessageKind {
		return checkFields(value, field.Message())
	}
	for expected == protowire.VarintType && len(value) > 0 {
		integer, length := protowire.ConsumeVarint(value)
		if length < 0 || !fitsKind(integer, field.Kind()) {
			return fmt.Errorf("field %s has a value in the payload that does not fit its type %v", field.FullName(), field.Kind())
		}
		value = value[length:]
	}
	return nil
}

func getWireType(kind protoreflect.Kind) protowire.Type {
	switch kind {
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind:
		return protowire.BytesType
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return protowire.Fixed32Type
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return protowire.Fixed64Type
	case protoreflect.GroupKind:
		return protowire.StartGroupType
	default:
		return protowire.VarintType
	}
}

func fitsKind(integer uint64, kind protoreflect.Kind) bool {
	switch kind {
	case protoreflect.BoolKind:
		return integer <= 1
	case protoreflect.Int32Kind, protoreflect.EnumKind:
		return int64(integer) == int64(int32(integer))
	case protoreflect.Uint32Kind, protoreflect.Sint32Kind:
		return integer <= math.MaxUint32
	default:
		return true
	}
}
