package wire

import (
	"cmp"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

const kindLateCancel messageKind = 112

// LateCancel is a Cancel of a call that is in doubt since its caller lost commits. The run, if there is one, is on a retired channel,
// and a LateResult reports its end. It needs Version7.
type LateCancel struct {
	CallID base.CallID
	// Number, IsDeadline and IsResumable are those of Cancel.
	Number                  uint64
	IsDeadline, IsResumable bool
}

func (*LateCancel) getKind() messageKind { return kindLateCancel }

func (m *LateCancel) codeFields(c binenc.Coder) binenc.Coder {
	c.CallID(&m.CallID)
	binenc.Uint(&c, &m.Number)
	c.Flags(&m.IsDeadline, &m.IsResumable)
	return c
}

func (m *LateCancel) validateFields() error {
	return cmp.Or(checkCallID(m.CallID), checkRange("Number", m.Number, 1, maxCounter))
}
