package node

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// executeSubmit executes a request of kindSubmit. After a move of its key's shard, a former owner may have the call.
func (n *Node) executeSubmit(ctx context.Context, running *engine.Engine, message *request) (response, error) {
	message.call.AllowsAnyInstance = true // Submit has checked the routing key.
	var askedOwners []record.FormerOwner
	for {
		var result struct {
			id           base.CallID
			isAccepted   bool
			formerOwners []record.FormerOwner
			holder       string
		}
		err := running.Update(ctx, func(_ context.Context, tx *engine.Tx) (err error) {
			if result.isAccepted, result.formerOwners = tx.CheckSubmission(&message.call, askedOwners); result.isAccepted {
				result.id, err = tx.CallWithoutInterceptor(&message.call)
			} else {
				result.holder = tx.FindOtherShardHolder(directory.GetShard(message.call.IdempotencyKey))
			}
			return err
		})
		var answer response
		switch {
		case err != nil:
			return answer, err
		case result.isAccepted:
			answer.call.ID = result.id
			return answer, nil
		case len(result.formerOwners) == 0:
			return response{lacksKey: true, instance: result.holder}, base.Errorf(base.CodeMoved,
				`instance %s does not own shard %d of the idempotency key; see "callkernel status"`,
				message.instance, directory.GetShard(message.call.IdempotencyKey))
		}
		if answer, err = n.askFormerOwners(ctx, message, result.formerOwners); !answer.lacksKey {
			return answer, err
		}
		askedOwners = result.formerOwners
	}
}

// askFormerOwners returns the answer of the one of owners that has the idempotency key of message, or a response with lacksKey.
func (n *Node) askFormerOwners(ctx context.Context, message *request, owners []record.FormerOwner) (response, error) {
	for _, owner := range owners {
		answer, err := n.sendRequest(ctx, request{kind: kindSubmit, instance: owner.Instance, call: message.call, isForFormerOwner: true})
		switch {
		case answer.lacksKey:
		case err == nil || base.GetCode(err) == base.CodeIdempotencyConflict:
			return answer, err
		default:
			return response{}, base.Errorf(base.CodeMoved, "instance %s, which owned the shard of the idempotency key before, has not answered: %s",
				owner.Instance, err.Error())
		}
	}
	return response{lacksKey: true}, nil
}

// updateKeyOwner addresses a request of kindSubmit to the instance to which the directory now assigns its idempotency key. If that one has
// just named holder as the instance that has yet to release the shard, the next attempt goes there.
func (n *Node) updateKeyOwner(message *request, holder string) {
	if message.kind != kindSubmit || message.isForFormerOwner {
		return
	}
	owner, hasOwner := n.options.GetDirectory().GetOwner(n.options.Self.Service, directory.GetShard(message.call.IdempotencyKey))
	if owner == message.instance && (*n.leaders.Load())[holder].isReady {
		message.instance = holder
	} else if hasOwner {
		message.instance = owner
	}
}
