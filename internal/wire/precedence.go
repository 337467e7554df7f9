package wire

import (
	"cmp"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// MaxPriority bounds the absolute value of a priority, and with it the number of queues of a method.
const MaxPriority = 100

// Precedence decides when a waiting call starts: those of the highest Priority first, and among them each FairnessKey in turn.
// The zero value is that of a call without options.
type Precedence struct {
	Priority    int
	FairnessKey string
}

// IsZero reports whether p is the default.
func (p Precedence) IsZero() bool { return p.Priority == 0 && p.FairnessKey == "" }

// CodeFields is part of the wire format and of the storage format.
func (p *Precedence) CodeFields(c *binenc.Coder) {
	binenc.Int(c, &p.Priority)
	binenc.String(c, &p.FairnessKey)
}

func (p Precedence) validateFields() error {
	return cmp.Or(checkPriority(p.Priority), checkRange("FairnessKey length", len(p.FairnessKey), 0, base.MaxKeyBytes))
}

func checkPriority(priority int) error {
	return checkRange("Priority", priority, -MaxPriority, MaxPriority)
}
