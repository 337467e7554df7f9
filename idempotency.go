package callkernel

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/envelope"
	"github.com/gulmarfreight/callkernel/internal/jsoncodec"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// findEquivalentPayload returns the payload with which an idempotency key was first used, if *sendErr is a conflict and that payload
// decodes to the same value of T as payload. The bytes of one value differ after a change of its type, such as an added field. If T cannot
// hold the first payload, as during a deploy that renames a field, the conflict is not proven, and *sendErr is replaced.
func findEquivalentPayload[T any](codec Codec, sendErr *error, payload []byte) (first []byte, found bool) {
	conflict, isConflict := errors.AsType[*protocol.KeyConflictError](*sendErr)
	if !isConflict {
		return nil, false
	}
	firstValue, err := decodePayload[T](codec, "request", conflict.FirstPayload)
	if err != nil {
		if len(conflict.FirstPayload) > 0 {
			*sendErr = newIncomparableError(err.Error())
		}
		return nil, false
	}
	if isEncodingOf(codec, payload, firstValue) {
		return conflict.FirstPayload, true
	}
	keeper, keepsUnknownFields := codec.(unknownFieldKeeper)
	return conflict.FirstPayload, keepsUnknownFields && keeper.DiscardUnknownFields(firstValue) == nil && isEncodingOf(codec, payload, firstValue)
}

// unknownFieldKeeper is a codec whose decoded values keep the fields that their type has lost.
type unknownFieldKeeper interface{ DiscardUnknownFields(value any) error }

func isEncodingOf[T any](codec Codec, payload []byte, value T) bool {
	encoded, err := encodePayload(codec, "request", value)
	if err == nil && bytes.Equal(normalizeBody(codec, encoded), normalizeBody(codec, payload)) {
		return true
	}
	decoded, err := decodePayload[T](codec, "request", payload) // A codec may write the entries of a map in any order.
	return err == nil && reflect.DeepEqual(value, decoded)
}

// normalizeBody escapes JSON as earlier releases did, since a json.RawMessage that is decoded from their payloads keeps the escapes.
func normalizeBody(codec Codec, payload []byte) []byte {
	body := envelope.Open(payload).Body
	if _, isJSON := codec.(JSONCodec); !isJSON {
		return body
	}
	var escaped bytes.Buffer
	json.HTMLEscape(&escaped, body)
	return escaped.Bytes()
}

func newIncomparableError(reason string) error {
	return base.Errorf(CodeCommitUnknown, "the idempotency key belongs to a request of another release, which may be the same as this one; "+
		"repeat it with the same key once the deploy has ended: %s", reason)
}

// computeFingerprint returns 0 for a codec of which the library cannot tell what it ignores of a value.
func computeFingerprint[T any](codec Codec, value T, payload []byte) uint64 {
	switch codec.(type) {
	case JSONCodec:
		if reflect.TypeFor[T]().Kind() == reflect.Interface { // The receiver sees the zero fields of the dynamic type.
			return 0
		}
		return jsoncodec.ComputeFingerprint(value)
	case BytesCodec:
		return xxhash.Sum64(payload)
	}
	return 0
}

// sendCall passes call, which has the payload of request, to send. After a conflict, it does that again with the first request of
// the idempotency key if that is equivalent, or with the fingerprints that request had under earlier types.
func (m *Method[Req, Resp]) sendCall(call *protocol.CallRequest, request Req, send func() (CallID, error)) (CallID, error) {
	if call.IdempotencyKey == "" {
		return send()
	}
	call.RecordOwner()
	_, isJSON := m.options.codec.(JSONCodec)
	fingerprint, canSummarize := computeFingerprint(m.options.codec, request, call.Payload), true
	if isJSON && fingerprint != 0 {
		call.FieldHashes, canSummarize = jsoncodec.ComputeFieldHashes(request, fingerprint)
	}
	if fingerprint != 0 && canSummarize {
		call.Fingerprints = []uint64{fingerprint}
	}
	// The calls of SubmitAll can have a conflict of each kind, since only some of them may be summaries.
	payload := call.Payload
	sendEquivalent := func() (CallID, error) {
		id, err := send()
		if first, found := findEquivalentPayload[Req](m.options.codec, &err, payload); found {
			call.Payload, call.TrailerBytes = first, countTrailerBytes(m.options.codec, first)
			return send()
		}
		return id, err
	}
	id, err := sendEquivalent()
	conflict, isConflict := errors.AsType[*protocol.KeyConflictError](err)
	if !isConflict {
		return id, err
	}
	// A purged call, and a summary of database format 6, has one hash of all fields. A mismatch proves nothing, since the type may have
	// lost a field. Nor does a match if an embedded pointer is nil.
	lacksFieldHashes := isJSON && len(conflict.FirstPayload)+len(conflict.FirstFieldHashes) == 0 && jsoncodec.HasFields(request)
	if fingerprint != 0 && (!lacksFieldHashes || !jsoncodec.HasNilEmbedding(request)) {
		former := jsoncodec.ListFormerFingerprints(request)
		if !canSummarize { // The first call can still be a summary, of an earlier release or type.
			former = append([]uint64{fingerprint}, former...)
		}
		switch firstFingerprint, comparison := jsoncodec.CompareFieldHashes(request, conflict.FirstFieldHashes); comparison {
		case jsoncodec.Equal:
			former = append(former, firstFingerprint)
		case jsoncodec.Ambiguous:
			return id, newIncomparableError("the first request sets a field that this type lacks, and lacks one of this type")
		case jsoncodec.Different:
		}
		if len(former) > 0 {
			call.Fingerprints = append(call.Fingerprints, former...)
			id, err = sendEquivalent()
		}
	}
	if lacksFieldHashes && errors.Is(err, ErrIdempotencyConflict) {
		return id, base.Errorf(CodeCommitUnknown, "%s, or the same request in another form: a purge or an earlier release has kept too little "+
			"of it to compare; read the result of that call, and use a new key only for another request", conflict.Message)
	}
	return id, err
}

// sendSignal is [Method.sendCall] for a signal.
func (s *Signal[T]) sendSignal(request *protocol.SignalRequest, send func() error) error {
	err := send()
	if first, found := findEquivalentPayload[T](s.codec, &err, request.Payload); found {
		request.Payload, request.TrailerBytes = first, countTrailerBytes(s.codec, first)
		return send()
	}
	return err
}
