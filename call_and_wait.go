package callkernel

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// CallAndWait commits a call without other work, and returns its response: it is [Method.Call] in [Kernel.Update], and then
// [Method.Wait]. ctx ends the wait, not the call. Pass [WithTimeout] to bound the call, and [WithIdempotencyKey] to make a
// repeated CallAndWait wait for the first call instead of making another. If the kernel stops or its instance moves during the
// wait, the call continues, and the error is [ErrCommitUnknown].
func (m *Method[Req, Resp]) CallAndWait(ctx context.Context, k *Kernel, request Req, options ...CallOption) (response Resp, err error) {
	var id CallID
	if err := k.Update(ctx, func(ctx context.Context, tx *Tx) (err error) {
		id, err = m.Call(ctx, tx, request, options...)
		return err
	}); err != nil {
		return response, err
	}
	return m.waitForResponse(ctx, convertWaitErrors(k.engine.WaitForOutcome), id)
}

// SubmitAndWait is [Method.Submit] and then [Method.WaitAt]. ctx ends the wait, not the call, so repeat it with the same
// idempotencyKey, at any node, to get the outcome. Do the same after [ErrCommitUnknown].
func (m *Method[Req, Resp]) SubmitAndWait(
	ctx context.Context, node *Node, idempotencyKey string, request Req, options ...CallOption,
) (response Resp, err error) {
	submitted, err := m.submitCall(ctx, node, idempotencyKey, request, options, true)
	switch {
	case err != nil:
		return response, err
	case !submitted.State.IsFinal():
		return m.waitForResponse(ctx, convertWaitErrors(node.runtime.Forwarder.WaitInAttempt), submitted.ID)
	}
	if err := m.checkOwnCall(&submitted); err != nil {
		return response, err
	}
	return m.decodeResponse(&submitted)
}

// convertWaitErrors adapts wait to a method that has committed the call. From such a method, a code like CodeMoved or CodeStopped
// would mean that nothing was committed.
func convertWaitErrors(wait callWaiter) callWaiter {
	return func(ctx context.Context, id CallID, payloads engine.Payloads, condition record.WaitCondition, read func(*engine.Call) error) error {
		hasOutcome := false
		err := wait(ctx, id, payloads, condition, func(call *engine.Call) error {
			hasOutcome = true
			return read(call)
		})
		if code := base.GetCode(err); hasOutcome || code == "" || code == CodeExpired {
			return err
		}
		return base.Errorf(CodeCommitUnknown, "call %s was committed, but the wait for its outcome ended with %q", id, err.Error())
	}
}
