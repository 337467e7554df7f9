package callkernel

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// GetStats returns the instance's current statistics. While the instance waits for a majority of its replicas, they
// have [ModeWaiting], and otherwise only Instance, Service, Path and Node.
func (k *Kernel) GetStats(ctx context.Context) (Stats, error) { return k.engine.GetStats(ctx) }

// GetRunActivities returns what the handlers of the given calls to this instance do now. It omits those that run no
// step and wait for no signal, and runs that wait on disk.
func (k *Kernel) GetRunActivities(ctx context.Context, ids ...CallID) (map[CallID]RunActivity, error) {
	var activities map[CallID]RunActivity
	if err := k.engine.WaitUntil(ctx, func(machine *protocol.Machine) error {
		activities = machine.GetRunActivities(ids)
		return nil
	}); err != nil {
		return nil, err
	}
	return activities, nil
}

// RunActivity is what the handler of an open run does now. Its fields are:
//
//	Step          string    // the name of the running step of Do, or ""
//	StepStartedAt time.Time
//	Signals       []string  // the names of the signals for which it waits
//	IsPaused      bool      // a pause keeps it from starting or resuming
//	RateLimit     *RateLimitStats // the limit for whose permit it is queued, or nil
type RunActivity = base.RunActivity

// ModeWaiting is the mode in [Stats] of an instance that waits for a majority of its replicas.
const ModeWaiting = base.ModeWaiting

// Stats describes a running instance. Totals count from [Open]. Its fields are:
//
//	Instance       string
//	Service        string
//	Path           string
//	Incarnation    string            // the random id of the database
//	Position       string            // the latest commit, as "EPOCH@COMMIT"
//	Mode           Mode
//	Started        bool
//	Draining       bool
//	OpenedAt       time.Time
//	OwnedShards    string            // the shards whose calls the instance runs, as in "0-511,700"
//	ShardHandoff   string            // why those differ from the shards that the directory assigns, or ""
//	FormerOwners   []string          // the instances that still have idempotency keys of those shards
//	CollectedBytes int64             // the size of the finished records that GC has deleted
//	NextTimerAt    time.Time         // when the next timer or delayed call is due, or zero
//	PendingTimers  int               // timers, and unsent calls that have a start time or a deadline ahead
//	PendingHooks   int               // finished calls and fired timers whose hook has yet to commit
//	HeldRuns       int               // runs that HoldRuns keeps from starting or resuming, apart from those that wait on disk
//	Pauses         []Pause
//	RateLimits     []RateLimitStats
//	Events         map[string]uint64 // the total of each protocol event, such as "duplicate_refused"
//	Storage        StorageStats
//	Methods        []MethodStats
//	Peers          []PeerStats
//	Schedules      []ScheduleStats   // the schedules that the instance declares, by name
//	Node           NodeStats
type Stats = base.Stats

// ScheduleStats describes one declared schedule. Its fields are:
//
//	Name       string
//	Cron       string
//	TimeZone   string
//	Method     string
//	Owner      string    // the instance that fires the ticks according to this instance's directory
//	IsFiring   bool      // this instance fires them now; the remaining fields are set only then
//	LastTickAt time.Time // the latest tick that this instance has fired, or zero
//	LastCall   CallID    // the call of that tick
//	NextTickAt time.Time
type ScheduleStats = base.ScheduleStats

// NodeStats describes a node and the replicas that it holds. Its fields are:
//
//	Node      string
//	Service   string
//	Syncs     uint64 // of the node's log and replicas
//	Takeovers uint64 // how often a node from OpenNode has begun to run an instance
//	Failovers uint64 // those in which the previous leader did not hand the instance over
//	Problem   string // why the service's instances do not exist yet, or why the node avoids running them, or ""
//	Health    HealthStats
//	Replicas  []ReplicaStats
//
//	LatestFailovers []Failover // at most 16, oldest first
//	Membership      MembershipStats
type NodeStats = base.NodeStats

// HealthStats is the score by which a slow node loses its instances. Its fields are:
//
//	Score          time.Duration // the time that the node adds to a commit, as the sum of the next four
//	SyncTime       time.Duration
//	RoundTrip      time.Duration // to the nearest replica
//	CPUQueueing    time.Duration
//	Interruptions  time.Duration // from repeated pauses and failovers
//	ReferenceScore time.Duration // what a majority of the other replicas reaches; 0 while idle
//	IsSlow         bool          // Score has been much higher than that for seconds
//	AvoidedFor     time.Duration // for how long the node will at least be the last choice for its instances
type HealthStats = base.HealthStats

// MembershipStats is a node's copy of the record of its service. Its fields are:
//
//	Deployment string // the service's id, or "" until all nodes have agreed on one
//	Formed     bool   // the service's instances have been created
//	Replicas   int    // the stored replica count
//	Nodes      []struct{ Node, State string; Responding bool } // State is "joining", "active", "leaving" or "dead"
type MembershipStats = base.MembershipStats

// Failover is a takeover from a node that did not hand the instance over. Its fields are:
//
//	Instance       string
//	PreviousLeader string
//	Time           time.Time
type Failover = base.Failover

// ReplicaStats is one node's view of an instance of which it holds a copy. Its fields are:
//
//	Instance      string
//	Leader        string // the node that leads the instance, or "" if none is known
//	Term          uint64
//	Running       bool   // the instance's kernel runs on this node
//	PreviousLeader string // the node from which a running instance came, or ""
//	IsFailover    bool   // that node did not hand it over
//	Copies        int    // the voters; the leader counts only those that are current
//	DesiredCopies int
//	HasData       bool   // false while the replica waits for a snapshot
//	LastTerm      uint64 // of the replicas with data, the best has the highest LastTerm,
//	LastIndex     uint64 // and then the highest LastIndex
//	CommitIndex   uint64
//	AppliedIndex  uint64
//	Problem       string // why the instance waits or lacks copies, or why this node cannot run it, or ""
//	Members       []MemberStats
type ReplicaStats = base.ReplicaStats

// MemberStats describes one replica of an instance. Only the leader knows Responding and LagEntries. Its fields are:
//
//	Node       string
//	Voter      bool
//	Responding bool
//	LagEntries uint64 // the commits that the replica lacks
//	LagUnknown bool   // the replica has not answered since the leader's election, and LagEntries is 0
type MemberStats = base.MemberStats

// StorageStats describes an instance's database. Its fields are:
//
//	DatabaseBytes      int64
//	FreeBytes          int64  // the part of DatabaseBytes that is free for reuse
//	WALBytes           int64
//	Syncs              uint64
//	Checkpoints        uint64
//	BlockedCheckpoints uint64 // attempts that a reader kept from completing
type StorageStats = base.StorageStats

// MethodStats describes one method or timer, as caller (calls) and as callee (runs). Its fields are:
//
//	Method         string    // "SERVICE.NAME" or "timer:NAME"
//	CallsStarted   uint64
//	CallsFinished  FinalCounts
//	BacklogCalls   int       // wait on disk for a reachable instance or for credit
//	BoundCalls     int       // are assigned to an instance and have no result yet
//	InDoubtCalls   int
//	CallDuration   Histogram // from a call's creation to its final state
//	RunsFinished   FinalCounts
//	OpenRuns       int
//	IsPaused       bool      // a pause keeps this instance from starting the handler
//	RateLimit      string    // the name of the handler's rate limit, or ""
//	ActiveAttempts int       // hold a concurrency slot
//	FailingHooks   int       // have failed at least once and have not committed
//
//	RetryingRuns         int // open runs whose handler has failed three or more times in a row
//	SuspendedRuns        int // open runs that keep failing without a retry limit or do not fit the deployed code, and children past RejectionTimeout
//	SuspendedHooks       int // failing hooks whose payload does not fit the deployed code
//	FailingCompensations int // open calls of compensations whose latest attempt has failed
type MethodStats = base.MethodStats

// PeerStats describes the link to another instance. Its fields are:
//
//	Instance        string
//	Incarnation     string
//	Connected       bool
//	Witness         bool   // this instance reports its position to the peer
//	Draining        bool
//	Retired         bool
//	IsSuccessor     bool   // Incarnation is not retired, and has replaced one that is
//	LastError       string // why the last connection or dial failed; "" while connected
//	RoundTrip       time.Duration
//	BoundCalls      int
//	BacklogCalls    int    // can go to no other instance
//	OpenRuns        int    // includes finished runs whose result the peer has not acknowledged
//	CreditCalls     int    // summed over the methods called on this connection
//	CreditCallsUsed int
//
// Its IsUnreachable method reports whether calls or runs wait for a peer that has no connection.
type PeerStats = base.PeerStats

// FinalCounts holds a total per final state, in the uint64 fields Done, Failed and Cancelled.
type FinalCounts = base.FinalCounts

// Histogram counts durations in buckets whose bounds double. Its fields are:
//
//	Counts     [25]uint64
//	SumSeconds float64
//
// Its method UpperBound(index) returns the exclusive bound of Counts[index]. The last bucket has none.
type Histogram = base.Histogram
