// Package protocodec encodes the payloads of a method as protocol buffers:
//
//	var Charge = callkernel.NewMethod[*pb.ChargeRequest, *pb.Receipt](
//		"payments", "charge", callkernel.WithCodec(protocodec.Codec{}))
package protocodec

import (
	"reflect"

	"google.golang.org/protobuf/proto"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Codec is a callkernel.SchemaCodec for request and response types that are pointers to generated
// messages. A nil message is decoded as an empty one.
//
// Its schema takes 6 to 12 bytes per field, which count toward MaxPayloadBytes. It does not check the numbers of enum values,
// extensions or the content of an Any. A payload that has passed through database format 4 or wire version 3 has no schema, and one
// that release 0579392 stored does not show a change between types of one wire type.
type Codec struct{}

// Marshal encodes a message. Map entries are sorted, so that equal requests have equal bytes.
func (Codec) Marshal(value any) ([]byte, error) {
	message, ok := value.(proto.Message)
	if !ok {
		return nil, base.Errorf(base.CodeInvalidPayload, "protocodec: value has type %T, which is not a pointer to a generated message", value)
	}
	if err := new(boundsChecker).checkMessage(message.ProtoReflect(), 1); err != nil {
		return nil, addCode(err)
	}
	if proto.Size(message) > base.PayloadBytesCeiling {
		return nil, base.NewEncodedSizeError()
	}
	data, err := proto.MarshalOptions{Deterministic: true, UseCachedSize: true}.Marshal(message)
	if err == nil {
		err = checkPayload(data, message.ProtoReflect().Descriptor()) // The receiver would refuse it.
	}
	return data, addCode(err)
}

// Unmarshal decodes data into a new message and stores its pointer in target. It refuses a field whose
// type has changed so that its value would be dropped or truncated.
func (Codec) Unmarshal(data []byte, target any) error {
	if pointer := reflect.Indirect(reflect.ValueOf(target)); pointer.Kind() == reflect.Pointer {
		if prototype, ok := reflect.TypeAssert[proto.Message](pointer); ok {
			message := prototype.ProtoReflect().New().Interface()
			pointer.Set(reflect.ValueOf(message))
			if err := checkPayload(data, message.ProtoReflect().Descriptor()); err != nil {
				return addCode(err)
			}
			return addCode(proto.Unmarshal(data, message))
		}
	}
	return base.Errorf(base.CodeInvalidPayload, "protocodec: target has type %T, which is not the address of a pointer to a generated message", target)
}

// addCode lets the kernel keep the text of err. Protobuf's errors name fields, but quote no value.
func addCode(err error) error {
	if err == nil || base.GetCode(err) != "" {
		return err
	}
	return base.Errorf(base.CodeInvalidPayload, "%w", err)
}
