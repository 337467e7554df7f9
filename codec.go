package callkernel

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/envelope"
	"github.com/gulmarfreight/callkernel/internal/jsoncodec"
)

// Codec encodes the requests and responses of a method. Package protocodec has one for protobuf.
//
// A parser's error often quotes its input. So the kernel stores and logs the text of a codec's error only if
// that has the code [CodeInvalidPayload] or [CodePayloadTooLarge], and otherwise its type. errors.Is and errors.As find it either way.
type Codec interface {
	// Marshal encodes value. The kernel keeps the returned slice.
	Marshal(value any) ([]byte, error)
	// Unmarshal decodes data into target, a pointer to the method's request or response type. It
	// must neither modify nor retain data.
	Unmarshal(data []byte, target any) error
}

// SchemaCodec is a [Codec] whose encoding does not show every change of a type. The kernel stores and sends a schema with each of its
// payloads. A payload has none if a process of an earlier release was involved.
type SchemaCodec interface {
	Codec
	// MarshalSchema describes the type of value, which Marshal has accepted.
	MarshalSchema(value any) []byte
	// CheckSchema returns an error if value, which Unmarshal has decoded, differs in meaning from the one that schema describes.
	CheckSchema(schema []byte, value any) error
}

// JSONCodec is the default codec. It uses encoding/json, and returns [ErrInvalidPayload] where that package
// would change a value silently.
//
// Marshal refuses invalid UTF-8, an integer beyond 2^53 in an interface value, and other values that would be
// decoded differently. Unmarshal accepts a payload with added fields and one with removed fields. It refuses an
// object with both, because that is how a renamed field appears. Struct tags declare such changes:
//
//	type Charge struct {
//		AmountCents int      `json:"amount_cents" callkernel:"formerly=cents"`
//		_           struct{} `callkernel:"removed=coupon,removed=note"`
//	}
//
// A field may also change the case of its name, or its type if the new one holds the value exactly. These rules hold at any depth.
//
// Marshal refuses the following values. The alternative is in parentheses.
//
//   - A string or map key that is not valid UTF-8 ([]byte).
//   - An integer beyond 2^53 in an interface value (a typed field or a string).
//   - A struct whose content is only in unexported fields, such as the result of errors.New (exported fields or a marshaler).
//   - Two fields with one name, also through embedding, or an unexported field with a json tag (distinct exported fields).
//   - A struct that embeds a marshaler or an unmarshaler, such as time.Time, beside other fields (a named field).
//   - A value whose marshaler has a pointer receiver and would be skipped, such as a big.Int (a pointer).
//   - An interface with methods, or a type with a marshaler but no unmarshaler (a concrete type with both).
//   - A pointer to a value that is encoded as null (a struct around that value).
//   - An embedded pointer to an unexported struct, or to one with only omitted fields (a named field).
//   - Two map keys with one text, or a key of kind string whose UnmarshalText needs its MarshalText (string keys).
//   - A time whose zone offset has seconds (UTC).
//   - NaN, infinity, a cycle, or more than 10,000 levels.
//
// Unexported fields beside exported ones are not sent, and a json.RawMessage keeps its value but not its spelling. The memory limit
// of a decoded payload does not cover what a custom marshaler or unmarshaler allocates.
//
// The kernel stores 4 bytes beside the payload for each omitted field, and for each field that could be base64 or whose name the
// type has twice. They count toward MaxPayloadBytes. A codec that wraps JSONCodec lacks them, so it takes an added field beside an
// empty optional one for a rename.
//
// A payload from release 0579392 lacks some of those bytes, so a change between string and []byte is not detected in it. [Method.Wait]
// and [Method.GetResult] return the error for a payload that does not fit, and can be called again after a deploy.
type JSONCodec struct{}

// Marshal implements [Codec].
func (c JSONCodec) Marshal(value any) ([]byte, error) {
	encoded, err := c.marshalAs(value, reflect.TypeOf(value))
	return encoded.Body, err
}

func (JSONCodec) marshalAs(value any, declaredType reflect.Type) (envelope.Envelope, error) {
	encoded, err := jsoncodec.Marshal(value, declaredType)
	if err != nil && base.GetCode(err) != CodePayloadTooLarge {
		return encoded, base.Errorf(CodeInvalidPayload, "%w", err)
	}
	return encoded, err
}

// Unmarshal implements [Codec].
func (c JSONCodec) Unmarshal(data []byte, target any) error {
	return c.unmarshalEnvelope(envelope.Envelope{Body: data}, target)
}

func (JSONCodec) unmarshalEnvelope(encoded envelope.Envelope, target any) error {
	if err := jsoncodec.Unmarshal(encoded, target); err != nil {
		return base.Errorf(CodeInvalidPayload, "%w", err)
	}
	return nil
}

// BytesCodec sends payloads of type []byte as they are.
type BytesCodec struct{}

// Marshal implements [Codec].
func (BytesCodec) Marshal(value any) ([]byte, error) {
	data, ok := value.([]byte)
	if !ok {
		return nil, base.Errorf(CodeInvalidPayload, "BytesCodec needs []byte, not %T", value)
	}
	return bytes.Clone(data), nil
}

// Unmarshal implements [Codec].
func (BytesCodec) Unmarshal(data []byte, target any) error {
	pointer, ok := target.(*[]byte)
	if !ok {
		return base.Errorf(CodeInvalidPayload, "BytesCodec needs *[]byte, not %T", target)
	}
	*pointer = bytes.Clone(data)
	return nil
}

func encodePayload[T any](codec Codec, role string, value T) (payload []byte, err error) {
	defer finishCodecCall(&err, "encode", role, reflect.TypeFor[T]())
	var encoded envelope.Envelope
	if jsonCodec, ok := codec.(JSONCodec); ok {
		encoded, err = jsonCodec.marshalAs(value, reflect.TypeFor[T]()) // The conversion to any hides that T is an interface.
	} else {
		encoded.Body, err = codec.Marshal(value)
	}
	if err != nil {
		return nil, err
	}
	if schemaCodec, ok := codec.(SchemaCodec); ok {
		encoded.Schema = schemaCodec.MarshalSchema(value)
	}
	return encoded.Seal(), nil
}

func decodePayload[T any](codec Codec, role string, payload []byte) (T, error) {
	var value T
	if err := decodeInto(codec, role, payload, &value); err != nil {
		return *new(T), base.MarkMismatch(err)
	}
	return value, nil
}

func decodeInto[T any](codec Codec, role string, payload []byte, target *T) (err error) {
	defer finishCodecCall(&err, "decode", role, reflect.TypeFor[T]())
	encoded := envelope.Open(payload)
	if jsonCodec, ok := codec.(JSONCodec); ok {
		return jsonCodec.unmarshalEnvelope(encoded, target)
	}
	err = codec.Unmarshal(encoded.Body, target)
	if schemaCodec, ok := codec.(SchemaCodec); ok && err == nil && len(encoded.Schema) > 0 {
		err = schemaCodec.CheckSchema(encoded.Schema, *target)
	}
	return err
}

// finishCodecCall, when deferred, replaces a codec's error or panic by an error whose text has no value.
func finishCodecCall(err *error, operation, role string, payloadType reflect.Type) {
	var problem string
	code := CodeInvalidPayload
	switch value := recover(); {
	case value != nil:
		problem = fmt.Sprintf("the codec or a method of the type panicked with a value of type %T", value)
	case *err == nil:
		return
	default:
		problem = fmt.Sprintf("the codec returned an error of type %T", *err)
		if coded, ok := errors.AsType[*Error](*err); ok && (coded.Code == CodeInvalidPayload || coded.Code == CodePayloadTooLarge) {
			problem, code = coded.Message, coded.Code
		}
	}
	*err = base.Errorf(code, "%s %s of type %v: %w", operation, role, payloadType, redactedError{problem, *err})
}

// redactedError hides the text of cause.
type redactedError struct {
	text  string
	cause error
}

func (e redactedError) Error() string { return e.text }

func (e redactedError) Unwrap() error { return e.cause }

// countTrailerBytes returns the length of the trailer that a JSON payload of database format 4 can have.
func countTrailerBytes(codec Codec, payload []byte) int {
	if _, ok := codec.(JSONCodec); ok {
		return len(payload) - len(envelope.Envelope{Body: payload}.MoveTrailer().Body)
	}
	return 0
}
