package wire

import (
	"cmp"
	"math"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

const (
	kindHelloWithClock  messageKind = 60
	kindClockQuery      messageKind = 61
	kindClockReport     messageKind = 62
	kindWallClockQuery  messageKind = 64
	kindWallClockReport messageKind = 65
)

// ClockQuery asks for a ClockReport.
type ClockQuery struct {
	// SentAt is the sender's monotonic time, which identifies the query.
	SentAt time.Duration
}

// ClockReport has a reading of the sender's monotonic clock that followed the query with SentAt equal to QueriedAt.
type ClockReport struct {
	QueriedAt, Clock time.Duration
}

func (*ClockQuery) getKind() messageKind  { return kindClockQuery }
func (*ClockReport) getKind() messageKind { return kindClockReport }

func (m *ClockQuery) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Int(&c, &m.SentAt)
	return c
}

func (m *ClockReport) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Int(&c, &m.QueriedAt)
	binenc.Int(&c, &m.Clock)
	return c
}

func (m *ClockQuery) validateFields() error { return checkClock("SentAt", m.SentAt) }

func (m *ClockReport) validateFields() error {
	return cmp.Or(checkClock("QueriedAt", m.QueriedAt), checkClock("Clock", m.Clock))
}

func checkClock(field string, reading time.Duration) error {
	return checkRange(field, reading, 0, math.MaxInt64)
}

// WallClockQuery asks a caller for a WallClockReport.
type WallClockQuery ClockQuery

// WallClockReport has a reading of the sender's wall clock, for the query with SentAt equal to QueriedAt.
type WallClockReport struct {
	QueriedAt time.Duration
	Clock     base.WallTime
}

func (*WallClockQuery) getKind() messageKind  { return kindWallClockQuery }
func (*WallClockReport) getKind() messageKind { return kindWallClockReport }

func (m *WallClockQuery) codeFields(c binenc.Coder) binenc.Coder {
	return (*ClockQuery)(m).codeFields(c)
}

func (m *WallClockReport) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Int(&c, &m.QueriedAt)
	binenc.Int(&c, &m.Clock)
	return c
}

func (m *WallClockQuery) validateFields() error { return checkClock("SentAt", m.SentAt) }

func (m *WallClockReport) validateFields() error {
	return cmp.Or(checkClock("QueriedAt", m.QueriedAt), checkClock("Clock", time.Duration(m.Clock)))
}
