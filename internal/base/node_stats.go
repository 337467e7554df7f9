package base

import "time"

// NodeStats describes a node and the replicas that it holds. It is available while the node's instances wait.
type NodeStats struct {
	Node    string `json:"node"`
	Service string `json:"service"`
	// Syncs counts the syncs of the node's log and replicas. Those of a single copy are in StorageStats.
	Syncs uint64 `json:"syncs"`
	// Takeovers counts the times that the node has begun to run an instance.
	Takeovers uint64 `json:"takeovers"`
	// Failovers counts those of them in which the previous leader did not hand the instance over.
	Failovers uint64 `json:"failovers"`
	// LatestFailovers has at most MaxLatestFailovers of those, oldest first.
	LatestFailovers []Failover `json:"latest_failovers,omitempty"`
	// Health is zero for a node without replicas.
	Health HealthStats `json:"health,omitzero"`
	// Problem says why the node lacks instances that it should have, or is empty.
	Problem  string         `json:"problem,omitempty"`
	Replicas []ReplicaStats `json:"replicas"`
	// Membership is zero for a single copy that has never been replicated.
	Membership MembershipStats `json:"membership,omitzero"`
	// Archive is nil unless the node writes to an archive.
	Archive *NodeArchiveStats `json:"archive,omitempty"`
}

// HealthStats is the score that decides whether a node should lead.
type HealthStats struct {
	// Score estimates the time that the node adds to a commit. It is the sum of the next four fields.
	Score         time.Duration `json:"score"`
	SyncTime      time.Duration `json:"sync_time"`
	RoundTrip     time.Duration `json:"round_trip"`
	CPUQueueing   time.Duration `json:"cpu_queueing"`
	Interruptions time.Duration `json:"interruptions"`
	// ReferenceScore is the score that a majority of the other replicas reaches, or 0 while the node is idle or knows too few of them.
	ReferenceScore time.Duration `json:"reference_score"`
	// IsSlow says that Score has been much higher than that for several seconds.
	IsSlow bool `json:"is_slow"`
	// AvoidedFor is the time for which the node will at least stay the last choice for its instances.
	AvoidedFor time.Duration `json:"avoided_for"`
}

// MembershipStats is a node's copy of the record of its service.
type MembershipStats struct {
	// Deployment is the service's id in hexadecimal. It is empty until the node has joined the service.
	Deployment string `json:"deployment,omitempty"`
	// Lock is the id in the lock that the node has accepted, or is empty. The node runs instances only while that equals Deployment.
	Lock string `json:"lock,omitempty"`
	// DatabaseFormat is the format to which the service's databases rise. Release b445def9 omits it, and can return while it is 7.
	DatabaseFormat int `json:"database_format,omitempty"`
	// KeepsOldFormats says that the node has the setting KeepOldFormats.
	KeepsOldFormats bool `json:"keeps_old_formats,omitempty"`
	// Formed says that the service's instances have been created.
	Formed   bool              `json:"formed"`
	Replicas int               `json:"replicas"`
	Nodes    []MemberNodeStats `json:"nodes"`
}

// MemberNodeStats is one node of the record.
type MemberNodeStats struct {
	Node string `json:"node"`
	// State is "joining", "active", "leaving" or "dead".
	State string `json:"state"`
	// Responding says that the reporting node hears this one. Without an instance count, it only hears those that share a group.
	Responding bool `json:"responding"`
}

// MaxLatestFailovers bounds NodeStats.LatestFailovers.
const MaxLatestFailovers = 16

// Failover is a takeover from a node that did not hand the instance over.
type Failover struct {
	Instance       string    `json:"instance"`
	PreviousLeader string    `json:"previous_leader"`
	Time           time.Time `json:"time"`
}

// ReplicaStats is one node's view of an instance of which it holds a copy.
type ReplicaStats struct {
	Instance string `json:"instance"`
	// Leader is the node that leads the instance, or is empty if none is known.
	Leader string `json:"leader"`
	Term   uint64 `json:"term"`
	// Running says that the instance's kernel runs on this node.
	Running bool `json:"running"`
	// PreviousLeader is the node from which a running instance came, if that is known. IsFailover says that it did not hand it over.
	PreviousLeader string `json:"previous_leader,omitempty"`
	IsFailover     bool   `json:"is_failover,omitempty"`
	// Copies counts the voters. The leader counts only those that are current.
	Copies        int    `json:"copies"`
	DesiredCopies int    `json:"desired_copies"`
	CommitIndex   uint64 `json:"commit_index"`
	AppliedIndex  uint64 `json:"applied_index"`
	// HasData is false while the replica waits for a snapshot. Of those that have data, the best replica is the one
	// with the highest LastTerm, and then the highest LastIndex.
	HasData   bool   `json:"has_data"`
	LastTerm  uint64 `json:"last_term"`
	LastIndex uint64 `json:"last_index"`
	// HasRestoredFile says that the node has a backup from which the instance continues if no replica has data.
	HasRestoredFile bool `json:"has_restored_file,omitempty"`
	// HasUnreachableFork says that the instance is stopped because it has two histories, and that a node which has shown that does not answer.
	HasUnreachableFork bool `json:"has_unreachable_fork,omitempty"`
	// Problem says why the instance waits or this node cannot run it, or is empty.
	Problem string        `json:"problem,omitempty"`
	Members []MemberStats `json:"members,omitempty"`
	// Archive is nil unless the instance runs on this node, and that writes to an archive.
	Archive *ArchiveStats `json:"archive,omitempty"`
}

// MemberStats describes one replica, as its leader sees it.
type MemberStats struct {
	Node       string `json:"node"`
	Voter      bool   `json:"voter"`
	Responding bool   `json:"responding"`
	// LagEntries counts the commits that the replica lacks.
	LagEntries uint64 `json:"lag_entries"`
	// LagUnknown says that the replica has not answered since the leader's election. LagEntries is then 0.
	LagUnknown bool `json:"lag_unknown,omitzero"`
}
