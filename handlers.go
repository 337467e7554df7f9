package callkernel

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// CommitFunc is the transaction function that commits the effect and the response of a long
// handler. It runs only if the call has not been cancelled and the attempt is still current.
type CommitFunc[Resp any] func(ctx context.Context, tx *Tx) (Resp, error)

// HandleTx registers a short handler. Deduplication, the handler's effect and the result are one
// transaction, so handler is a transaction function. An error discards its work and is retried
// under the method's [RetryPolicy], unless it is [Permanent]. A call whose request does not fit Req is
// offered again, like one without a handler, for up to Config.RejectionTimeout unless it is a child.
//
// options extend those of [NewMethod]. Like every registration, HandleTx panics after
// [Kernel.Start], and Start reports any other misuse.
func (m *Method[Req, Resp]) HandleTx(
	k *Kernel, handler func(ctx context.Context, tx *Tx, request Req) (Resp, error), options ...HandlerOption,
) {
	m.register(k, options, handler == nil, engine.ShortHandler(func(ctx context.Context, tx *engine.Tx, payload []byte) ([]byte, error) {
		request, err := m.decodeRequest(payload)
		if err != nil {
			return nil, err
		}
		return m.encodeResponse(handler(ctx, (*Tx)(tx), request))
	}))
}

// Handle registers a long handler. It runs on its own goroutine, outside any transaction, and
// returns the function that commits its effect; nil commits the zero response. Its context ends
// when the call is cancelled, the attempt times out or the kernel stops.
//
// After a crash or an error that is not [Permanent], the handler runs again from its start, so its outside work happens at
// least once. [Run] has the means to make that safe. A run whose request does not fit Req is suspended.
func (m *Method[Req, Resp]) Handle(
	k *Kernel, handler func(ctx context.Context, run *Run, request Req) (CommitFunc[Resp], error), options ...HandlerOption,
) {
	k.engine.GetBuild()
	m.register(k, options, handler == nil, engine.LongHandler(func(ctx context.Context, run *engine.Run, payload []byte) (engine.CommitFunc, error) {
		request, err := m.decodeRequest(payload)
		if err != nil {
			return nil, protocol.NewRequestError(err)
		}
		commit, err := handler(ctx, (*Run)(run), request)
		return func(ctx context.Context, tx *engine.Tx) ([]byte, error) {
			if commit == nil {
				return m.encodeResponse(*new(Resp), nil)
			}
			return m.encodeResponse(commit(ctx, (*Tx)(tx)))
		}, err
	}))
}

// OnResult registers, at the caller, a transaction function that commits exactly once for each
// call of the method, together with its final state. If it returns an error, the state is final
// all the same, and the hook is reported and retried until it commits. It also commits just after
// the state while the kernel searches for the cause of repeated crashes, or if a call that was never
// delivered ends after a failover and its hook reads a call that is still unconfirmed. Register it
// unconditionally: a node that runs the same executable without the hook can finish a call without it.
// It fails for a call that package callkernelpg has made, which thus waits for a release that relays the method.
func (m *Method[Req, Resp]) OnResult(k *Kernel, hook func(ctx context.Context, tx *Tx, result Result[Req, Resp]) error) {
	k.responseCheckers.Store(m.String(), m)
	m.register(k, nil, hook == nil, engine.RefuseRelayedCalls(m.adaptHook(hook)))
}

// OnCompensate registers, at the caller, a transaction function that commits exactly once for each
// child call of the method that is done although its parent was cancelled or failed, whichever
// happened first. It typically calls the method that undoes the child, with [WithSameInstanceAs].
// It is retried like the hook of [Method.OnResult]. A re-drive calls the child again, unless the hook returns [ErrEffectKept].
//
// The calls that it makes are compensations, and so are the calls that their handlers and hooks make. No
// retry limit, crash or Config.RejectionTimeout ends one. Only a cancel, a deadline, [ErrPermissionDenied] or
// an error that its handler marks as [Permanent] does, and the caller logs such a failure as an error.
func (m *Method[Req, Resp]) OnCompensate(k *Kernel, hook func(ctx context.Context, tx *Tx, child Result[Req, Resp]) error) {
	k.responseCheckers.Store(m.String(), m)
	m.register(k, nil, hook == nil, engine.CompensateHook(m.adaptHook(hook)))
}

// OnAbort registers, at the callee, a hook that undoes the outside work of a long handler. It runs
// for each started run that ends cancelled or failed, once its attempts have returned. It waits for those of a deposed
// leader for only a minute, so void [Run.IdempotencyKey] in the outside system.
// Like a long handler it works outside any transaction, at least once, and
// returns a transaction function, or nil, that commits exactly once. Errors are retried without
// limit. The calls that it makes are compensations, like those of [Method.OnCompensate]. A re-drive
// runs each [Do] again, unless the hook returns [ErrEffectKept].
func (m *Method[Req, Resp]) OnAbort(k *Kernel, hook func(ctx context.Context, run *AbortedRun, request Req) (TxFunc, error)) {
	m.register(k, nil, hook == nil, engine.AbortHook(func(ctx context.Context, run *engine.Run, payload []byte) (engine.CommitFunc, error) {
		request, err := m.decodeRequest(payload)
		var commit TxFunc
		if err == nil {
			commit, err = hook(ctx, (*AbortedRun)(run), request)
		}
		return func(ctx context.Context, tx *engine.Tx) ([]byte, error) {
			if commit == nil {
				return nil, nil
			}
			return nil, commit(ctx, (*Tx)(tx))
		}, err
	}))
}

func (m *Method[Req, Resp]) register(k *Kernel, options []HandlerOption, isNil bool, function engine.Function) {
	policy := m.options.policy
	for _, option := range options {
		option(&policy)
	}
	err := m.err
	if isNil {
		err = base.Errorf(CodeInvalidArgument, "a handler or hook of %s is nil", m.name)
	}
	k.engine.Register(m.name, policy, function, err)
}

func (m *Method[Req, Resp]) adaptHook(hook func(context.Context, *Tx, Result[Req, Resp]) error) engine.CallHook {
	return func(ctx context.Context, tx *engine.Tx, call *engine.Call) error {
		result, err := m.decodeResult(call)
		if err != nil {
			return err
		}
		return hook(ctx, (*Tx)(tx), result)
	}
}

func (m *Method[Req, Resp]) decodeRequest(payload []byte) (Req, error) {
	return decodePayload[Req](m.options.codec, "request", payload)
}

func (m *Method[Req, Resp]) encodeResponse(response Resp, handlerErr error) ([]byte, error) {
	if handlerErr != nil {
		return nil, handlerErr
	}
	payload, err := encodePayload(m.options.codec, "response", response)
	return payload, Permanent(err)
}
