package record

import (
	"math"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// OpenRelease is the KeyOwnership.ReleasedAfter of the only instance of a service, which still stores keys of every shard.
const OpenRelease base.RecordID = math.MaxInt64

// KeyOwnership locates the idempotency keys of shards that have moved between listed instances. A key stays in the database of
// its call. FormerOwners is never changed in place. It needs DecisionFormat.
type KeyOwnership struct {
	// Released has every shard that the instance has ever given up.
	Released directory.ShardSet
	// ReleasedAfter is the highest record id at the latest release.
	ReleasedAfter base.RecordID
	FormerOwners  []FormerOwner
}

// FormerOwner is an instance that may still have idempotency keys of Shards, which this one has claimed.
type FormerOwner struct {
	Instance string
	Shards   directory.ShardSet
	// Nonce identifies the latest of those claims.
	Nonce uint64
}

// IsZero reports whether no shard has moved to or from the instance.
func (o *KeyOwnership) IsZero() bool { return o.Released.IsEmpty() && len(o.FormerOwners) == 0 }
