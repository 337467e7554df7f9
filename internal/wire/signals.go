package wire

import (
	"cmp"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

const (
	kindSignalBatch messageKind = 70
	kindSignalAck   messageKind = 71
)

// Signal is a named value for the handler of a call.
type Signal struct {
	Name    string
	Payload []byte
}

// SignalBatch carries consecutive signals of a call. The caller repeats it until a SignalAck covers it.
type SignalBatch struct {
	Sequence Sequence
	// After is the number of signals that precede the first of Signals.
	After   uint64
	Signals []Signal
}

// SignalAck says that the callee has committed the first Count signals of a call, or has no more use for them.
type SignalAck struct {
	Sequence Sequence
	Count    uint64
}

func (*SignalBatch) getKind() messageKind { return kindSignalBatch }
func (*SignalAck) getKind() messageKind   { return kindSignalAck }

func (m *SignalBatch) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.Sequence)
	binenc.Uint(&c, &m.After)
	binenc.Slice(&c, &m.Signals, func(c *binenc.Coder, signal *Signal) {
		binenc.String(c, &signal.Name)
		if c.Bytes(&signal.Payload); c.IsDecoding() {
			signal.Payload = DetachPayload(signal.Payload)
		}
	})
	return c
}

func (m *SignalAck) codeFields(c binenc.Coder) binenc.Coder {
	binenc.Uint(&c, &m.Sequence)
	binenc.Uint(&c, &m.Count)
	return c
}

func (m *SignalBatch) validateFields() error {
	err := cmp.Or(
		checkSequence(m.Sequence),
		checkRange("After", m.After, 0, base.MaxCallSignals),
		checkRange("Signals length", len(m.Signals), 0, base.MaxCallSignals-int(m.After)))
	for index := 0; index < len(m.Signals) && err == nil; index++ {
		err = cmp.Or(
			checkRange("Signal.Name length", len(m.Signals[index].Name), 0, base.MaxNameBytes),
			checkRange("Signal.Payload length", len(m.Signals[index].Payload), 0, base.MaxSignalBytes))
	}
	return err
}

func (m *SignalAck) validateFields() error {
	return cmp.Or(checkSequence(m.Sequence), checkRange("Count", m.Count, 0, base.MaxCallSignals))
}
