package record

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// WaitKind selects the field of a WaitCondition that applies.
type WaitKind uint8

const (
	// WaitForRevision ends once the call has reached MinRevision, and is not unconfirmed.
	WaitForRevision WaitKind = iota
	// WaitForResult ends with the call's outcome, or at once if the call does not belong to Method.
	WaitForResult
	// WaitForCancel ends with the call's outcome, or at once if the call lacks the request Cancel.
	WaitForCancel
)

// WaitCondition says when a wait for a call ends. It is data, so that the node which runs the instance can evaluate it for another one.
type WaitCondition struct {
	Kind        WaitKind
	MinRevision uint64
	Method      base.MethodName
	Cancel      base.CancelID
}

// AnyRecord holds for each call at once, since none has an empty method. Its reader must not pass the state on, which can be unconfirmed.
var AnyRecord = WaitCondition{Kind: WaitForResult}

// IsSatisfiedBy reports whether call ends the wait. It treats an unknown Kind as WaitForRevision.
func (w *WaitCondition) IsSatisfiedBy(call CallSummary) bool {
	hasOutcome := call.State.IsFinal() || call.State == base.StateInDoubt
	switch w.Kind {
	case WaitForResult:
		return hasOutcome || call.Method != w.Method
	case WaitForCancel:
		return hasOutcome || !call.HasCancel(w.Cancel)
	default:
		return call.Revision >= w.MinRevision && !call.IsUnconfirmed
	}
}

// CodeKind codes Kind and its field, unless that is MinRevision. It omits the call id of Cancel, which IsSatisfiedBy does not read.
func (w *WaitCondition) CodeKind(c *binenc.Coder) {
	switch binenc.Uint(c, &w.Kind); w.Kind {
	case WaitForResult:
		c.MethodName(&w.Method)
	case WaitForCancel:
		binenc.Uint(c, &w.Cancel.Number)
		binenc.Uint(c, &w.Cancel.Token)
	default:
	}
}
