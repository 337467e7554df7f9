package node

import (
	"context"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// otherOwnerText starts the answer with which a node of wire version 4 or earlier refuses a key.
const otherOwnerText = "its directory gives the key to"

// isShardRefusal reports whether an answer with CodeMoved concerns only the key of one query, so that the instance is still at that node.
func isShardRefusal(err error) bool {
	cause := strings.TrimPrefix(err.Error(), string(base.CodeMoved)+": ")
	return strings.HasPrefix(cause, otherOwnerText) || strings.HasPrefix(cause, string(base.CodeWrongShard))
}

// shardRefusalError names the instance that has yet to release the shard of a query, if that is known.
type shardRefusalError struct {
	error

	holder string
}

func (e shardRefusalError) Unwrap() error { return e.error }

// forwardQuery asks message.instance, and then any holder of the shard that it names. The release can be waiting for this query.
func (n *Node) forwardQuery(ctx context.Context, message request) response {
	answer := n.queries.forward(ctx, message, message.instance)
	if holder, _ := n.options.GetDirectory().GetInstance(answer.instance); holder.Service == message.call.Method.Service {
		message.instance = answer.instance
		if second := n.queries.forward(ctx, message, message.instance); base.GetCode(second.err) != base.CodeMoved {
			return second
		}
	}
	return answer
}

func (k *Kernel) isListedOwner(shard int) bool {
	owner, _ := k.Node.options.GetDirectory().GetOwner(k.Self.Service, shard)
	return owner == k.Self.Name
}

// checkShardIsOwned returns CodeWrongShard unless the instance owns shard in the snapshot of tx. The directory of the node
// does not show that: another instance may have taken the shard over, or this one may have yet to release it.
func (k *Kernel) checkShardIsOwned(tx *engine.Tx, shard int) error {
	isOwned := k.isListedOwner(shard)
	if k.Node.getService().Instances == 0 { // Otherwise no shard ever has another owner.
		meta, _, err := store.NewReader(tx.SQL()).ReadMeta()
		if err != nil {
			return err
		}
		if meta.Shards.IsTracked {
			isOwned = meta.Shards.Owned.Contains(shard)
		}
	}
	if !isOwned {
		return base.Errorf(base.CodeWrongShard, `instance %s does not own shard %d; see "callkernel status"`, k.Self.Name, shard)
	}
	return nil
}

// refuseShard adds the holder of shard to cause, and starts the claim of a listed shard.
func (k *Kernel) refuseShard(ctx context.Context, shard int, cause error) error {
	var holder string
	isListed := k.isListedOwner(shard)
	if err := k.Apply(ctx, func(machine *protocol.Machine) error {
		if holder = machine.FindOtherShardHolder(shard); isListed {
			return machine.RequestShards()
		}
		return nil
	}); err != nil {
		return err
	}
	return shardRefusalError{cause, holder}
}
