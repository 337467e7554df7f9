package protocodec

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// A protocol buffer has only the numbers of its fields, so its receiver cannot see that a number has changed. The schema has the
// names too, for each message type that occurs in the payload. Its first element is the type of the payload itself.

// maxReservedRanges bounds the reserved ranges of one message type in a schema.
const maxReservedRanges = 64

var errInvalidSchema = errors.New("the schema of the payload is not valid")

type messageSchema struct {
	fields []fieldSchema
	// reserved has the first number of each reserved range, and the one after its last.
	reserved [][2]protoreflect.FieldNumber
}

type fieldSchema struct {
	number   protoreflect.FieldNumber
	nameHash uint32
	wireType uint8
	// isSet says that the field has a value in some message of the payload.
	isSet bool
	// messageIndex is 1 more than the index of the type of the field's message or map value, or 0 if the payload has none.
	messageIndex uint32
	// values and keys are empty in a schema of 0579392, and keys also unless the field is a map.
	values, keys valueClasses
}

func codeSchema(c *binenc.Coder, messages *[]messageSchema) {
	binenc.Slice(c, messages, func(c *binenc.Coder, message *messageSchema) {
		binenc.Slice(c, &message.fields, func(c *binenc.Coder, field *fieldSchema) {
			binenc.Int(c, &field.number)
			binenc.Uint(c, &field.nameHash)
			if c.Bool(&field.isSet); field.isSet {
				binenc.Uint(c, &field.wireType)
				binenc.Uint(c, &field.messageIndex)
			}
		})
		binenc.Slice(c, &message.reserved, func(c *binenc.Coder, numbers *[2]protoreflect.FieldNumber) {
			binenc.Int(c, &numbers[0])
			binenc.Int(c, &numbers[1])
		})
	})
}

// hashName returns 28 bits, which take four bytes as a varint.
func hashName(field protoreflect.FieldDescriptor) uint32 {
	return uint32(xxhash.Sum64String(string(field.Name())) >> 36)
}

// getMessageType returns the type of the messages that field holds, or nil.
func getMessageType(field protoreflect.FieldDescriptor) protoreflect.MessageDescriptor {
	if field.IsMap() {
		return field.MapValue().Message()
	}
	return field.Message()
}

// MarshalSchema implements callkernel.SchemaCodec.
func (Codec) MarshalSchema(value any) []byte {
	message, ok := value.(proto.Message)
	if !ok {
		return nil
	}
	var builder schemaBuilder
	builder.addMessage(message.ProtoReflect())
	encoder := binenc.NewEncoder(nil)
	codeSchema(&encoder, &builder.messages)
	codeValueClasses(&encoder, builder.messages)
	return encoder.Buffer()
}

type schemaBuilder struct {
	types    []protoreflect.MessageDescriptor
	messages []messageSchema
}

// addMessage returns the fieldSchema.messageIndex of message, whose depth Marshal has bounded.
func (b *schemaBuilder) addMessage(message protoreflect.Message) uint32 {
	descriptor := message.Descriptor()
	index := slices.Index(b.types, descriptor)
	if index < 0 {
		index, b.types, b.messages = len(b.types), append(b.types, descriptor), append(b.messages, describeMessage(descriptor))
	}
	fields := b.messages[index].fields
	for fieldIndex := range fields {
		field, described := descriptor.Fields().Get(fieldIndex), &fields[fieldIndex]
		if !message.Has(field) {
			continue
		}
		described.addValueClasses(field, message.Get(field))
		switch described.isSet = true; {
		case getMessageType(field) == nil:
		case field.IsMap():
			// All values have one type, so their order can only change the order of the types below it.
			message.Get(field).Map().Range(func(_ protoreflect.MapKey, value protoreflect.Value) bool {
				described.messageIndex = b.addMessage(value.Message())
				return true
			})
		case field.IsList():
			list := message.Get(field).List()
			for elementIndex := range list.Len() {
				described.messageIndex = b.addMessage(list.Get(elementIndex).Message())
			}
		default:
			described.messageIndex = b.addMessage(message.Get(field).Message())
		}
	}
	return uint32(index + 1)
}

func describeMessage(descriptor protoreflect.MessageDescriptor) messageSchema {
	described := messageSchema{fields: make([]fieldSchema, descriptor.Fields().Len())}
	for index := range described.fields {
		field := descriptor.Fields().Get(index)
		described.fields[index] = fieldSchema{number: field.Number(), nameHash: hashName(field), wireType: uint8(getWireType(field.Kind()))}
	}
	for index := range min(descriptor.ReservedRanges().Len(), maxReservedRanges) {
		described.reserved = append(described.reserved, descriptor.ReservedRanges().Get(index))
	}
	return described
}

// CheckSchema implements callkernel.SchemaCodec. It refuses a payload with a value in a field that the type of value has
// under another number, or with a type that changes the value. A field that has changed both its name and its number looks like
// one removed and one added field, so that is refused too, unless the removed number is reserved.
func (Codec) CheckSchema(schema []byte, value any) error {
	message, ok := value.(proto.Message)
	if !ok {
		return nil
	}
	var messages []messageSchema
	decoder := binenc.NewFrameDecoder(schema)
	if codeSchema(&decoder, &messages); len(decoder.Buffer()) > 0 {
		codeValueClasses(&decoder, messages)
	}
	if decoder.Err() != nil {
		return addCode(errInvalidSchema)
	}
	type pair struct {
		messageIndex uint32
		received     protoreflect.MessageDescriptor
	}
	for pairs, next := []pair{{1, message.ProtoReflect().Descriptor()}}, 0; next < len(pairs); next++ {
		if int(pairs[next].messageIndex) > len(messages) {
			return addCode(errInvalidSchema)
		}
		sent, received := &messages[pairs[next].messageIndex-1], pairs[next].received
		for _, field := range sent.fields {
			if !field.isSet {
				continue
			}
			target, err := sent.findTarget(field, received)
			if target != nil {
				err = field.checkValueClasses(target)
			}
			if err != nil {
				return addCode(err)
			}
			if target == nil || field.messageIndex == 0 || getMessageType(target) == nil {
				continue
			}
			if nested := (pair{field.messageIndex, getMessageType(target)}); !slices.Contains(pairs, nested) {
				pairs = append(pairs, nested)
			}
		}
	}
	return nil
}

// findTarget returns the field of received that gets the value of sent, or nil if that was removed.
func (m *messageSchema) findTarget(sent fieldSchema, received protoreflect.MessageDescriptor) (protoreflect.FieldDescriptor, error) {
	fields := received.Fields()
	target := fields.ByNumber(sent.number)
	if target != nil && hashName(target) == sent.nameHash {
		return target, nil
	}
	isRemovalUndeclared := target == nil && !received.ReservedRanges().Has(sent.number)
	for index := range fields.Len() {
		field := fields.Get(index)
		switch nameHash := hashName(field); {
		case nameHash == sent.nameHash:
			return nil, fmt.Errorf("field %s has number %d, but number %d in the payload", field.FullName(), field.Number(), sent.number)
		case field == target && slices.ContainsFunc(m.fields, func(other fieldSchema) bool { return other.nameHash == nameHash }):
			return nil, fmt.Errorf("field %s has number %d, which belongs to another field in the payload", field.FullName(), field.Number())
		case isRemovalUndeclared && uint8(getWireType(field.Kind())) == sent.wireType && !m.hasNumber(field.Number()):
			return nil, fmt.Errorf("the new field %s may be number %d of the payload, which its message lacks; if that was removed, reserve its number",
				field.FullName(), sent.number)
		}
	}
	return target, nil
}

// hasNumber reports whether number belongs to a field, or is reserved.
func (m *messageSchema) hasNumber(number protoreflect.FieldNumber) bool {
	return slices.ContainsFunc(m.fields, func(field fieldSchema) bool { return field.number == number }) ||
		slices.ContainsFunc(m.reserved, func(numbers [2]protoreflect.FieldNumber) bool { return numbers[0] <= number && number < numbers[1] })
}
