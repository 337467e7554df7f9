package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// The messages in this file travel on the current channel between two instances, and are about
// their retired channels.

const (
	kindLastRecordPage   messageKind = 63
	kindTaggedRecordPage messageKind = 91
	kindDigestRecordPage messageKind = 113
)

// LateResult is the Status of a run of a retired channel. The receiver matches it by its CallID.
//
// As a message of its own it has a final State, or StateRunning for a run that a recovery has abandoned after it had made
// children. In a RecordPage, which lists no abandoned run, State is always that of the run.
type LateResult struct {
	// ChannelTag is that of the frames that carried the call.
	ChannelTag uint64
	Method     base.MethodName
	Status     Status
}

// LateAck says that the caller has committed the LateResult of a run.
type LateAck struct {
	RunID base.RecordID
}

// RecordQuery asks for the RecordPage that starts after a record id of the receiver.
type RecordQuery struct {
	After base.RecordID
}

// RecordPage lists what the sender retains of its retired channels to the receiver.
type RecordPage struct {
	// After repeats the query. Next is the After of the next page, or 0 on the last page.
	After, Next base.RecordID
	Runs        []LateResult
	Calls       []RetainedCall
	// Summary is set on the last page.
	Summary *RecordSummary
	// Tags is nil unless an element of Runs or Calls has some.
	Tags []TaggedCall
	// ResponseDigests is nil, or has ComputeResponseDigest for each element of Calls, or 0 for one without a response. It needs Version7.
	ResponseDigests []uint64
}

// GetResponseDigest returns the digest of Calls[index], or 0 if it is not known.
func (m *RecordPage) GetResponseDigest(index int) uint64 {
	if m.ResponseDigests == nil {
		return 0
	}
	return m.ResponseDigests[index]
}

// ComputeResponseDigest never returns 0.
func ComputeResponseDigest(response []byte) uint64 {
	sum := sha256.Sum256(response)
	return max(binary.LittleEndian.Uint64(sum[:]), 1)
}

// RecordSummary lets the receiver count the calls that no RecordPage has listed.
type RecordSummary struct {
	// GC has deleted no record that was closed after the sender's commit CollectedThrough. CollectedUntil is the time of that, or 0.
	CollectedThrough base.RecordID
	CollectedUntil   base.WallTime
	Channels         []ChannelSummary
}

// ChannelSummary describes the retired channel between the sender's incarnation and the receiver's Incarnation.
type ChannelSummary struct {
	Incarnation            base.Incarnation
	LastSent, LastReceived Sequence
}

// RetainedCall is a call that the sender bound to a retired channel.
type RetainedCall struct {
	// ChannelTag is that of the frames that carried the call.
	ChannelTag uint64
	Sequence   Sequence
	CallID     base.CallID
	Method     base.MethodName
	State      base.State
	RunID      base.RecordID
}

// OutcomeQuery asks a caller for the final states of the calls whose runs a recovery has abandoned.
type OutcomeQuery struct {
	Calls []RetainedCall
}

// OutcomeReport repeats the calls of an OutcomeQuery that are no longer in doubt. Each has its final state, or StateInDoubt
// if it was sent again or is not stored.
type OutcomeReport struct {
	Calls []RetainedCall
}

func (*OutcomeQuery) getKind() messageKind  { return kindOutcomeQuery }
func (*OutcomeReport) getKind() messageKind { return kindOutcomeReport }
func (*LateResult) getKind() messageKind    { return kindLateResult }
func (*LateAck) getKind() messageKind       { return kindLateAck }
func (*RecordQuery) getKind() messageKind   { return kindRecordQuery }

func (m *RecordPage) getKind() messageKind {
	if m.ResponseDigests != nil {
		return kindDigestRecordPage
	}
	if m.Tags != nil {
		return kindTaggedRecordPage
	}
	if m.Summary != nil {
		return kindLastRecordPage
	}
	return kindRecordPage
}

func (m *LateResult) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Fixed64(&c, &m.ChannelTag)
	c.MethodName(&m.Method)
	return m.Status.codeFields(c)
}

func (m *LateAck) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.RunID)
	return c
}

func (m *RecordQuery) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.After)
	return c
}

func (m *RecordPage) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.After)
	binenc.Uint(&c, &m.Next)
	binenc.Slice(&c, &m.Runs, func(c *binenc.Coder, run *LateResult) { *c = run.codeFields(*c) })
	binenc.Slice(&c, &m.Calls, codeRetainedCall)
	hasDigests := m.ResponseDigests != nil
	if hasDigests {
		binenc.Slice(&c, &m.ResponseDigests, binenc.Fixed64)
	}
	if m.Tags != nil || hasDigests {
		isLast := m.Summary != nil
		if c.Bool(&isLast); isLast && c.IsDecoding() {
			m.Summary = &RecordSummary{}
		}
		binenc.Slice(&c, &m.Tags, func(c *binenc.Coder, tagged *TaggedCall) {
			c.CallID(&tagged.CallID)
			binenc.String(c, &tagged.Tags)
		})
	}
	if summary := m.Summary; summary != nil {
		binenc.Uint(&c, &summary.CollectedThrough)
		binenc.Int(&c, &summary.CollectedUntil)
		binenc.Slice(&c, &summary.Channels, func(c *binenc.Coder, channel *ChannelSummary) {
			binenc.Fixed64(c, &channel.Incarnation)
			binenc.Uint(c, &channel.LastSent)
			binenc.Uint(c, &channel.LastReceived)
		})
	}
	return c
}

func (m *OutcomeQuery) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Slice(&c, &m.Calls, codeRetainedCall)
	return c
}

func (m *OutcomeReport) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Slice(&c, &m.Calls, codeRetainedCall)
	return c
}

func codeRetainedCall(c *binenc.Coder, call *RetainedCall) {
	binenc.Fixed64(c, &call.ChannelTag)
	binenc.Uint(c, &call.Sequence)
	c.CallID(&call.CallID)
	c.MethodName(&call.Method)
	binenc.Uint(c, &call.State)
	binenc.Uint(c, &call.RunID)
}

func (m *LateResult) validateFields() error {
	return errors.Join(checkMethod(m.Method), m.Status.validateFields())
}

func (m *LateAck) validateFields() error { return checkRange("RunID", m.RunID, 0, maxCounter) }

func (m *RecordQuery) validateFields() error { return checkRange("After", m.After, 0, maxCounter) }

func (m *RecordPage) validateFields() error {
	if m.Next != 0 {
		if err := checkRange("Next", m.Next, min(m.After, maxCounter)+1, maxCounter); err != nil {
			return err
		}
	}
	for index := range m.Runs {
		if err := m.Runs[index].validateFields(); err != nil {
			return err
		}
	}
	for _, tagged := range m.Tags {
		if err := tagged.Tags.validateLength(); err != nil {
			return err
		}
	}
	if m.ResponseDigests != nil {
		if err := checkRange("ResponseDigests length", len(m.ResponseDigests), len(m.Calls), len(m.Calls)); err != nil {
			return err
		}
	}
	if m.Summary != nil && len(m.Summary.Channels) > maxIncarnations {
		return checkRange("Summary.Channels length", len(m.Summary.Channels), 0, maxIncarnations)
	}
	return checkRetainedCalls(m.Calls)
}

func (m *OutcomeQuery) validateFields() error  { return checkRetainedCalls(m.Calls) }
func (m *OutcomeReport) validateFields() error { return checkRetainedCalls(m.Calls) }

func checkRetainedCalls(calls []RetainedCall) error {
	for _, call := range calls {
		if err := errors.Join(
			checkSequence(call.Sequence),
			checkCallID(call.CallID),
			checkMethod(call.Method),
			checkRange("State", call.State, base.StateInDoubt, base.StateCancelled),
			checkRange("RunID", call.RunID, 0, maxCounter),
		); err != nil {
			return err
		}
	}
	return nil
}
