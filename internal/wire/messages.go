package wire

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// The wire format versions that this build speaks.
const (
	MinVersion = DecisionVersion
	MaxVersion = Version7
)

// DecisionVersion is the version of release b445def9.
const DecisionVersion = 5

// Version6 is the first version that release b445def9 does not speak. An instance offers it only once its database has format 8.
const Version6 = 6

// Version7 is the first version that release 6209476b does not speak. An instance offers it only once its database has format 9.
const Version7 = 7

// Frame is the unit that a connection carries: a header and any number of messages.
type Frame struct {
	Header   Header
	Messages []Message
}

// Header says on which channel, and after which commit, the messages of a frame were sent.
type Header struct {
	// ChannelTag is derived from the sender's and the receiver's incarnation. It is zero in a
	// frame that carries a Hello.
	ChannelTag uint64
	// Position is the sender's last synced commit.
	Position base.Position
}

// Message is a pointer to one of the message types of this package.
type Message interface {
	getKind() messageKind
	// codeFields takes and returns the coder by value, because a pointer passed through an
	// interface would move it to the heap.
	codeFields(c binenc.Coder) binenc.Coder
	validateFields() error
}

// Sequence numbers the calls of one channel densely, from 1.
type Sequence uint64

// Lane is a class of calls with its own credit.
type Lane uint8

// The lanes.
const (
	LaneFresh Lane = iota
	LaneBacklog
	LaneCount
)

// Shard is a shard index below base.ShardCount, or NoShard.
type Shard int

// NoShard is the Shard of a call without a routing key.
const NoShard Shard = -1

// Credit is a number of calls and the sum of their request sizes.
type Credit struct {
	Calls int
	Bytes int
}

// Add returns c plus other.
func (c Credit) Add(other Credit) Credit { return Credit{c.Calls + other.Calls, c.Bytes + other.Bytes} }

// Sub returns c minus other.
func (c Credit) Sub(other Credit) Credit { return Credit{c.Calls - other.Calls, c.Bytes - other.Bytes} }

// Covers reports whether c is at least other in both calls and bytes.
func (c Credit) Covers(other Credit) bool { return c.Calls >= other.Calls && c.Bytes >= other.Bytes }

// Hello is the handshake. Each side repeats it until it has seen the other's Ready.
type Hello struct {
	// MinVersion and MaxVersion are encoded first, in every version of the format.
	MinVersion, MaxVersion uint64

	From, To     string
	Incarnation  base.Incarnation
	Predecessors []base.Incarnation
	// SeenIncarnation and SeenPosition are the latest that the sender knows of the receiver.
	SeenIncarnation base.Incarnation
	SeenPosition    base.Position
	// SeenDrain is what the sender has stored of the drain of SeenIncarnation.
	SeenDrain DrainState
	// Retired lists the incarnations of the receiver that the sender no longer accepts.
	Retired []base.Incarnation
	// Ready says that the sender is active and has checked the receiver's Hello.
	Ready bool
	// Claim asks the receiver to store the position of a sender that is not ready yet.
	Claim bool
	// Established says that the sender has seen the receiver's Ready and needs no reply.
	Established bool
	// Draining says that the sender takes no new calls.
	Draining bool
	// StandingCredit is the window of the fresh lane of each method that has no Lease.
	StandingCredit Credit
	// Clock is the sender's monotonic time, or 0. It is set once the sender has had a Hello.
	Clock time.Duration
	// IsDrained, which needs Clock, says that the sender has finished a drain and has never had a call with the receiver.
	IsDrained bool
	// HasReplicas, which needs Clock and Version6, says that other replicas have each commit of the sender.
	HasReplicas bool
}

// Call asks the callee to run a method.
type Call struct {
	Sequence Sequence
	CallID   base.CallID
	Method   base.MethodName
	Shard    Shard
	Lane     Lane
	Deadline base.WallTime
	Metadata map[string]string
	Request  []byte
	// Terms is nil if all of its fields are zero.
	Terms *CallTerms
}

// Cancel asks the callee to stop a call. It can arrive before the Call, or instead of it.
type Cancel struct {
	Sequence Sequence
	CallID   base.CallID
	Method   base.MethodName
	Number   uint64
	// IsDeadline lets the run keep the cause, which the caller can lose with its disk.
	IsDeadline bool
	// IsResumable says that a re-drive of the parent may repeat the call, so the callee keeps its steps.
	IsResumable bool
}

// Probe asks for the Status of a call again.
type Probe struct {
	Sequence Sequence
}

// Refusal answers a message about a call that has no run.
type Refusal struct {
	Sequence Sequence
	// Code is CodeUnknownCall if the call was never received, or CodeExpired if its run was
	// acknowledged and released for GC.
	Code base.Code
	// CallerEpoch is as in Status.
	CallerEpoch base.Epoch
}

// Status reports the state of a run. With a final State it is the call's result.
type Status struct {
	Sequence Sequence
	CallID   base.CallID
	RunID    base.RecordID
	// Counter increases with each change of the run.
	Counter uint64
	State   base.State
	Attempt int
	// CancelNumber is the cancel request that the callee has committed, or 0. It stopped the call
	// if State is cancelled.
	CancelNumber uint64
	// Rejected says that the call never started here and may be bound again.
	Rejected bool
	// HasNoEffect says that no step of the failed or cancelled run has left an effect.
	HasNoEffect bool
	// RecordsStarts says that HasNoEffect also covers a step that has not returned. It needs Version7.
	RecordsStarts bool
	// FirstLostSignal is the number of the first signal that the failed or cancelled run leaves to no re-drive.
	FirstLostSignal uint64
	// CallerEpoch is the receiver's latest epoch that the sender has committed. It is 0 before Version6.
	CallerEpoch base.Epoch
	// AckNow asks for an Ack without the usual delay.
	AckNow bool
	// Progress is the handler's text.
	Progress string
	Error    *base.Error
	Response []byte
}

// AckFinal is the Ack.Counter that acknowledges a result.
const AckFinal = 0

// Ack says that the caller has committed the Status with Counter.
type Ack struct {
	Sequence Sequence
	Counter  uint64
}

// LeaseRequest asks for a larger window in the fresh lane of Method.
type LeaseRequest struct {
	Method base.MethodName
	// Calls is the window that the caller could use, or 0 in version 2.
	Calls int
}

// Lease answers a LeaseRequest. Credit replaces the standing credit for a limited time.
type Lease struct {
	Method base.MethodName
	Credit Credit
}

// Demand ends the turns up to number Turn of the backlog lane of Method on this connection, and asks for
// further turns unless Calls is 0. The caller repeats it while calls wait.
type Demand struct {
	Method base.MethodName
	Turn   uint64
	// Calls counts the waiting calls, including those that later turns will admit.
	Calls int
	// RequestBytes is the size of a request that the next turn has to admit.
	RequestBytes int
	// HasSpareCredit says that the caller is slower than its turns arrive.
	HasSpareCredit bool
}

// Grant starts turn number Turn, in which the caller may spend Credit once.
type Grant struct {
	Method base.MethodName
	Turn   uint64
	Credit Credit
}

// Report asks a witness to store the position in the frame's header.
type Report struct{}

// ReportAck answers a Report with the latest commit of the reporter that the witness knows.
type ReportAck struct {
	Commit base.RecordID
}

// Drain asks the peer to bind no more calls on this connection.
type Drain struct {
	// IsRemoval says that the sender is drained for its removal, and waits for a DrainAck.
	IsRemoval bool
	// Schedules has the cursors of a removal, for a peer of the same service.
	Schedules []ScheduleCursor
}

// DrainAck answers a Drain once the sender has no call or run open with the draining instance.
type DrainAck struct{}
