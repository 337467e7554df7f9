package forwarding

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// requestRetryDelay is the pause before a request goes to a node that has just refused it or could not be reached.
const requestRetryDelay = 50 * time.Millisecond

// keyOwnerTimeout bounds each wait of a kindSubmit for a former owner of its key, which can be removed or retired meanwhile.
const keyOwnerTimeout = time.Second

// errRerouted ends one attempt of a request, which is then sent to the instance's current node.
var errRerouted = base.Errorf(base.CodeMoved, "the request did not reach the node that runs the instance")

// conclusiveCodes prove that no attempt of a request has committed or will. An instance derives them from the request and from
// confirmed state, after it has looked for the request's idempotency key.
var conclusiveCodes = []base.Code{
	base.CodeIdempotencyConflict, base.CodeCallFinished, base.CodeTooManySignals, base.CodeUnknownCall, base.CodeUnknownService,
	base.CodeInvalidArgument, base.CodePayloadTooLarge, base.CodeUnknownCallback, base.CodeCallbackClosed,
}

// storageFaultCodes hide the outcome of an earlier attempt only until the fault is repaired or the instance moves.
var storageFaultCodes = []base.Code{base.CodeDiskFull, base.CodeStorageFailed, base.CodeCorrupt}

// sendRequest executes message wherever its instance runs, and repeats that across failovers until ctx ends. It returns CodeMoved only
// with isForFormerOwner. Otherwise, once an attempt may have committed, its error is that of ctx, or has CodeCommitUnknown or one of
// conclusiveCodes.
func (f *Forwarder) sendRequest(ctx context.Context, message *request) (*response, error) {
	startTime, mayHaveCommitted := f.scheduler.Now(), false
	for {
		target, err := f.waitForTarget(ctx, message)
		if err != nil {
			return new(response), convertRequestError(ctx, err, mayHaveCommitted)
		}
		if !target.IsReady && message.kind != kindSubmit {
			return new(response), newRemovalError(message.instance)
		}
		if !target.IsReady {
			if err := f.waitForKeyOwner(ctx, message, target); err != nil {
				return new(response), err
			}
			continue
		}
		var answer *response
		if message.kind == kindSubmit {
			answer = f.sendSubmission(ctx, message, target.Node, startTime)
		} else {
			answer = f.executeInWindow(ctx, message, target.Node)
		}
		if answer.lacksKey && message.isForFormerOwner {
			return answer, nil
		}
		answer.instance = cmp.Or(answer.instance, message.instance)
		code := base.GetCode(answer.err)
		isRepeatable := code == base.CodeMoved || code == base.CodeCommitUnknown
		mayHaveCommitted = mayHaveCommitted || message.kind != kindRead && (isRepeatable && !answer.lacksKey || answer.wasResent)
		isRepeatable = isRepeatable || mayHaveCommitted && slices.Contains(storageFaultCodes, code)
		if !isRepeatable || ctx.Err() != nil {
			return answer, convertRequestError(ctx, answer.err, mayHaveCommitted)
		}
		f.waitForOtherLeader(ctx, message.instance, target, requestRetryDelay)
		message.isRepeated = true
	}
}

// convertRequestError keeps only the text of an err whose code would claim that nothing was committed.
func convertRequestError(ctx context.Context, err error, mayHaveCommitted bool) error {
	switch code := base.GetCode(err); {
	case err == nil || code == base.CodeCommitUnknown || slices.Contains(conclusiveCodes, code):
		return err
	case code != base.CodeMoved && !mayHaveCommitted, code == "" && errors.Is(err, ctx.Err()):
		return err
	case ctx.Err() != nil:
		return fmt.Errorf("%w; the latest attempt ended with %q", ctx.Err(), err.Error())
	}
	return base.Errorf(base.CodeCommitUnknown, "an earlier attempt of the request may have committed, and the latest ended with %q", err.Error())
}

// waitForTarget returns the node that runs the instance of message. For a kindSubmit whose instance runs nowhere, and for an
// instance that was removed, it returns a target that is not ready.
func (f *Forwarder) waitForTarget(ctx context.Context, message *request) (Leader, error) {
	f.followInstance(message.instance)
	return f.waitForRoute(ctx, message.instance, func(target Leader) bool {
		return !f.isClosed && (target.IsReady || message.kind == kindSubmit || f.isInstanceRemoved(message.instance))
	})
}

// waitForKeyOwner waits up to keyOwnerTimeout for a leader other than previous. It fails for a former owner that has none.
func (f *Forwarder) waitForKeyOwner(ctx context.Context, message *request, previous Leader) error {
	hasChanged := f.waitForOtherLeader(ctx, message.instance, previous, keyOwnerTimeout)
	if ctx.Err() != nil || !hasChanged && message.isForFormerOwner {
		return cmp.Or(ctx.Err(), error(errRerouted))
	}
	return nil
}

func (f *Forwarder) isInstanceRemoved(instance string) bool {
	snapshot := f.options.GetDirectory()
	_, isListed := snapshot.GetInstance(instance)
	service, _ := snapshot.GetService(f.options.Service)
	return !isListed && service.Instances == 0
}

// newRemovalError does not deny the call, since instance may have committed the request before its removal.
func newRemovalError(instance string) error {
	return base.Errorf(base.CodeCommitUnknown, "the outcome is unknown, because the directory no longer lists instance %s", instance)
}

func (f *Forwarder) waitForOtherLeader(ctx context.Context, instance string, previous Leader, timeout time.Duration) (hasChanged bool) {
	ctx, cancel := base.WithTimeout(ctx, f.scheduler, timeout)
	defer cancel()
	_, err := f.waitForRoute(ctx, instance, func(current Leader) bool { return current != previous })
	return err == nil
}

// sendSubmission adds what target cannot know to a copy of original: when the application made the request.
func (f *Forwarder) sendSubmission(ctx context.Context, original *request, target string, startTime base.Instant) *response {
	message := *original
	if target == f.options.Node {
		message.startTime = processTime{f.options.ProcessID, startTime.Monotonic}
	} else if message.call.HasTimeout() || message.call.HasAbsoluteTime() {
		clock, err := f.getClock(ctx, message.instance, target)
		if err != nil {
			return newFailure(err)
		}
		message.startTime = clock.convertTime(startTime.Monotonic)
		if message.call.HasAbsoluteTime() {
			message.startWallTime = startTime.Wall
		}
		if !f.host.ParksWaits(target) {
			message.call.IncludeDelayInTimeout(startTime.Wall)
		}
	}
	answer := f.executeInWindow(ctx, &message, target)
	if base.GetCode(answer.err) == base.CodeMoved { // target may have restarted.
		f.forgetClock(target)
	}
	return answer
}
