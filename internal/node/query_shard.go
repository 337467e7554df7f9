package node

import (
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// otherOwnerText starts the same answer in every release, so it must not change.
const otherOwnerText = "its directory gives the key to"

// isShardRefusal reports whether an answer with CodeMoved concerns only the key of one query, so that the instance is still at that node.
func isShardRefusal(err error) bool {
	cause := strings.TrimPrefix(err.Error(), string(base.CodeMoved)+": ")
	return strings.HasPrefix(cause, otherOwnerText) || strings.HasPrefix(cause, string(base.CodeWrongShard))
}

// checkShardIsOwned returns CodeWrongShard unless the instance owns shard in the snapshot of tx. The directory of the node
// does not show that: another instance may have taken the shard over.
func (k *Kernel) checkShardIsOwned(tx *engine.Tx, shard int) error {
	if k.Node.getService().Instances > 0 { // No shard ever has another owner.
		return nil
	}
	meta, _, err := store.NewReader(tx.SQL()).ReadMeta()
	if err == nil && meta.Shards.IsTracked && !meta.Shards.Owned.Contains(shard) {
		return base.Errorf(base.CodeWrongShard, `instance %s does not own shard %d; see "callkernel status"`, k.Self.Name, shard)
	}
	return err
}
