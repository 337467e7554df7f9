package replication

import (
	"io"
	"log/slog"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
)

// Options configures a Node.
type Options struct {
	// Name identifies the node within Service. A log or a peer of another Service is refused.
	Name, Service string
	// Environment supplies the Scheduler, the FileSystem and a seed from Random.
	Environment base.Environment
	Logger      *slog.Logger
	// Network connects the nodes of Service. It resolves the names itself, and the Node closes it.
	Network base.Network
	// CanBlockInHandler lets an idle node sync its log inside NetworkHandler.HandleFrame, which saves a
	// switch of goroutines. It must be false if Network does not call its handler from a task of Scheduler.
	CanBlockInHandler bool
	// LogDirectory receives the files of the log. Open creates it.
	LogDirectory string
	Storage      Storage
	// Notify is called when the result of AcquireWriter or Writer.Err, or the leader or Successor of a
	// group, may have changed. It must not block or call the Node.
	Notify func()
	Limits base.ReplicationLimits
	// IsArchived stores the time of each change in the log, and keeps its entries until a Cursor has released them.
	IsArchived bool
}

// Version is a state of a database: the index of the latest entry that it reflects, and its checksum.
type Version = database.Position

// Change is the effect of one commit, as absolute values of bytes, with the index of its last entry.
type Change = database.Entry

// Storage holds a node's copies of databases. An error with base.CodeCorrupt, also from a Database, makes the Node
// replace the copy with a snapshot. After base.CodeDiskFull and database.ErrReplicaBusy it repeats the call, and after
// any other error it opens the copy again.
type Storage interface {
	// Open opens a copy at durable or a later version. With the zero Version it accepts any database, or creates one.
	Open(instance string, durable Version) (Database, error)
	CreateSnapshot(instance string) (SnapshotWriter, error)
	// Remove deletes a copy that is closed.
	Remove(instance string) error
}

// Database is one node's copy of an instance. While a Writer is held, its holder writes the database, and the Node
// does not call Apply, FinishRecovery or Close.
type Database interface {
	// GetPosition does not block.
	GetPosition() Version
	// Apply writes the committed changes that follow GetPosition. One without Changes only advances the index. A slice of a
	// committed change comes alone, and after an error its change starts again with the first slice.
	Apply(changes []Change) error
	// FinishRecovery is called once everything has been applied that was committed when the copy was opened. Until
	// then, it may be a mixture of versions. It is repeated after database.ErrVerificationPending.
	FinishRecovery() error
	// Sync returns the version up to which the copy is durable.
	Sync() (Version, error)
	// IsInUse reports whether the holder of a Writer may be waiting for the disk. It does not block.
	IsInUse() bool
	// GetPendingGrowth returns by how many bytes the commit of a Writer's holder extends the database. It does not block.
	GetPendingGrowth() int64
	// GetFileIndex returns the index that Sync would reach now. It does not block.
	GetFileIndex() uint64
	// RequestCheckpoint lets Sync and OpenSnapshot advance to GetPosition soon, while a Writer is held.
	RequestCheckpoint()
	// OpenSnapshot returns content in which each byte is of the returned version or a later one.
	OpenSnapshot() (Version, *io.SectionReader, error)
	// VerifyNext compares about byteCount further bytes with their checksums. After the last ones it starts again.
	VerifyNext(byteCount int) (isDone bool, err error)
	Close() error
}

// currentMarker is a Database that other processes can back up.
type currentMarker interface {
	// MarkCurrent tells backups that the copy has every commit that was known at the previous call. It reports false if it must be repeated.
	MarkCurrent() bool
	// HasWaitingBackup reports whether a backup may be waiting for MarkCurrent.
	HasWaitingBackup() bool
}

// pagedDatabase is a Database whose snapshot can be read in pieces of less than Limits.ChunkBytes.
type pagedDatabase interface {
	GetPageBytes() int
}

// SnapshotWriter builds a copy beside the present one.
type SnapshotWriter interface {
	io.Writer
	// Apply replays changes over the bytes that were written so far.
	Apply(changes []Change) error
	Sync() error
	// Install durably replaces the present copy, which must be closed.
	Install(version Version, size int64) (Database, error)
	Abort() error
}

// Placement says where the replicas of a group belong. Only that of the group's leader takes effect.
type Placement struct {
	// Nodes are the candidates, in order of preference. The group keeps a replica on the first ReplicaCount of
	// them that respond, and the first of those that can run the instance leads.
	Nodes        []string
	ReplicaCount int
	// SortSpares, unless nil, orders the nodes after the first ReplicaCount as substitutes beside chosen. It must not block or call the Node.
	SortSpares func(spares, chosen []string)
	// RemovedNodes are those of Nodes that are about to stop for good, although no node can take their copies. They keep
	// those, but stop voting if the others are a majority of ReplicaCount.
	RemovedNodes []string
	// DepartingNodes are those of Nodes that stop and may not return, although no node can take their copies. They keep their
	// votes for Limits.DemotionTimeout, while their hosts run.
	DepartingNodes []string
	// CrashedNodes are those of Nodes that have stopped alone and without notice. While the host of such a node refuses
	// connections, Limits.CrashReplacementTimeout applies to it.
	CrashedNodes []string
	// SingleCopyNodes are those of Nodes that are running without replication. They answer no query, and have no replica.
	SingleCopyNodes []string
	// PossibleVoters are the nodes to which the group of a sole voter may have grown. Without a restart proof, that replica waits until
	// RequiredAnswerCount of them have answered.
	PossibleVoters      []string
	RequiredAnswerCount int
	// ForkWitness is another node whose Status has HasMetFork, or "". It stops this replica too.
	ForkWitness string
	// HasBrokenLink says that this node cannot reach a peer that others reach. Calls wait for its transfer, whose backoff then does not grow.
	HasBrokenLink bool
	// PreferredNode is the node that should lead once all nodes run, or "". Nodes can begin with this one meanwhile.
	PreferredNode string
	// IsOverloaded says that this node runs several instances, and is behind. Its congestion then delays no transfer.
	IsOverloaded bool
}
