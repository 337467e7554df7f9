// Package protocodec encodes the payloads of a method as protocol buffers:
//
//	var Charge = callkernel.NewMethod[*pb.ChargeRequest, *pb.Receipt](
//		"payments", "charge", callkernel.WithCodec(protocodec.Codec{}))
package protocodec

import (
	"fmt"
	"reflect"

	"google.golang.org/protobuf/proto"
)

// Codec is a callkernel.Codec for request and response types that are pointers to generated
// messages. A nil message is decoded as an empty one.
type Codec struct{}

// Marshal encodes a message. Map entries are sorted, because callkernel.WithIdempotencyKey
// compares encoded requests.
func (Codec) Marshal(value any) ([]byte, error) {
	message, ok := value.(proto.Message)
	if !ok {
		return nil, fmt.Errorf("protocodec: value has type %T, which is not a pointer to a generated message", value)
	}
	return proto.MarshalOptions{Deterministic: true}.Marshal(message)
}

// Unmarshal decodes data into a new message and stores its pointer in target.
func (Codec) Unmarshal(data []byte, target any) error {
	if pointer := reflect.Indirect(reflect.ValueOf(target)); pointer.Kind() == reflect.Pointer {
		if prototype, ok := reflect.TypeAssert[proto.Message](pointer); ok {
			message := prototype.ProtoReflect().New().Interface()
			pointer.Set(reflect.ValueOf(message))
			return proto.Unmarshal(data, message)
		}
	}
	return fmt.Errorf("protocodec: target has type %T, which is not the address of a pointer to a generated message", target)
}
