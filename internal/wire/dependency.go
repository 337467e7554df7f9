package wire

import (
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// DependencyVersion is the first version that has the messages of this file.
const DependencyVersion = 2

// DrainNotice asks the peer to bind, on this connection, only the calls that a drain depends on.
// A Drain ends that permission.
type DrainNotice struct{}

// Dependency says that something waits for the call Sequence. The callee passes it on to the calls
// that the run waits for.
type Dependency struct {
	Sequence Sequence
	// Waiter is the call that waits behind an ordering key, or zero if a drain waits.
	Waiter base.CallID
	// Blocker is the counter of the call that holds the ordering key of Waiter.
	Blocker base.RecordID
	// IsIndirect says that the path from Blocker includes another wait for an ordering key.
	IsIndirect bool
}

func (*DrainNotice) getKind() messageKind { return kindDrainNotice }
func (*Dependency) getKind() messageKind  { return kindDependency }

func (*DrainNotice) codeFields(c binenc.Coder) binenc.Coder { return c }

func (m *Dependency) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.Sequence)
	c.CallID(&m.Waiter)
	binenc.Uint(&c, &m.Blocker)
	c.Bool(&m.IsIndirect)
	return c
}

func (*DrainNotice) validateFields() error { return nil }

func (m *Dependency) validateFields() error {
	return errors.Join(checkSequence(m.Sequence), checkCallID(m.Waiter), checkRange("Blocker", m.Blocker, 0, maxCounter))
}
