package protocodec

import (
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The estimate of a generated message's memory, and of one element of a repeated field or a map.
const (
	messageHeaderBytes = 48
	bytesPerField      = 16
)

var errTooDeep = fmt.Errorf("the message has a cycle or more than %d levels", base.MaxNestingDepth)

// payloadChecker finds what proto.Unmarshal accepts silently: it treats a field with another wire type as unknown, truncates
// an integer that is too large, keeps the last of several values, and allocates a whole message for two bytes. Unknown field numbers are fine.
type payloadChecker struct{ decodedBytes int64 }

func checkPayload(data []byte, message protoreflect.MessageDescriptor) error {
	checker := payloadChecker{decodedBytes: int64(len(data))}
	if err := checker.checkFields(data, message, 1); err != nil {
		return err
	}
	return base.CheckDecodedSize(len(data), checker.decodedBytes)
}

func (c *payloadChecker) checkFields(data []byte, message protoreflect.MessageDescriptor, depth int) error {
	if depth > base.MaxNestingDepth {
		return errTooDeep
	}
	c.decodedBytes += messageHeaderBytes + bytesPerField*int64(message.Fields().Len())
	var seenSingulars []protoreflect.Descriptor
	for len(data) > 0 {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			return fmt.Errorf("invalid wire-format data: %w", protowire.ParseError(length))
		}
		if field := message.Fields().ByNumber(number); field != nil {
			if singular := getSingularDescriptor(field); slices.Contains(seenSingulars, singular) {
				return fmt.Errorf("%s has several values in the payload, of which it would keep one", singular.FullName())
			} else if singular != nil {
				seenSingulars = append(seenSingulars, singular)
			}
			_, _, tagLength := protowire.ConsumeTag(data)
			if err := c.checkField(data[tagLength:length], wireType, field, depth); err != nil {
				return err
			}
		}
		data = data[length:]
	}
	return nil
}

// getSingularDescriptor returns the field or oneof that holds the one value of field, or nil if field is repeated.
func getSingularDescriptor(field protoreflect.FieldDescriptor) protoreflect.Descriptor {
	if oneof := field.ContainingOneof(); oneof != nil {
		return oneof
	}
	if field.Cardinality() == protoreflect.Repeated {
		return nil
	}
	return field
}

func (c *payloadChecker) checkField(value []byte, wireType protowire.Type, field protoreflect.FieldDescriptor, depth int) error {
	expected := getWireType(field.Kind())
	isPacked := field.IsList() && wireType == protowire.BytesType && expected != protowire.StartGroupType
	if wireType != expected && !isPacked {
		return fmt.Errorf("field %s has another wire type in the payload than its type %v", field.FullName(), field.Kind())
	}
	if wireType == protowire.BytesType {
		value, _ = protowire.ConsumeBytes(value)
	}
	if wireType == protowire.StartGroupType {
		value, _ = protowire.ConsumeGroup(field.Number(), value)
	}
	if field.Cardinality() == protoreflect.Repeated {
		c.decodedBytes += bytesPerField
	}
	if field.Message() != nil {
		return c.checkFields(value, field.Message(), depth+1)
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
