package callkernel

import (
	"context"
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// Method is the typed declaration of a remote method. Caller and callee usually share it as a
// package-level variable. It holds no state, so several kernels can use one.
type Method[Req, Resp any] struct {
	name    base.MethodName
	options methodOptions
	// err is the error of an invalid declaration, returned on use.
	err error
}

// AnyMethod is a [*Method] with any request and response types.
type AnyMethod interface{ getName() base.MethodName }

func (m *Method[Req, Resp]) getName() base.MethodName {
	if m == nil {
		return base.MethodName{}
	}
	return m.name
}

// NewMethod declares the method name of service. Both names are stored with each call, so they
// must stay the same across releases.
func NewMethod[Req, Resp any](service, name string, options ...MethodOption) *Method[Req, Resp] {
	return &Method[Req, Resp]{
		name:    base.MethodName{Service: service, Name: name},
		options: defaultMethodOptions.extend(options),
		err:     errors.Join(base.ValidateName("service", service), base.ValidateName("method", name)),
	}
}

// String returns "SERVICE.NAME".
func (m *Method[Req, Resp]) String() string { return m.name.String() }

// Call adds a call to tx. The call is saved and sent if and only if tx commits. While no instance
// is reachable, it waits on disk.
func (m *Method[Req, Resp]) Call(ctx context.Context, tx *Tx, request Req, options ...CallOption) (CallID, error) {
	call := callRequestPool.Get()
	defer func() {
		*call = protocol.CallRequest{}
		callRequestPool.Put(call)
	}()
	if err := m.fillCall(call, request, options); err != nil {
		return CallID{}, err
	}
	return m.sendCall(call, request, func() (CallID, error) { return tx.unwrap().Call(ctx, call) })
}

var callRequestPool base.Pool[protocol.CallRequest]

func (m *Method[Req, Resp]) fillCall(call *protocol.CallRequest, request Req, options []CallOption) (err error) {
	if m.err != nil {
		return m.err
	}
	call.Method, call.AllowsAnyInstance = m.name, m.options.allowsAnyInstance
	call.Payload, err = encodePayload(m.options.codec, "request", request)
	call.TrailerBytes = countTrailerBytes(m.options.codec, call.Payload)
	for _, option := range options {
		if err == nil && option.apply != nil {
			err = option.apply(call)
		}
	}
	return err
}

// Wait returns the response of a call once it is done, also after a restart. For a call that
// failed, was cancelled or is in doubt, it returns the call's error. ctx ends the wait, not the
// call.
//
// Wait can return once the callee has committed the outcome, before this instance has. Every later read of the call shows it.
//
// In a long handler, prefer [Method.RunChild]. If you use Wait there, derive ctx from the handler's. On another goroutine
// than the handler's, the kernel otherwise cannot see that the run waits, and a drain or an ordering key can block both for ever.
func (m *Method[Req, Resp]) Wait(ctx context.Context, k *Kernel, id CallID) (Resp, error) {
	return m.waitForResponse(ctx, k.engine.WaitForOutcome, id)
}

func (m *Method[Req, Resp]) waitForResponse(ctx context.Context, wait callWaiter, id CallID) (response Resp, err error) {
	condition := record.WaitCondition{Kind: record.WaitForResult, Method: m.name}
	err = wait(ctx, id, engine.ResponsePayload, condition, func(call *engine.Call) (err error) {
		if err = m.checkOwnCall(call); err == nil {
			response, err = m.decodeResponse(call)
		}
		return err
	})
	return response, err
}

// Result is a call with its decoded payloads.
type Result[Req, Resp any] struct {
	CallID  CallID
	State   State
	Request Req
	// Instance is the callee that [Method.CallAll], [WithInstance] or [WithSameInstanceAs] has selected, or empty.
	Instance string
	// IsRequestExpired says that Request is zero, because Config.Retention has ended and only an idempotency key keeps the call,
	// or because the call was purged.
	IsRequestExpired bool
	// Response is set in StateDone.
	Response Resp
	// Err is set in StateFailed, StateCancelled and StateInDoubt.
	Err error
}

// GetResult returns a call as tx sees it, without waiting. Its State says whether it has finished.
func (m *Method[Req, Resp]) GetResult(_ context.Context, tx *Tx, id CallID) (Result[Req, Resp], error) {
	call, err := m.readCall(tx, id, engine.AllPayloads)
	if err != nil {
		return Result[Req, Resp]{}, err
	}
	return m.decodeResult(&call)
}

func (m *Method[Req, Resp]) readCall(tx *Tx, id CallID, payloads engine.Payloads) (engine.Call, error) {
	call, err := tx.unwrap().ReadCall(id, payloads)
	if err != nil {
		return call, err
	}
	return call, m.checkOwnCall(&call)
}

func (m *Method[Req, Resp]) checkOwnCall(call *engine.Call) error {
	if call.Method != m.name {
		return base.Errorf(CodeInvalidArgument, "id %s belongs to %s, not to %s", call.ID, call.Method, m.name)
	}
	return nil
}

func (m *Method[Req, Resp]) decodeResponse(call *engine.Call) (response Resp, err error) {
	if call.State != StateDone {
		return response, copyError(call.Error)
	}
	if call.IsPurged {
		return response, base.Errorf(CodeExpired, "call %s is done, but its response was purged", call.ID)
	}
	return decodePayload[Resp](m.options.codec, "response", call.Response.Data)
}

func (m *Method[Req, Resp]) decodeResult(call *engine.Call) (result Result[Req, Resp], err error) {
	result.CallID, result.State, result.IsRequestExpired = call.ID, call.State, call.IsSummary || call.IsPurged
	result.Instance = call.GetOptions().Instance
	if !result.IsRequestExpired {
		if result.Request, err = decodePayload[Req](m.options.codec, "request", call.Request.Data); err != nil {
			return result, err
		}
	}
	if call.State == StateDone {
		result.Response, err = m.decodeResponse(call)
	} else if hasOutcome(call.State) {
		result.Err = copyError(call.Error)
	}
	return result, err
}
