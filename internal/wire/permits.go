package wire

import (
	"cmp"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// These messages pass between the instances of one service, from Version6 on. Package ratelimit describes their protocol.

const (
	kindPermitDemand messageKind = 100
	kindPermitGrant  messageKind = 101
	kindShareQuery   messageKind = 102
	kindShareReport  messageKind = 103
)

// MaxRateLimitNameBytes bounds the name of a rate limit, which can be that of a method with its service.
const MaxRateLimitNameBytes = 2*base.MaxNameBytes + 1

// MaxPermitValidity bounds PermitDemand.Validity.
const MaxPermitValidity = 10 * time.Second

// PermitDemand asks for permits of the receiver's share of a rate limit, and reports on those of earlier grants.
type PermitDemand struct {
	Limit string
	// LinkID is drawn for each session, so that no message of an earlier one counts. Number increases with each demand of a link.
	LinkID, Number uint64
	// SentAt is the sender's monotonic time.
	SentAt time.Duration
	// Count is the number of permits that the sender needs in addition to the grants up to LastGrant.
	Count     int
	LastGrant uint64
	// Priority is that of the sender's next run, and KeyCount the number of fairness keys whose runs wait with it.
	Priority, KeyCount int
	// Validity is how long a permit has to stay usable.
	Validity time.Duration
	// IsHome says that the receiver is the first instance that the sender asks.
	IsHome bool
	// NeedsReply asks for a PermitGrant even if that has no permits.
	NeedsReply bool
	Reports    []PermitReport
}

// PermitReport ends Count permits of the PermitGrant with the number Grant.
type PermitReport struct {
	Grant uint64
	Count int
	// Age is the time from the end of their use to PermitDemand.SentAt.
	Age      time.Duration
	IsUnused bool
}

// PermitGrant gives Count permits, each of which can be used once, before ExpiresAt on the receiver's monotonic clock.
type PermitGrant struct {
	Limit          string
	LinkID, Number uint64
	Count          int
	ExpiresAt      time.Duration
}

// ShareQuery asks whether the receiver divides a rate limit among the instances whose names have Fingerprint.
type ShareQuery struct {
	Limit              string
	Nonce, Fingerprint uint64
}

// ShareReport confirms a ShareQuery. Any other query gets no answer.
type ShareReport struct {
	Limit string
	Nonce uint64
	// HasChanged says that the sender has also divided the limit among other instances.
	HasChanged bool
}

func (*PermitDemand) getKind() messageKind { return kindPermitDemand }
func (*PermitGrant) getKind() messageKind  { return kindPermitGrant }
func (*ShareQuery) getKind() messageKind   { return kindShareQuery }
func (*ShareReport) getKind() messageKind  { return kindShareReport }

func (m *PermitDemand) codeFields(c binenc.Coder) binenc.Coder {
	binenc.String(&c, &m.Limit)
	binenc.Fixed64(&c, &m.LinkID)
	binenc.Uint(&c, &m.Number)
	binenc.Int(&c, &m.SentAt)
	binenc.Int(&c, &m.Count)
	binenc.Uint(&c, &m.LastGrant)
	binenc.Int(&c, &m.Priority)
	binenc.Int(&c, &m.KeyCount)
	binenc.Int(&c, &m.Validity)
	c.Flags(&m.IsHome, &m.NeedsReply)
	binenc.Slice(&c, &m.Reports, func(c *binenc.Coder, report *PermitReport) {
		binenc.Uint(c, &report.Grant)
		binenc.Int(c, &report.Count)
		binenc.Int(c, &report.Age)
		c.Flags(&report.IsUnused)
	})
	return c
}

func (m *PermitGrant) codeFields(c binenc.Coder) binenc.Coder {
	binenc.String(&c, &m.Limit)
	binenc.Fixed64(&c, &m.LinkID)
	binenc.Uint(&c, &m.Number)
	binenc.Int(&c, &m.Count)
	binenc.Int(&c, &m.ExpiresAt)
	return c
}

func (m *ShareQuery) codeFields(c binenc.Coder) binenc.Coder {
	binenc.String(&c, &m.Limit)
	binenc.Fixed64(&c, &m.Nonce)
	binenc.Fixed64(&c, &m.Fingerprint)
	return c
}

func (m *ShareReport) codeFields(c binenc.Coder) binenc.Coder {
	binenc.String(&c, &m.Limit)
	binenc.Fixed64(&c, &m.Nonce)
	c.Flags(&m.HasChanged)
	return c
}

func checkLimitName(name string) error {
	return checkRange("Limit length", len(name), 1, MaxRateLimitNameBytes)
}

func (m *PermitDemand) validateFields() error {
	err := cmp.Or(checkLimitName(m.Limit), checkClock("SentAt", m.SentAt), checkRange("Count", m.Count, 0, maxCount),
		checkPriority(m.Priority), checkRange("KeyCount", m.KeyCount, 0, maxCount), checkRange("Validity", m.Validity, 0, MaxPermitValidity))
	for index := 0; index < len(m.Reports) && err == nil; index++ {
		err = cmp.Or(checkRange("PermitReport.Count", m.Reports[index].Count, 0, maxCount), checkClock("PermitReport.Age", m.Reports[index].Age))
	}
	return err
}

func (m *PermitGrant) validateFields() error {
	return cmp.Or(checkLimitName(m.Limit), checkRange("Count", m.Count, 0, maxCount), checkClock("ExpiresAt", m.ExpiresAt))
}

func (m *ShareQuery) validateFields() error  { return checkLimitName(m.Limit) }
func (m *ShareReport) validateFields() error { return checkLimitName(m.Limit) }
