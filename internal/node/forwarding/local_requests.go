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
func (t *requestTable) executeLocally(ctx context.Context, message *request) *response {
	f := t.forwarder
	if message.kind == kindRead { // It is not part of a transaction.
		return f.executeRequest(ctx, message)
	}
	pending := &pendingRequest{route: route{message.instance, f.options.Node}, signal: f.scheduler.NewSignal()}
	f.mutex.Lock()
	t.addPending(pending)
	f.mutex.Unlock()
	defer t.endRequest(pending)

	executionCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	executed := *message // The task can outlast this attempt.
	f.scheduler.Go(func() {
		answer := f.executeRequest(executionCtx, &executed)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		pending.answer = answer
		pending.signal.Notify()
	})
	if answer, err := t.waitForLocalAnswer(ctx, pending); err == nil {
		return answer
	}
	outcomeCtx, cancelOutcome := base.WithTimeout(context.Background(), f.scheduler, localOutcomeTimeout)
	defer cancelOutcome()
	if answer, err := t.waitForLocalAnswer(outcomeCtx, pending); err == nil {
		return answer
	}
	return newFailure(base.Errorf(base.CodeCommitUnknown, "the writer of instance %s has not finished the request: %w", message.instance, ctx.Err()))
}

// waitForLocalAnswer returns the answer of pending, errRerouted as an answer once another node runs its instance, or the error of ctx.
func (t *requestTable) waitForLocalAnswer(ctx context.Context, pending *pendingRequest) (*response, error) {
	for {
		t.forwarder.mutex.Lock()
		answer, current := pending.answer, t.forwarder.host.GetLeader(pending.instance)
		t.forwarder.mutex.Unlock()
		switch {
		case answer != nil:
			return answer, nil
		case current.IsReady && current.Node != pending.target:
			return newFailure(errRerouted), nil
		}
		if err := pending.signal.Wait(ctx); err != nil {
			return nil, err
		}
	}
}
