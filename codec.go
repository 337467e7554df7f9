package callkernel

import (
	"bytes"
	"encoding/json"
	"fmt"

	gojson "github.com/goccy/go-json"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Codec encodes the requests and responses of a method. Package protocodec has one for protobuf.
type Codec interface {
	// Marshal encodes value. The kernel keeps the returned slice.
	Marshal(value any) ([]byte, error)
	// Unmarshal decodes data into target, a pointer to the method's request or response type. It
	// must neither modify nor retain data.
	Unmarshal(data []byte, target any) error
}

// JSONCodec is the default codec, with the rules of encoding/json.
type JSONCodec struct{}

// Marshal implements [Codec].
func (JSONCodec) Marshal(value any) ([]byte, error) { return json.Marshal(value) }

// Unmarshal implements [Codec].
func (JSONCodec) Unmarshal(data []byte, target any) error {
	// Only this library's decoder matches encoding/json; its encoder does not (journal/json-codec.md).
	return gojson.Unmarshal(data, target)
}

// BytesCodec sends payloads of type []byte as they are.
type BytesCodec struct{}

// Marshal implements [Codec].
func (BytesCodec) Marshal(value any) ([]byte, error) {
	data, ok := value.([]byte)
	if !ok {
		return nil, fmt.Errorf("BytesCodec needs []byte, not %T", value)
	}
	return bytes.Clone(data), nil
}

// Unmarshal implements [Codec].
func (BytesCodec) Unmarshal(data []byte, target any) error {
	pointer, ok := target.(*[]byte)
	if !ok {
		return fmt.Errorf("BytesCodec needs *[]byte, not %T", target)
	}
	*pointer = bytes.Clone(data)
	return nil
}

func encodePayload[T any](codec Codec, role string, value T) ([]byte, error) {
	payload, err := codec.Marshal(value)
	if err != nil {
		return nil, base.Errorf(CodeInvalidPayload, "encode %s of type %T: %w", role, value, err)
	}
	return payload, nil
}

func decodePayload[T any](codec Codec, role string, payload []byte) (T, error) {
	var value T
	if err := codec.Unmarshal(payload, &value); err != nil {
		return *new(T), base.MarkMismatch(base.Errorf(CodeInvalidPayload, "decode %s as %T: %w", role, value, err))
	}
	return value, nil
}
