package callkernel

import (
	"bytes"
	"errors"
	"reflect"

	"github.com/gulmarfreight/callkernel/internal/envelope"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// findEquivalentPayload returns the payload with which an idempotency key was first used, if err is a conflict and that payload
// decodes to the same value of T as payload. The bytes of one value differ after a change of its type, such as an added field.
func findEquivalentPayload[T any](codec Codec, err error, payload []byte) (first []byte, found bool) {
	conflict, isConflict := errors.AsType[*protocol.KeyConflictError](err)
	if !isConflict {
		return nil, false
	}
	firstValue, err := decodePayload[T](codec, "request", conflict.FirstPayload)
	if err != nil {
		return nil, false
	}
	reencoded, err := encodePayload(codec, "request", firstValue)
	if err == nil && bytes.Equal(envelope.Open(reencoded).Body, envelope.Open(payload).Body) {
		return conflict.FirstPayload, true
	}
	value, err := decodePayload[T](codec, "request", payload) // A codec may write the entries of a map in any order.
	return conflict.FirstPayload, err == nil && reflect.DeepEqual(firstValue, value)
}

// sendCall passes call to send, and does that again with the first request of its idempotency key if that is equivalent.
func (m *Method[Req, Resp]) sendCall(call *protocol.CallRequest, send func() (CallID, error)) (CallID, error) {
	id, err := send()
	if first, found := findEquivalentPayload[Req](m.options.codec, err, call.Payload); found {
		call.Payload, call.TrailerBytes = first, countTrailerBytes(m.options.codec, first)
		return send()
	}
	return id, err
}

// sendSignal is [Method.sendCall] for a signal.
func (s *Signal[T]) sendSignal(request *protocol.SignalRequest, send func() error) error {
	err := send()
	if first, found := findEquivalentPayload[T](s.codec, err, request.Payload); found {
		request.Payload, request.TrailerBytes = first, countTrailerBytes(s.codec, first)
		return send()
	}
	return err
}
