package forwarding

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// submission is the result of the transaction of a kindSubmit. Unless it is accepted, formerOwners may have its key.
type submission struct {
	id           base.CallID
	isAccepted   bool
	formerOwners []record.FormerOwner
	// encodedCalls belongs to a call to protocol.AllInstances.
	encodedCalls []byte
}

func submitCall(tx *engine.Tx, call *protocol.CallRequest, askedOwners []record.FormerOwner) (result submission, err error) {
	if result.isAccepted, result.formerOwners = tx.CheckSubmission(call, askedOwners); result.isAccepted {
		result.id, err = tx.CallWithoutInterceptor(call)
	}
	return result, err
}

// executeSubmit executes a request of kindSubmit. If release b445def9 has moved its key's shard, a former owner may have the call.
func (f *Forwarder) executeSubmit(ctx context.Context, running *engine.Engine, message *request) (response, error) {
	message.call.AllowsAnyInstance = true // Submit has checked the routing key.
	undeclaredErr := f.checkHookIsDeclared(message.call.Method)
	var askedOwners []record.FormerOwner
	for {
		var result submission
		err := running.UpdateForRequest(ctx, engine.GetMethodSource(message.call.Method), func(_ context.Context, tx *engine.Tx) (err error) {
			if message.call.Instance == protocol.AllInstances {
				result, err = submitToAllInstances(tx, &message.call, askedOwners)
			} else {
				result, err = submitCall(tx, &message.call, askedOwners)
			}
			if err == nil && tx.HasNewCalls() { // A repeated request gets its first call, since the refusal would deny that.
				return undeclaredErr
			}
			return err
		})
		var answer response
		switch {
		case err != nil:
			return answer, err
		case result.isAccepted:
			answer.call.ID, answer.call.Response.Data = result.id, result.encodedCalls
			return answer, nil
		case len(result.formerOwners) == 0:
			return response{lacksKey: true}, base.Errorf(base.CodeMoved,
				`instance %s is drained, or does not own shard %d of the idempotency key; see "callkernel status"`,
				message.instance, directory.GetShard(message.call.IdempotencyKey))
		}
		if answer, err = f.askFormerOwners(ctx, message, result.formerOwners); !answer.lacksKey {
			return answer, err
		}
		askedOwners = result.formerOwners
	}
}

// askFormerOwners returns the answer of the one of owners that has the idempotency key of message, or a response with lacksKey.
func (f *Forwarder) askFormerOwners(ctx context.Context, message *request, owners []record.FormerOwner) (response, error) {
	for _, owner := range owners {
		answer, err := f.sendRequest(ctx, &request{kind: kindSubmit, instance: owner.Instance, call: message.call, isForFormerOwner: true})
		switch {
		case answer.lacksKey:
		case err == nil || base.GetCode(err) == base.CodeIdempotencyConflict:
			return *answer, err
		default:
			return response{}, base.Errorf(base.CodeMoved, "instance %s, which owned the shard of the idempotency key before, has not answered: %s",
				owner.Instance, err.Error())
		}
	}
	return response{lacksKey: true}, nil
}

// NoteUndeclaredHook records that a Setup of this node has registered a result hook for method that Options.ResultHooks omits.
func (f *Forwarder) NoteUndeclaredHook(method base.MethodName) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.undeclaredHooks[method] = true
}

// checkHookIsDeclared returns an error after NoteUndeclaredHook for method.
func (f *Forwarder) checkHookIsDeclared(method base.MethodName) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.undeclaredHooks[method] {
		return nil
	}
	return base.Errorf(base.CodeInvalidArgument, "%s has an OnResult hook on node %s, so Submit needs that method in NodeConfig.ResultHooks; "+
		"a deploy could otherwise lose the hook of a node that has not run Setup", method, f.options.Node)
}
