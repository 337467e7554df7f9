package wire

import (
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// DrainNotice asks the peer to bind, on this connection, only the calls that a drain depends on.
// A Drain ends that permission.
type DrainNotice struct{}

// DrainWait answers a DrainNotice or a Drain while the sender may still have to call the draining
// instance: for a compensation, for a call that only it may run, or from the run of a call that it made in lost commits.
type DrainWait struct{}

// Trace describes what waits. It is passed on from one Dependency to the next.
type Trace struct {
	// Waiter is the call that waits behind an ordering key, or zero if a drain waits.
	Waiter base.CallID
	// Blocker is the counter of the call that holds the ordering key of Waiter.
	Blocker base.RecordID
	// IsIndirect says that the path from Blocker includes another wait for an ordering key, or one for a call that is no child.
	IsIndirect bool
}

// Dependency says that something waits for the call Sequence. The callee passes it on to the calls
// that the run waits for.
type Dependency struct {
	Sequence Sequence
	Trace
}

// LateDependency is a Dependency on a call that is in doubt since its caller lost commits. The run, if
// there is one, is on a retired channel, and the caller may have lost its sequence number.
//
// If the receiver has made the call, a run of the sender waits for it. A Trace with a Waiter but no Blocker then requests a new trace.
type LateDependency struct {
	CallID base.CallID
	Trace
}

func (*LateDependency) getKind() messageKind { return kindLateDependency }
func (*DrainWait) getKind() messageKind      { return kindDrainWait }
func (*DrainNotice) getKind() messageKind    { return kindDrainNotice }
func (*Dependency) getKind() messageKind     { return kindDependency }

func (*DrainWait) codeFields(c binenc.Coder) binenc.Coder   { return c }
func (*DrainNotice) codeFields(c binenc.Coder) binenc.Coder { return c }

func (m *Dependency) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.Sequence)
	return m.codeTrace(c)
}

func (m *LateDependency) codeFields(c binenc.Coder) binenc.Coder {
	c.CallID(&m.CallID)
	return m.codeTrace(c)
}

func (t *Trace) codeTrace(c binenc.Coder) binenc.Coder {
	c.CallID(&t.Waiter)
	binenc.Uint(&c, &t.Blocker)
	c.Bool(&t.IsIndirect)
	return c
}

func (*DrainWait) validateFields() error   { return nil }
func (*DrainNotice) validateFields() error { return nil }

func (m *Dependency) validateFields() error {
	return errors.Join(checkSequence(m.Sequence), m.validateTrace())
}

func (m *LateDependency) validateFields() error {
	return errors.Join(checkCallID(m.CallID), m.validateTrace())
}

func (t *Trace) validateTrace() error {
	return errors.Join(checkCallID(t.Waiter), checkRange("Blocker", t.Blocker, 0, maxCounter))
}
