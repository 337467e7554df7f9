package forwarding

import (
	"context"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// localOutcomeTimeout is how long a request at this node may still run once its context has ended. A context that ends
// during an ordinary commit thus gets the true outcome, not CodeCommitUnknown.
const localOutcomeTimeout = time.Second

// executeLocally is forward for an instance that runs on this node. The writer can block on its disk at any point of the
// request's transaction, so another task waits for it, and this one returns once ctx has ended or another node runs the instance.
func (t *requestTable) executeLocally(ctx context.Context, message request) response {
	f := t.forwarder
	if message.kind == kindRead { // It is not part of a transaction.
		return f.executeRequest(ctx, message)
	}
	pending := &pendingRequest{target: f.options.Node, signal: f.scheduler.NewSignal()}
	f.mutex.Lock()
	t.lastID++
	id := t.lastID
	t.pending[id] = pending
	f.mutex.Unlock()
	defer t.endRequest(id, pending)

	executionCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	f.scheduler.Go(func() {
		answer := f.executeRequest(executionCtx, message)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		pending.answer = &answer
		pending.signal.Notify()
	})
	if answer, err := t.waitForLocalAnswer(ctx, pending, message.instance); err == nil {
		return answer
	}
	outcomeCtx, cancelOutcome := base.WithTimeout(context.Background(), f.scheduler, localOutcomeTimeout)
	defer cancelOutcome()
	if answer, err := t.waitForLocalAnswer(outcomeCtx, pending, message.instance); err == nil {
		return answer
	}
	return response{err: base.Errorf(base.CodeCommitUnknown, "the writer of instance %s has not finished the request: %w", message.instance, ctx.Err())}
}

// waitForLocalAnswer returns the answer of pending, errRerouted as an answer once another node runs instance, or the error of ctx.
func (t *requestTable) waitForLocalAnswer(ctx context.Context, pending *pendingRequest, instance string) (response, error) {
	for {
		t.forwarder.mutex.Lock()
		answer, current := pending.answer, t.forwarder.host.GetLeader(instance)
		t.forwarder.mutex.Unlock()
		switch {
		case answer != nil:
			return *answer, nil
		case current.IsReady && current.Node != pending.target:
			return response{err: errRerouted}, nil
		}
		if err := pending.signal.Wait(ctx); err != nil {
			return response{}, err
		}
	}
}
