package callkernel

import (
	"cmp"
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/jsoncodec"
	"github.com/gulmarfreight/callkernel/internal/node"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/protocol/workflow"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// Callback is the typed declaration of an answer that a long handler gets from an outside system, such as a provider's webhook.
// The handler creates a token and gives it away. Whoever has the token can complete one wait of that run, once, at any node of
// the handler's service. A payload has at most 64 KiB.
//
// A token has 160 random bits, and stays the same through replays and failovers. A re-drive keeps the token and its payload, and
// opens a wait that had timed out again. If it repeats the work between Create and the wait, as after [Method.OnAbort], it gets a
// new token. If only a part of that work was undone, it is refused.
type Callback[T any] struct {
	name  string
	codec Codec
	// err is the error of an invalid declaration, returned on use.
	err error
}

// NewCallback declares a kind of callback. The name is stored, so it must stay the same across releases. Of options, only
// [WithCodec] applies.
func NewCallback[T any](name string, options ...MethodOption) *Callback[T] {
	return &Callback[T]{name: name, codec: defaultMethodOptions.extend(options).codec, err: base.ValidateName("callback", name)}
}

// Name returns the name that was given to [NewCallback].
func (c *Callback[T]) Name() string { return c.name }

// Create commits a new token as the step name of run. Every later attempt gets the same. The callback can be completed from then on,
// also before the handler waits for it. Until the service has database format 8, the step is retried.
func (c *Callback[T]) Create(ctx context.Context, run *Run, name string) (*PendingCallback[T], error) {
	if c.err != nil {
		return nil, Permanent(c.err)
	}
	token, storedName, err := run.unwrap().CreateCallback(ctx, name, c.name)
	if err != nil {
		return nil, err
	}
	return &PendingCallback[T]{declaration: c, run: run, token: token, stepName: storedName}, nil
}

// CompleteAt commits payload for the wait that token belongs to, wherever its run is. It waits through a failover until ctx ends.
// After an error of ctx, or [ErrCommitUnknown], repeat it.
//
// isRepeated says that the callback already had this payload, from an earlier request or from this one before a failover. It returns
// [ErrIdempotencyConflict] if the callback has another payload, [ErrCallbackClosed] if its wait or its run has ended without one,
// [ErrUnknownCallback] for any other token, and [ErrInDoubt] if a recovery has abandoned the run. Once the run has ended,
// its token is known for Config.IdempotencyKeyRetention.
func (c *Callback[T]) CompleteAt(ctx context.Context, node *Node, token string, payload T) (isRepeated bool, _ error) {
	return c.complete(ctx, node.runtime, token, payload)
}

// Complete is [Callback.CompleteAt] at the node of k, outside a transaction. The token can belong to any instance of its service.
func (c *Callback[T]) Complete(ctx context.Context, k *Kernel, token string, payload T) (isRepeated bool, _ error) {
	return c.complete(ctx, k.engine.Node, token, payload)
}

func (c *Callback[T]) complete(ctx context.Context, runtime *node.Node, token string, payload T) (isRepeated bool, _ error) {
	encoded, err := encodePayload(c.codec, "callback payload", payload)
	if err := cmp.Or(c.err, err); err != nil {
		return false, err
	}
	request := &protocol.CallbackRequest{Name: c.name, Token: token, Payload: encoded, TrailerBytes: countTrailerBytes(c.codec, encoded)}
	if _, isJSON := c.codec.(JSONCodec); isJSON {
		if fingerprint := computeFingerprint(c.codec, payload, encoded); fingerprint != 0 {
			request.Fingerprints = append([]uint64{fingerprint}, jsoncodec.ListFormerFingerprints(payload)...)
		}
	}
	return runtime.Forwarder.CompleteCallback(ctx, request)
}

// PendingCallback is the result of [Callback.Create]. It is valid in the attempt that got it.
type PendingCallback[T any] struct {
	declaration     *Callback[T]
	run             *Run
	token, stepName string
}

// Token returns the secret that completes the callback. It has the name of the run's instance and 33 more characters, and needs no
// escaping in a URL.
func (p *PendingCallback[T]) Token() string { return p.token }

// Wait receives the payload as the step name. It is [Run.Select] with one case, so it has no timeout.
func (p *PendingCallback[T]) Wait(ctx context.Context, name string) (payload T, err error) {
	_, err = p.run.Select(ctx, name, p.Receive(&payload))
	return payload, err
}

// Receive returns the case of [Run.Select] that receives the payload into target, which may be nil. A completed callback wins against
// every other kind of case. If another case wins, the callback is closed in the same commit, so its sender gets [ErrCallbackClosed].
// A payload that does not fit T suspends the run.
func (p *PendingCallback[T]) Receive(target *T) Case { return p.newCase(target, false) }

// ReceiveOrKeep is [PendingCallback.Receive], except that the callback stays open for a later wait if another case wins.
// With either method, a wait that its context ends leaves the callback open.
func (p *PendingCallback[T]) ReceiveOrKeep(target *T) Case { return p.newCase(target, true) }

func (p *PendingCallback[T]) newCase(target *T, keepsOpen bool) Case {
	if p == nil {
		return signalCase{err: base.Errorf(CodeInvalidArgument, "a callback among the cases of Select is nil")}
	}
	return signalCase{
		name: record.FormatCallbackSignal(p.stepName), callback: &workflow.CallbackCase{StepName: p.stepName, KeepsOpen: keepsOpen},
		decode: newCaseDecoder(p.declaration.codec, "callback "+p.declaration.name, target),
	}
}
