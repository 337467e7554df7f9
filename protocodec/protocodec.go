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

// Codec is a callkernel.Codec for request and response types that are pointers to generated
// messages. A nil message is decoded as an empty one.
type Codec struct{}

// Marshal encodes a message. Map entries are sorted, because callkernel.WithIdempotencyKey
// compares encoded requests.
func (Codec) Marshal(value any) ([]byte, error) {
	message, ok := value.(proto.Message)
	if !ok {
		return nil, base.Errorf(base.CodeInvalidPayload, "protocodec: value has type %T, which is not a pointer to a generated message", value)
	}
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	return data, addCode(err)
}

// Unmarshal decodes data into a new message and stores its pointer in target. It refuses a field whose
// type has changed so that its value would be dropped or truncated.
func (Codec) Unmarshal(data []byte, target any) error {
	if pointer := reflect.Indirect(reflect.ValueOf(target)); pointer.Kind() == reflect.Pointer {
		if prototype, ok := reflect.TypeAssert[proto.Message](pointer); ok {
			message := prototype.ProtoReflect().New().Interface()
			pointer.Set(reflect.ValueOf(message))
			if err := proto.Unmarshal(data, message); err != nil {
				return addCode(err)
			}
			return addCode(checkFields(data, message.ProtoReflect().Descriptor()))
		}
	}
	return base.Errorf(base.CodeInvalidPayload, "protocodec: target has type %T, which is not the address of a pointer to a generated message", target)
}

// addCode lets the kernel keep the text of err. Protobuf's errors name fields, but quote no value.
func addCode(err error) error {
	if err == nil {
		return nil
	}
	return base.Errorf(base.CodeInvalidPayload, "%w", err)
}
