package adminapi

import (
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

// addShardProblem reports the shards that the instance has yet to release according to the operator's directory. The instance
// cannot do that while a node with an earlier directory runs it.
func (t Target) addShardProblem(summary *Summary) {
	if t.Directory == nil || summary.OwnedShards == "" {
		return
	}
	if _, isSharded := t.Directory.GetOwner(t.Service, 0); !isSharded { // The owner of the schedules still has shard 0.
		return
	}
	owned, _ := directory.ParseShards(summary.OwnedShards) // The kernel has formatted it.
	if unreleased := owned.Subtract(t.Directory.GetShards(t.Name)); !unreleased.IsEmpty() {
		summary.Problems = append(slices.Clip(summary.Problems), fmt.Sprintf(
			"it still owns shards %s, which this directory gives away; copy no rows until a node with this directory runs it", &unreleased))
	}
}
