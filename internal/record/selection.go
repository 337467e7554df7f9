package record

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// Selection is the value of a SelectStep. At most one of Signal, Child and IsTimeout is set, and none while the run waits.
type Selection struct {
	// TimeoutAt is when the wait ends at the latest, or 0.
	TimeoutAt     base.WallTime
	TimeoutOffset ClockOffset
	// Signal and Payload are those of the consumed signal.
	Signal    string
	Payload   []byte
	Child     base.CallID
	IsTimeout bool
	// ChildStep, which a re-drive sets, is the name of the step of Child. The call that repeats that step replaces Child.
	ChildStep string
}

// IsDecided reports whether the wait has ended.
func (s *Selection) IsDecided() bool { return s.Signal != "" || !s.Child.IsZero() || s.IsTimeout }

func (s *Selection) codeFields(c *binenc.Coder) {
	binenc.Int(c, &s.TimeoutAt)
	binenc.String(c, &s.Signal)
	c.Bytes(&s.Payload)
	c.CallID(&s.Child)
	c.Bool(&s.IsTimeout)
	if s.ChildStep != "" || s.TimeoutOffset.IsSet || c.IsDecoding() && len(c.Buffer()) > 0 {
		binenc.String(c, &s.ChildStep)
	}
	s.TimeoutOffset.CodeTrailingField(c)
}

// Encode returns the value of the step. Its layout is part of the storage format.
func (s *Selection) Encode() []byte {
	encoder := binenc.NewEncoder(nil)
	s.codeFields(&encoder)
	return encoder.Buffer()
}

// DecodeSelection is the inverse of [Selection.Encode].
func DecodeSelection(value []byte) (selection Selection, err error) {
	decoder := binenc.NewDecoder(value)
	if selection.codeFields(&decoder); decoder.Err() != nil {
		return Selection{}, base.Errorf(base.CodeCorrupt, "decode a saved selection: %w", decoder.Err())
	}
	return selection, nil
}
