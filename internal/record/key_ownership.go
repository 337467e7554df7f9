package record

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// KeyOwnership locates the idempotency keys of shards that release b445def9 has moved. A key stays in the database of
// its call. FormerOwners is never changed in place. It needs Format7.
type KeyOwnership struct {
	// Released has every shard that the instance has ever given up.
	Released directory.ShardSet
	// ReleasedAfter is the highest record id at the latest release, or the maximum in the only instance of a service.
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
