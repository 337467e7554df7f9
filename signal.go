package callkernel

import (
	"cmp"
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// Signal is the typed declaration of a message from the caller of a call to its long handler, such as an approval.
// Caller and callee share it like a [Method].
//
// The signals of a call arrive exactly once and in the order in which they were committed, and are kept until the handler
// waits for them. Those that it has not received when the call ends are discarded. A payload has at most 64 KiB, and a
// call at most 10,000 signals.
//
// A signal follows its call to whichever instance runs it, even a draining one. If a call in doubt is resolved as pending, its new
// run gets all earlier signals. A re-drive that continues from the saved steps keeps the signals that had reached the failed run;
// send any other again, to the new call. Once the caller has lost commits or was retired, no further signal can arrive, and a wait
// for nothing but signals returns a permanent [ErrInDoubt].
type Signal[T any] struct {
	name  string
	codec Codec
	// err is the error of an invalid declaration, returned on use.
	err error
}

// NewSignal declares a kind of signal. The name is stored, so it must stay the same across releases. Of options, only
// [WithCodec] applies. With [BytesCodec], a Signal[[]byte] sends a payload that is already encoded.
func NewSignal[T any](name string, options ...MethodOption) *Signal[T] {
	return &Signal[T]{name: name, codec: defaultMethodOptions.extend(options).codec, err: base.ValidateName("signal", name)}
}

// Name returns the name that was given to [NewSignal].
func (s *Signal[T]) Name() string { return s.name }

// Send adds a signal for the call id to tx, on the instance that made the call. It is sent if and only if tx commits,
// also if the call has not started yet. Send returns [ErrCallFinished] for a call that has a final state, and
// [ErrInDoubt] for one that is in doubt.
func (s *Signal[T]) Send(_ context.Context, tx *Tx, id CallID, payload T) error {
	request, err := s.newRequest(id, payload)
	if err != nil {
		return err
	}
	return tx.unwrap().SendSignal(request)
}

// SendWithKey is [Signal.Send] for a request that may be repeated. For Config.IdempotencyKeyRetention, the same signal
// to the same call with idempotencyKey sends nothing and returns nil, even once the call has finished, or
// [ErrIdempotencyConflict] if its payload has another value.
func (s *Signal[T]) SendWithKey(_ context.Context, tx *Tx, id CallID, idempotencyKey string, payload T) error {
	request, err := s.newKeyedRequest(id, idempotencyKey, payload)
	if err != nil {
		return err
	}
	return s.sendSignal(request, func() error { return tx.unwrap().SendSignal(request) })
}

// Submit commits a signal, like [Signal.SendWithKey], for a call of any instance of node's service. It waits through a
// failover until ctx ends. After an error of ctx, or [ErrCommitUnknown], submit it again with the same key.
func (s *Signal[T]) Submit(ctx context.Context, node *Node, id CallID, idempotencyKey string, payload T) error {
	request, err := s.newKeyedRequest(id, idempotencyKey, payload)
	if err != nil {
		return err
	}
	return s.sendSignal(request, func() error { return node.runtime.Forwarder.SendSignal(ctx, request) })
}

func (s *Signal[T]) newRequest(id CallID, payload T) (*protocol.SignalRequest, error) {
	encoded, err := encodePayload(s.codec, "signal", payload)
	return &protocol.SignalRequest{
		Signal: wire.Signal{Name: s.name, Payload: encoded}, Call: id, TrailerBytes: countTrailerBytes(s.codec, encoded),
	}, cmp.Or(s.err, err)
}

func (s *Signal[T]) newKeyedRequest(id CallID, idempotencyKey string, payload T) (*protocol.SignalRequest, error) {
	request, err := s.newRequest(id, payload)
	request.IdempotencyKey = idempotencyKey
	return request, cmp.Or(err, base.ValidateKey("idempotency key", idempotencyKey))
}

// Wait receives the next signal of this kind as the step name of run. It is [Run.Select] with one case.
func (s *Signal[T]) Wait(ctx context.Context, run *Run, name string) (payload T, err error) {
	_, err = run.Select(ctx, name, s.Receive(&payload))
	return payload, err
}

// Receive returns the case of [Run.Select] that receives the next signal of this kind into target, which may be nil.
// A payload that does not fit T suspends the run.
func (s *Signal[T]) Receive(target *T) Case {
	return signalCase{name: s.name, err: s.err, decode: newCaseDecoder(s.codec, "signal "+s.name, target)}
}
