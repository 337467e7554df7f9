package forwarding

import (
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// isShardRefusal reports whether an answer with CodeMoved concerns only the key of one query, so that the instance is still at that node.
func isShardRefusal(err error) bool {
	cause := strings.TrimPrefix(err.Error(), string(base.CodeMoved)+": ")
	return strings.HasPrefix(cause, string(base.CodeWrongShard))
}

// checkShardIsOwned returns CodeWrongShard unless instance owns shard in the snapshot of tx.
func (f *Forwarder) checkShardIsOwned(tx *engine.Tx, instance string, shard int) error {
	snapshot := f.options.GetDirectory()
	owned := snapshot.GetShards(instance)
	if service, _ := snapshot.GetService(f.options.Service); service.Instances == 0 || snapshot.IsSeparated(f.options.Service) {
		// Only listed instances could move shards.
		meta, _, err := store.NewReader(tx.SQL()).ReadMeta()
		if err != nil {
			return err
		}
		owned = meta.GetOwnedShards(snapshot)
	}
	if !owned.Contains(shard) {
		return base.Errorf(base.CodeWrongShard, `instance %s does not own shard %d; see "callkernel status"`, instance, shard)
	}
	return nil
}
