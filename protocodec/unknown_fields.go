package protocodec

import (
	"google.golang.org/protobuf/proto"
)

// DiscardUnknownFields removes the fields that the type of a decoded message lacks, at any depth. The kernel calls it before it compares
// a resubmission with the first request of its idempotency key.
func (Codec) DiscardUnknownFields(value any) error {
	message, ok := value.(proto.Message)
	if !ok {
		return nil
	}
	data, err := proto.Marshal(message)
	if err == nil {
		err = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, message)
	}
	return addCode(err)
}
