package wire

import "github.com/gulmarfreight/callkernel/internal/binenc"

// messageKind is the first byte of a message. The numbers are sent, so they never change.
type messageKind uint8

const (
	kindHello          messageKind = 1
	kindCall           messageKind = 2
	kindCancel         messageKind = 3
	kindProbe          messageKind = 4
	kindRefusal        messageKind = 5
	kindStatus         messageKind = 6
	kindAck            messageKind = 7
	kindDemand         messageKind = 8
	kindGrant          messageKind = 9
	kindReport         messageKind = 10
	kindReportAck      messageKind = 11
	kindDrain          messageKind = 12
	kindDrainAck       messageKind = 13
	kindLeaseRequest   messageKind = 14
	kindLease          messageKind = 15
	kindDrainNotice    messageKind = 16
	kindDependency     messageKind = 17
	kindLateDependency messageKind = 18
	kindDrainWait      messageKind = 19

	kindLateResult  messageKind = 20
	kindLateAck     messageKind = 21
	kindRecordQuery messageKind = 22
	kindRecordPage  messageKind = 23

	kindBatchProbe        messageKind = 50
	kindBatchProbeReply   messageKind = 51
	kindThrottle          messageKind = 52
	kindSizedLeaseRequest messageKind = 53
	kindSpareCreditDemand messageKind = 54

	kindHelloAfterDrain messageKind = 40
	kindRemovalDrain    messageKind = 41
	kindShardQuery      messageKind = 42
	kindShardReport     messageKind = 43
	kindOutcomeQuery    messageKind = 44
	kindOutcomeReport   messageKind = 45

	kindShardReportAfterRelease messageKind = 46
	kindKeyQuery                messageKind = 47

	kindRefusalWithEpoch messageKind = 90
)

func (*Cancel) getKind() messageKind    { return kindCancel }
func (*Probe) getKind() messageKind     { return kindProbe }
func (*Status) getKind() messageKind    { return kindStatus }
func (*Ack) getKind() messageKind       { return kindAck }
func (*Grant) getKind() messageKind     { return kindGrant }
func (*Report) getKind() messageKind    { return kindReport }
func (*ReportAck) getKind() messageKind { return kindReportAck }
func (*DrainAck) getKind() messageKind  { return kindDrainAck }
func (*Lease) getKind() messageKind     { return kindLease }

// A peer of version 2 can receive a Hello and a Drain, so their later fields select another kind.
func (m *Hello) getKind() messageKind {
	switch {
	case m.Clock != 0:
		return kindHelloWithClock
	case m.SeenDrain != NotDrained:
		return kindHelloAfterDrain
	default:
		return kindHello
	}
}

func (m *Refusal) getKind() messageKind {
	if m.CallerEpoch != 0 {
		return kindRefusalWithEpoch
	}
	return kindRefusal
}

func (m *Drain) getKind() messageKind {
	if m.IsRemoval {
		return kindRemovalDrain
	}
	return kindDrain
}

func (m *LeaseRequest) getKind() messageKind {
	if m.Calls != 0 {
		return kindSizedLeaseRequest
	}
	return kindLeaseRequest
}

func (m *Demand) getKind() messageKind {
	if m.HasSpareCredit {
		return kindSpareCreditDemand
	}
	return kindDemand
}

// newInfrequentMessage returns an empty message of a kind whose memory a Decoder does not reuse, or nil.
func newInfrequentMessage(kind messageKind) Message {
	switch kind {
	case kindHello:
		return new(Hello)
	case kindCancel:
		return new(Cancel)
	case kindProbe:
		return new(Probe)
	case kindRefusal:
		return new(Refusal)
	case kindRefusalWithEpoch:
		return &Refusal{CallerEpoch: 1} // Any epoch but 0 makes codeFields read the field.
	case kindLeaseRequest:
		return new(LeaseRequest)
	case kindLease:
		return new(Lease)
	case kindDemand:
		return new(Demand)
	case kindGrant:
		return new(Grant)
	case kindReport:
		return new(Report)
	case kindReportAck:
		return new(ReportAck)
	case kindDrain:
		return new(Drain)
	case kindHelloAfterDrain:
		return &Hello{SeenDrain: Drained}
	case kindHelloWithClock:
		return &Hello{Clock: 1} // Any time but 0 makes codeFields read the field.
	case kindClockQuery:
		return new(ClockQuery)
	case kindWallClockQuery:
		return new(WallClockQuery)
	case kindWallClockReport:
		return new(WallClockReport)
	case kindClockReport:
		return new(ClockReport)
	case kindLastRecordPage:
		return &RecordPage{Summary: &RecordSummary{}}
	case kindTaggedRecordPage:
		return &RecordPage{Tags: []TaggedCall{}}
	case kindDigestRecordPage:
		return &RecordPage{ResponseDigests: []uint64{}}
	case kindRemovalDrain:
		return &Drain{IsRemoval: true}
	case kindBatchProbe:
		return new(BatchProbe)
	case kindBatchProbeReply:
		return new(BatchProbeReply)
	case kindThrottle:
		return new(Throttle)
	case kindSizedLeaseRequest:
		return &LeaseRequest{Calls: 1} // Any count but 0 makes codeFields read the field.
	case kindSpareCreditDemand:
		return &Demand{HasSpareCredit: true}
	case kindOutcomeQuery:
		return new(OutcomeQuery)
	case kindOutcomeReport:
		return new(OutcomeReport)
	case kindSignalBatch:
		return new(SignalBatch)
	case kindSignalAck:
		return new(SignalAck)
	case kindLateCancel:
		return new(LateCancel)
	case kindEffectQuery:
		return new(EffectQuery)
	case kindEffectReport:
		return new(EffectReport)
	case kindPermitDemand:
		return new(PermitDemand)
	case kindPermitGrant:
		return new(PermitGrant)
	case kindShareQuery:
		return new(ShareQuery)
	case kindShareReport:
		return new(ShareReport)
	case kindShardQuery:
		return new(ShardQuery)
	case kindKeyQuery:
		return &ShardQuery{IsKeyQuery: true}
	case kindShardReport:
		return new(ShardReport)
	case kindShardReportAfterRelease:
		return &ShardReport{HasKeys: true}
	case kindDrainAck:
		return new(DrainAck)
	case kindDrainNotice:
		return new(DrainNotice)
	case kindDependency:
		return new(Dependency)
	case kindLateDependency:
		return new(LateDependency)
	case kindDrainWait:
		return new(DrainWait)
	case kindLateResult:
		return new(LateResult)
	case kindLateAck:
		return new(LateAck)
	case kindRecordQuery:
		return new(RecordQuery)
	case kindRecordPage:
		return new(RecordPage)
	default:
		return nil
	}
}

// codeHeader has the same layout in every version, because the header precedes the Hello.
func codeHeader(c *binenc.Coder, header *Header) {
	binenc.Fixed64(c, &header.ChannelTag)
	c.Position(&header.Position)
}

func codeCredit(c *binenc.Coder, credit *Credit) {
	binenc.Int(c, &credit.Calls)
	binenc.Int(c, &credit.Bytes)
}

func (m *Hello) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.MinVersion)
	binenc.Uint(&c, &m.MaxVersion)
	if c.IsDecoding() && !m.hasCommonVersion() {
		return c // The layout of the remaining fields is unknown.
	}
	binenc.String(&c, &m.From)
	binenc.String(&c, &m.To)
	binenc.Fixed64(&c, &m.Incarnation)
	binenc.Slice(&c, &m.Predecessors, binenc.Fixed64)
	binenc.Fixed64(&c, &m.SeenIncarnation)
	c.Position(&m.SeenPosition)
	binenc.Slice(&c, &m.Retired, binenc.Fixed64)
	c.Bool(&m.Ready)
	c.Bool(&m.Claim)
	c.Bool(&m.Established)
	c.Bool(&m.Draining)
	codeCredit(&c, &m.StandingCredit)
	if m.SeenDrain != NotDrained || m.Clock != 0 {
		binenc.Uint(&c, &m.SeenDrain)
	}
	if m.Clock != 0 {
		binenc.Int(&c, &m.Clock)
		c.Flags(&m.IsDrained, &m.HasReplicas)
	}
	return c
}

func (m *Call) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.Sequence)
	c.CallID(&m.CallID)
	c.MethodName(&m.Method)
	binenc.Int(&c, &m.Shard)
	binenc.Uint(&c, &m.Lane)
	binenc.Int(&c, &m.Deadline)
	c.StringMap(&m.Metadata)
	c.Bytes(&m.Request)
	m.Terms.codeFields(&c)
	return c
}

func (m *Cancel) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.Sequence)
	c.CallID(&m.CallID)
	c.MethodName(&m.Method)
	binenc.Uint(&c, &m.Number)
	c.Flags(&m.IsDeadline, &m.IsResumable)
	return c
}

func (m *Probe) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.Sequence)
	return c
}

func (m *Refusal) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.Sequence)
	binenc.String(&c, &m.Code)
	if m.CallerEpoch != 0 {
		binenc.Fixed64(&c, &m.CallerEpoch)
	}
	return c
}

func (m *Status) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.Sequence)
	c.CallID(&m.CallID)
	binenc.Uint(&c, &m.RunID)
	binenc.Uint(&c, &m.Counter)
	binenc.Uint(&c, &m.State)
	binenc.Int(&c, &m.Attempt)
	binenc.Uint(&c, &m.CancelNumber)
	hasLostSignal, hasCallerEpoch := m.FirstLostSignal != 0, m.CallerEpoch != 0
	c.Flags(&m.Rejected, &m.HasNoEffect, &hasLostSignal, &hasCallerEpoch, &m.RecordsStarts)
	if hasLostSignal {
		binenc.Uint(&c, &m.FirstLostSignal)
	}
	if hasCallerEpoch {
		binenc.Fixed64(&c, &m.CallerEpoch)
	}
	c.Bool(&m.AckNow)
	binenc.String(&c, &m.Progress)
	c.OptionalError(&m.Error)
	c.Bytes(&m.Response)
	if c.IsDecoding() {
		m.Response = DetachPayload(m.Response)
	}
	return c
}

func (m *Ack) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.Sequence)
	binenc.Uint(&c, &m.Counter)
	return c
}

func (m *LeaseRequest) codeFields(c binenc.Coder) binenc.Coder {
	c.MethodName(&m.Method)
	if m.Calls != 0 {
		binenc.Int(&c, &m.Calls)
	}
	return c
}

func (m *Lease) codeFields(c binenc.Coder) binenc.Coder {
	c.MethodName(&m.Method)
	codeCredit(&c, &m.Credit)
	return c
}

func (m *Demand) codeFields(c binenc.Coder) binenc.Coder {
	c.MethodName(&m.Method)
	binenc.Uint(&c, &m.Turn)
	binenc.Int(&c, &m.Calls)
	binenc.Int(&c, &m.RequestBytes)
	return c
}

func (m *Grant) codeFields(c binenc.Coder) binenc.Coder {
	c.MethodName(&m.Method)
	binenc.Uint(&c, &m.Turn)
	codeCredit(&c, &m.Credit)
	return c
}

func (*Report) codeFields(c binenc.Coder) binenc.Coder { return c }

func (m *ReportAck) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.Commit)
	return c
}

func (m *Drain) codeFields(c binenc.Coder) binenc.Coder {
	if m.IsRemoval {
		binenc.Slice(&c, &m.Schedules, CodeScheduleCursor)
	}
	return c
}

func (*DrainAck) codeFields(c binenc.Coder) binenc.Coder { return c }
