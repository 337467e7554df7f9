package record

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// The entries of CalleeIndex and ShardIndex are functions of the records. The former say what keeps a callee from being
// removed. Only records of release b445def9 have the latter, which are deleted when those records close.

// GetCalleeKey returns the key in CalleeIndex of the done children of method that callee has run. With the zero
// method, it is that of the unsent calls and pending hooks that may need callee. The hash is part of the storage format.
func GetCalleeKey(callee string, method base.MethodName) int64 {
	return int64(xxhash.Sum64String(callee+"\x00"+method.Service+"\x00"+method.Name) & math.MaxInt64)
}

// GetCalleeEntry returns the entry of the call in CalleeIndex, or zero.
func (c *CallRecord) GetCalleeEntry(getPeerName func(ChannelID) string) Entry {
	var callee string
	var method base.MethodName
	switch {
	case c.HasPendingHook():
		callee = getPeerName(c.Channel)
	case c.Options == nil: // The call is neither a child nor restricted to one instance.
	case !c.State.IsFinal() && c.Phase != PhaseBound:
		callee = c.Options.Instance
	case c.State == base.StateDone && c.Options.Parent != 0 && c.ParentState == 0:
		if callee = getPeerName(c.Channel); !c.RequiresCompensateHook {
			method = c.Method
		}
	}
	if callee == "" {
		return Entry{}
	}
	return Entry{Key: GetCalleeKey(callee, method), Call: c.ID.Counter}
}

// GetShardEntry returns the entry of the run in ShardIndex, or zero.
func (r *RunRecord) GetShardEntry() Entry {
	if !r.HasShard || r.IsClosed() {
		return Entry{}
	}
	return Entry{Key: int64(r.Shard), Call: r.ID}
}

// OptionalShard is a shard of the instance's own service, if IsSet.
type OptionalShard struct {
	Shard wire.Shard
	IsSet bool
}

// GetOriginShardKey returns the key in ShardIndex of the calls whose OriginShard is shard.
func GetOriginShardKey(shard int) int64 { return int64(base.ShardCount + shard) }

// GetShardEntry returns the entry of the call in ShardIndex, or zero. A call has one while a hook of it may still run.
func (c *CallRecord) GetShardEntry() Entry {
	hasHook := c.Method.IsTimer() || c.RequiresResultHook || c.RequiresCompensateHook
	if mayRunHook := hasHook && !c.State.IsFinal() || c.HasPendingHook(); !c.OriginShard.IsSet || !mayRunHook {
		return Entry{}
	}
	return Entry{Key: GetOriginShardKey(int(c.OriginShard.Shard)), Call: c.ID.Counter}
}
