package wire

import (
	"cmp"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// MaxProbedCalls bounds the calls of one BatchProbe.
const MaxProbedCalls = 4096

// BatchProbe asks for a BatchProbeReply, which follows the answers to all earlier messages of the connection.
type BatchProbe struct {
	// Number counts the probes of the connection. A repetition has the same.
	Number uint64
	// Sequences lists the calls whose first Status is overdue.
	Sequences []Sequence
}

// BatchProbeReply answers a BatchProbe. A probed call that it does not list has had its Status sent.
type BatchProbeReply struct {
	Number uint64
	// Missing lists the calls that have never arrived.
	Missing []Sequence
	// Held lists the calls whose Status is still to come. The callee repeats that until it is acknowledged.
	Held []Sequence
}

// Throttle closes or reopens the fresh lane of Method on this connection. The callee repeats the latest with each Grant.
type Throttle struct {
	Method   base.MethodName
	IsActive bool
}

func (*BatchProbe) getKind() messageKind      { return kindBatchProbe }
func (*BatchProbeReply) getKind() messageKind { return kindBatchProbeReply }
func (*Throttle) getKind() messageKind        { return kindThrottle }

func (m *BatchProbe) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.Number)
	binenc.Slice(&c, &m.Sequences, binenc.Uint)
	return c
}

func (m *BatchProbeReply) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.Number)
	binenc.Slice(&c, &m.Missing, binenc.Uint)
	binenc.Slice(&c, &m.Held, binenc.Uint)
	return c
}

func (m *Throttle) codeFields(c binenc.Coder) binenc.Coder {
	c.MethodName(&m.Method)
	c.Bool(&m.IsActive)
	return c
}

func checkSequences(field string, sequences []Sequence) error {
	err := checkRange(field+" length", len(sequences), 0, MaxProbedCalls)
	for index := 0; index < len(sequences) && err == nil; index++ {
		err = checkSequence(sequences[index])
	}
	return err
}

func (m *BatchProbe) validateFields() error { return checkSequences("Sequences", m.Sequences) }

func (m *BatchProbeReply) validateFields() error {
	return cmp.Or(checkSequences("Missing", m.Missing), checkSequences("Held", m.Held))
}

func (m *Throttle) validateFields() error { return checkMethod(m.Method) }
