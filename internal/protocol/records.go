package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// The types in this file are the durable state. A copy by assignment is a snapshot: whatever a
// record refers to (slices, maps, pointers) is replaced, never modified.

// Meta is the durable state of the instance itself.
type Meta struct {
	Instance    string
	Incarnation base.Incarnation
	// Predecessors are the earlier incarnations of the instance, which this one replaces.
	Predecessors []base.Incarnation
	// FileIdentity identifies the file in which the database was last trusted.
	FileIdentity string
	// Confirmed says that a witness knew of no other incarnation.
	Confirmed bool
	// Fence explains how the database was proven to have lost commits, or is empty.
	Fence    string
	Draining bool
	// Running is set from Start until a clean shutdown.
	Running bool
	// UncleanExits counts the consecutive processes that died soon after Start.
	UncleanExits int
	// InQuietPeriod says that no function that is suspected of killing the process is running.
	InQuietPeriod bool
	// FunctionStoppedAt is when such a function was last stopped, or 0 after a crash in a quiet period.
	FunctionStoppedAt base.WallTime
}

// ChannelID numbers the channel records of one database from 1.
type ChannelID uint32

// ChannelRecord holds both directions of the channel to one incarnation of a peer. It is never
// deleted.
type ChannelRecord struct {
	ID          ChannelID
	Peer        string
	Incarnation base.Incarnation
	// Position is the peer's latest commit that this instance has seen.
	Position base.Position
	// LastSequence belongs to the last call that was bound to the peer.
	LastSequence wire.Sequence
	// Received holds the sequence number of every call that was ever received from the peer.
	Received SequenceSet
	// Retired says that either incarnation was replaced, or that the peer's was declared lost.
	Retired bool
	// Predecessor is the earlier incarnation of this instance to which the channel belongs, or 0.
	Predecessor base.Incarnation
	// UpdatedAt is the local commit that last stored the record.
	UpdatedAt base.RecordID
}

// Binding identifies a call at its callee, also after the run is gone.
type Binding struct {
	ChannelTag uint64
	Sequence   wire.Sequence
}

// Phase says where a call is in the outbox. The numbers are stored, so they never change.
type Phase uint8

// The phases. A call is unbound in the first three.
const (
	// PhaseDelayed waits for NotBefore.
	PhaseDelayed Phase = 1
	// PhaseOrdered waits for an earlier call with the same ordering key.
	PhaseOrdered Phase = 2
	// PhaseBacklog waits for a reachable instance or for credit.
	PhaseBacklog Phase = 3
	// PhaseBound belongs to one channel, whose callee decides the outcome.
	PhaseBound Phase = 4
	// PhaseFinished has a final state.
	PhaseFinished Phase = 5
)

// Execution is the retry state of a run's handler, or of a record's pending hooks.
type Execution struct {
	Failures  int
	LastError *base.Error
	// WakeAt ends a backoff or a Sleep. Delay is its length, which bounds the wait if the wall
	// clock steps back across a restart.
	WakeAt base.WallTime
	Delay  time.Duration

	// Crashes, Strikes and Marked find functions that kill the process; see crashes.go.
	Crashes int
	Strikes int
	Marked  bool
	// Suspended stops a hook that kills the process, until a clean restart or RetryHooks.
	Suspended bool
}

// CallOptions holds the immutable parameters that most calls lack.
type CallOptions struct {
	// Instance is the only instance that may run the call, or empty.
	Instance    string
	OrderingKey string
	Metadata    map[string]string
	Deadline    base.WallTime
	// Parent is the local run that made this child call, or 0.
	Parent   base.RecordID
	Detached bool
}

// CallRecord is the caller's record of a call. A timer is a delayed call that finishes locally.
type CallRecord struct {
	ID         base.CallID
	Method     base.MethodName
	Shard      wire.Shard
	Request    Payload
	CreatedAt  base.WallTime
	FinishedAt base.WallTime
	// Options is nil if all of them are zero; see GetOptions.
	Options *CallOptions

	State    base.State
	Phase    Phase
	Revision uint64

	NotBefore base.WallTime
	// TimerKey and BacklogKey are the call's keys in TimerIndex and BacklogIndex, or 0.
	TimerKey   int64
	BacklogKey int64
	// FirstRejectedAt is when a callee first lacked the handler or the shard.
	FirstRejectedAt base.WallTime

	Channel  ChannelID
	Sequence wire.Sequence
	// RunID, RunCounter, Attempt and Progress come from the callee's latest status. RunCounter is 0
	// until the callee has acknowledged the call.
	RunID      base.RecordID
	RunCounter uint64
	Attempt    int
	Progress   string

	// CancelCount is the number of the latest cancel request.
	CancelCount uint64
	// CancelRanges holds the tokens of the requests, by ascending number.
	CancelRanges []CancelRange
	// CancelCode is CodeCancelled or CodeDeadlineExceeded if the first request found the call open.
	CancelCode base.Code
	// StoppedBy is the number of the request that stopped the call, or 0.
	StoppedBy uint64

	Response Payload
	// Error explains a failed, cancelled or in-doubt call, or is the latest error of an open one.
	Error *base.Error

	// ParentState is the final state of the parent run, StateInDoubt if that was abandoned, or 0.
	ParentState       base.State
	ResultPending     bool
	CompensatePending bool
	Hook              Execution
	// Inherited says that the hooks may already have run, in commits that were lost.
	Inherited bool
	// RecoveredBinding comes from the late result of an inherited call. It overrides Channel and
	// Sequence, since the lost commits may have bound the call.
	RecoveredBinding Binding
}

// GetOptions returns the call's options.
func (c *CallRecord) GetOptions() CallOptions {
	if c.Options == nil {
		return CallOptions{}
	}
	return *c.Options
}

// IsCancelRequested reports whether a cancel was requested while the call was open.
func (c *CallRecord) IsCancelRequested() bool { return c.CancelCode != "" }

// HasPendingHook reports whether a hook of the call has yet to commit.
func (c *CallRecord) HasPendingHook() bool { return c.ResultPending || c.CompensatePending }

// IsResident reports whether the call must be in memory. Other open calls are found by an Index.
func (c *CallRecord) IsResident() bool { return c.Phase == PhaseBound || c.HasPendingHook() }

// IsClosed reports whether only lookups still need the record, so that retention has begun.
func (c *CallRecord) IsClosed() bool {
	return c.State.IsFinal() && !c.HasPendingHook() && (c.GetOptions().Parent == 0 || c.ParentState != 0)
}

// RunRecord is the callee's record of a call. It is resident until it is closed and the caller has
// acknowledged its result.
type RunRecord struct {
	ID       base.RecordID
	Channel  ChannelID
	Sequence wire.Sequence
	CallID   base.CallID
	Method   base.MethodName
	// Request and Metadata are dropped when the run is closed; the caller retains them.
	Request    Payload
	Metadata   map[string]string
	Deadline   base.WallTime
	CreatedAt  base.WallTime
	FinishedAt base.WallTime

	State base.State
	// Counter increases with each change that the caller is told about.
	Counter  uint64
	Attempt  int
	Progress string
	// ProgressStepCount is the number of steps that preceded the report of Progress.
	ProgressStepCount int
	// CancelNumber is the cancel request that arrived while the run was open, or 0.
	CancelNumber   uint64
	CancelDisabled bool
	// Rejected marks a failed run that started no long handler, and whose call may be bound again. It is not
	// the final state of the call.
	Rejected bool
	Response Payload
	// Error explains a failed or cancelled run, or is the latest error of an open one.
	Error *base.Error

	HasSteps     bool
	AbortPending bool
	// Inherited says that the abort hook may already have run, in commits that were lost.
	Inherited bool
	// Abandoned marks a failed run that such commits may have finished. It is not the final state of
	// the call.
	Abandoned bool
	// Execution belongs to the handler while the run is open, and then to the abort hook.
	Execution Execution
}

// IsClosed reports whether nothing is left to execute for the run.
func (r *RunRecord) IsClosed() bool { return r.State.IsFinal() && !r.AbortPending }
