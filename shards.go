package callkernel

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// ShardCount is the number of shards of every service.
const ShardCount = base.ShardCount

// GetShard returns the shard of a routing key, from 0 to [ShardCount]-1. The result never changes, so a service can
// store it with its rows. The SQL of a [Tx] has the same function as callkernel_shard(key).
func GetShard(key string) int { return directory.GetShard(key) }
