package record

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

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

// Risk is a reason to refuse the resolution of a call in doubt. The numbers are stored, so they never change.
type Risk uint8

// The risks.
const (
	NoRisk Risk = 0
	// RiskOfRun says that a callee which lost nothing has received the call.
	RiskOfRun Risk = 1
	// RiskOfChildren says that an abandoned run of the call had made children.
	RiskOfChildren Risk = 2
	// RiskOfDuplicate says that lost commits may have made the same call under another id.
	RiskOfDuplicate Risk = 3
	// RiskOfUnlistedRun says that the recovery has not read the records of an instance that may have received the call.
	RiskOfUnlistedRun Risk = 4
	// RiskOfLostRun says that such an instance has lost or deleted records. It refuses nothing, but marks the call when it is sent again.
	RiskOfLostRun Risk = 5
)

// CallOptions holds the parameters that most calls lack. A change replaces the whole value, which the image of a call shares.
type CallOptions struct {
	// Instance is the only instance that may run the call, or empty.
	Instance    string
	OrderingKey string
	Metadata    map[string]string
	// Deadline is a wall time, or 0. On the DeadlineClock it is later by ClockOffset, which needs Format8.
	Deadline    base.WallTime
	ClockOffset time.Duration
	// Timeout is set if Deadline does not count from CreatedAt. Deadline is then 0 while the call waits for its start time, and with
	// TimeoutExcludesQueue also while it waits for its ordering key. ClockOffset is that of the creation meanwhile. Both need Format8.
	Timeout              time.Duration
	TimeoutExcludesQueue bool
	// Parent is the local run that made this child call, or 0.
	Parent   base.RecordID
	Detached bool
	// HasIdempotencyKey keeps the closed record for as long as the key lasts.
	HasIdempotencyKey bool
	// Fingerprint, unless 0, is a hash of the routing key and the request's value. A resubmission is compared with it once the call
	// is a summary.
	Fingerprint uint64
	// FieldHashes lets the application compare a resubmission whose type has lost fields. It needs Format7.
	FieldHashes []byte
	// IsCompensation marks a call that OnCompensate or OnAbort made, and its descendants. It has no retry limit.
	IsCompensation bool
	// Compensates is the call whose OnCompensate or OnAbort hook made this one, or zero.
	Compensates base.CallID
	// IsAwaitedByRedrive marks a compensation that OnAbort of a failed run has submitted from another instance. A re-drive of that run
	// looks it up by its id, also once it is done. It needs Format7.
	IsAwaitedByRedrive bool
	// FollowsCancel marks a call that OnResult has made for a call with a cancel request other than a deadline's,
	// or for a marked call that is not done.
	// It can be a refund, so a cancel by filter skips it. It needs Format7.
	FollowsCancel bool
	// Submitter is the call whose long handler has made this one before it returned, and so may wait for it. It is zero in a child and
	// in a re-drive, and needs Format7.
	Submitter base.CallID
	// RoutingKey, IdempotencyKey and Labels are in the search index. A re-drive has those of the failed call.
	RoutingKey, IdempotencyKey string
	Labels                     map[string]string
	// LabelHashes replaces the labels of a summary and of a purged call, so that a purge finds them. It needs Format8.
	LabelHashes []uint64
	// Redrives is the failed call that this one repeats. Origin is the call under whose id a callee keeps the steps of that
	// call, or zero if the handler is to run from its start.
	Redrives, Origin base.CallID
	// Precedence needs Format8.
	Precedence wire.Precedence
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
	// OriginShard is the shard whose rows the call's hooks may write. It needs Format7.
	OriginShard OptionalShard

	State    base.State
	Phase    Phase
	Revision uint64

	NotBefore base.WallTime
	// StartOffset is set for a NotBefore that ends a delay, or was converted from another node's wall clock. Any other follows the wall clock.
	StartOffset ClockOffset
	// FinishOffset is by how much FinishedAt of a child is later on the event clock; see DeadlineClock.UpgradeOffset. It needs Format9.
	FinishOffset time.Duration
	// TimerKey and BacklogKey are the call's keys in TimerIndex and BacklogIndex, or 0.
	TimerKey   int64
	BacklogKey int64
	// FirstRejectedAt is when a callee first lacked the handler or the shard.
	FirstRejectedAt base.WallTime

	Channel  ChannelID
	Sequence wire.Sequence
	// AllowsEarlyResult marks a bound call whose outcome a Wait may return before this record has it. It needs Format8.
	AllowsEarlyResult bool
	// RunID, RunCounter, Attempt and Progress come from the callee's latest status. RunCounter is 0
	// until the callee has acknowledged the call.
	RunID      base.RecordID
	RunCounter uint64
	Attempt    int
	Progress   string

	// SignalCount is the number of the latest signal. AckedSignalCount is how many the bound callee has committed.
	SignalCount, AckedSignalCount uint64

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
	// HasNoEffect is that of the final status. It needs Format7.
	HasNoEffect bool
	// RecordsStarts is that of the final status. FinishOrder is Step.CommitOrder for the end of a child that is not done. Both need Format9.
	RecordsStarts bool
	FinishOrder   base.RecordID

	// ParentState is the final state of the parent run, StateInDoubt if that of an abandoned one is unknown, or 0. A
	// parent with RunRecord.IsResumable counts as failed.
	ParentState       base.State
	ResultPending     bool
	CompensatePending bool
	// RequiresResultHook and RequiresCompensateHook say that a release had that hook while the call was open.
	RequiresResultHook, RequiresCompensateHook bool
	// SubmitterBuild is set only by release b445def9, for a call whose submitter did not know its hooks. A finished call that has one
	// waits in TimerIndex, for at most an hour, until its result hook is decided.
	SubmitterBuild uint64
	// IsCompensated says that a compensate hook has committed.
	IsCompensated bool
	Hook          Execution
	// Inherited says that the hooks may already have run, in commits that were lost.
	Inherited bool
	// IsEvicted says that the call is bound and waits on disk, where an Evictor finds it.
	IsEvicted bool
	// Risk is what a resolution of the call, while it is in doubt, is known to risk.
	Risk Risk
	// RecoveredBinding comes from the late result of an inherited call. It overrides Channel and
	// Sequence, since the lost commits may have bound the call. From Format7 on, a call that was resolved as done can have one too.
	RecoveredBinding Binding
	// RedrivenAs is the call that repeats this failed one, or zero.
	RedrivenAs base.CallID
	// IsSummary says that the retention of the call has ended, and only its idempotency key keeps it. It has no request, no
	// keys, and no label but ClientLabel.
	IsSummary bool
	// IsPurged says that Purge has removed the payloads.
	IsPurged bool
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

// HasDeferredHook reports whether it is not yet known if the finished call has a result hook.
func (c *CallRecord) HasDeferredHook() bool { return c.SubmitterBuild != 0 && c.State.IsFinal() }

// IsResident reports whether the call must be in memory. Other open calls are found by an Index or an Evictor.
func (c *CallRecord) IsResident() bool {
	return c.Phase == PhaseBound && !c.IsEvicted || c.HasPendingHook()
}

// IsClosed reports whether only lookups still need the record, so that retention has begun.
func (c *CallRecord) IsClosed() bool {
	return c.State.IsFinal() && !c.HasPendingHook() && !c.HasDeferredHook() && (c.GetOptions().Parent == 0 || c.ParentState != 0)
}
