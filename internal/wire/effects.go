package wire

import (
	"cmp"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// The final status of a call precedes the hooks that undo its run. A re-drive of its parent asks for their outcome, from Version7 on.

const (
	kindEffectQuery  messageKind = 110
	kindEffectReport messageKind = 111
)

// EffectState says what the hooks of a failed run have done with its effects. The numbers are sent, so they never change.
type EffectState uint8

// The effect states.
const (
	// EffectUnknown says that a record is missing, that a compensation has failed, or that only a part of the effects is undone.
	EffectUnknown EffectState = 0
	// EffectPending says that a hook, a compensation or the answer for a child is outstanding.
	EffectPending EffectState = 1
	// EffectUndone says that no effect stands.
	EffectUndone EffectState = 2
	// EffectKept says that an effect may stand, and that no hook has undone any.
	EffectKept EffectState = 3
	// EffectTransactional says that the callee has no steps of the call, and that its handler works only in a transaction.
	EffectTransactional EffectState = 4
)

// EffectQuery asks a callee for the EffectReport of a failed or cancelled call.
type EffectQuery struct {
	// Origin is the call under whose id the callee keeps the steps of the call CallID.
	CallID, Origin base.CallID
	Method         base.MethodName
}

// EffectReport answers an EffectQuery.
type EffectReport struct {
	CallID base.CallID
	State  EffectState
}

func (*EffectQuery) getKind() messageKind  { return kindEffectQuery }
func (*EffectReport) getKind() messageKind { return kindEffectReport }

func (m *EffectQuery) codeFields(c binenc.Coder) binenc.Coder {
	c.CallID(&m.CallID)
	c.CallID(&m.Origin)
	c.MethodName(&m.Method)
	return c
}

func (m *EffectReport) codeFields(c binenc.Coder) binenc.Coder {
	c.CallID(&m.CallID)
	binenc.Uint(&c, &m.State)
	return c
}

func (m *EffectQuery) validateFields() error {
	return cmp.Or(checkCallID(m.CallID), checkCallID(m.Origin), checkMethod(m.Method))
}

func (m *EffectReport) validateFields() error {
	return cmp.Or(checkCallID(m.CallID), checkRange("State", m.State, EffectUnknown, EffectTransactional))
}
