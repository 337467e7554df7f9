package forwarding

import (
	"cmp"
	"context"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// CompleteCallback commits callback on the instance that its token names. A failover repeats the request, which can then find its own completion.
func (f *Forwarder) CompleteCallback(ctx context.Context, callback *protocol.CallbackRequest) (isRepeated bool, _ error) {
	if err := cmp.Or(engine.CheckOutsideTransaction(ctx), record.CheckSize("callback payload", len(callback.Payload), base.MaxSignalBytes)); err != nil {
		return false, err
	}
	name, isValid := base.ParseCallbackToken(callback.Token)
	if instance, isListed := f.options.GetDirectory().GetInstance(name); !isValid || !isListed || instance.Service != f.options.Service {
		if isValid && slices.Contains(f.host.ListUnlistedInstances(), name) {
			return false, newUnlistedError(name)
		}
		return false, base.ErrUnknownCallback
	}
	answer, err := f.sendRequest(ctx, &request{kind: kindCallback, instance: name, call: protocol.CallRequest{
		Method: base.MethodName{Name: callback.Name}, IdempotencyKey: callback.Token, Payload: callback.Payload, TrailerBytes: callback.TrailerBytes,
		Fingerprints: callback.Fingerprints,
	}})
	if base.GetCode(err) == base.CodeUnsupportedVersion { // Release b445def9 runs the instance, which therefore has issued no token.
		return false, base.ErrUnknownCallback
	}
	return err == nil && answer.cancelID.Number != 0, err
}

// executeCallback executes a request of kindCallback. The number of the answer's cancelID is 1 for a repetition.
func executeCallback(ctx context.Context, running *engine.Engine, message *request) (answer response, _ error) {
	call := &message.call
	isRepeated, err := running.CompleteCallback(ctx, &protocol.CallbackRequest{
		Name: call.Method.Name, Token: call.IdempotencyKey, Payload: call.Payload, TrailerBytes: call.TrailerBytes, Fingerprints: call.Fingerprints,
	})
	if isRepeated {
		answer.cancelID.Number = 1
	}
	return answer, err
}
