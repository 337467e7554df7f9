package callkernel

import "context"

// CallAndWait commits a call without other work, and returns its response: it is [Method.Call] in [Kernel.Update], and then
// [Method.Wait]. ctx ends the wait, not the call. Pass [WithTimeout] to bound the call, and [WithIdempotencyKey] to make a
// repeated CallAndWait wait for the first call instead of making another.
func (m *Method[Req, Resp]) CallAndWait(ctx context.Context, k *Kernel, request Req, options ...CallOption) (response Resp, err error) {
	var id CallID
	if err := k.Update(ctx, func(ctx context.Context, tx *Tx) (err error) {
		id, err = m.Call(ctx, tx, request, options...)
		return err
	}); err != nil {
		return response, err
	}
	return m.Wait(ctx, k, id)
}

// SubmitAndWait is [Method.Submit] and then [Method.WaitAt]. ctx ends the wait, not the call, so repeat it with the same
// idempotencyKey, at any node, to get the outcome.
func (m *Method[Req, Resp]) SubmitAndWait(
	ctx context.Context, node *Node, idempotencyKey string, request Req, options ...CallOption,
) (response Resp, err error) {
	submitted, err := m.submitCall(ctx, node, idempotencyKey, request, options, true)
	switch {
	case err != nil:
		return response, err
	case !submitted.State.IsFinal():
		return m.WaitAt(ctx, node, submitted.ID)
	}
	if err := m.checkOwnCall(&submitted); err != nil {
		return response, err
	}
	return m.decodeResponse(&submitted)
}
