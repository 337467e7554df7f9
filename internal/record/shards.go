package record

import "github.com/gulmarfreight/callkernel/internal/directory"

// ShardState has the shards of a database.
type ShardState struct {
	// IsTracked is false in a database of format 3 or earlier, which stores no shards.
	IsTracked bool
	// Held is Owned, plus the shards of an unfinished claim of release b445def9.
	Held  directory.ShardSet
	Owned directory.ShardSet
}

// ShardAssignment is how release b445def9 ordered the directories of a shard move. It is stored unchanged.
type ShardAssignment struct {
	Shards     directory.ShardSet
	Nodes      []string
	Superseded []uint64
}

// GetOwnedShards returns the shards that the database stores. One without any takes those of snapshot, unless it is draining:
// a drain of release b445def9 gave its shards away.
func (m *Meta) GetOwnedShards(snapshot *directory.Snapshot) directory.ShardSet {
	stored := m.Shards.Owned
	if stored == (directory.ShardSet{1}) { // In a service without shards, b445def9 marked the owner of the schedules with shard 0.
		if self, _ := snapshot.GetInstance(m.Instance); !snapshot.HasListedShards(self.Service) {
			stored = directory.ShardSet{}
		}
	}
	if stored.IsEmpty() && !m.Draining {
		return snapshot.GetShards(m.Instance)
	}
	return stored
}
