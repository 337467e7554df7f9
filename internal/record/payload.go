package record

import "github.com/gulmarfreight/callkernel/internal/base"

// PayloadSlot distinguishes the payloads of one record.
type PayloadSlot uint8

// The payload slots.
const (
	RequestSlot  PayloadSlot = 0
	ResponseSlot PayloadSlot = 1
)

// Payload is an encoded request or response.
type Payload struct {
	// Data is nil for an external payload that has not been loaded.
	Data []byte
	// ExternalSize is the length of a payload that is stored outside its record, or 0.
	ExternalSize int
}

// Size returns the payload's length in bytes.
func (p *Payload) Size() int { return max(len(p.Data), p.ExternalSize) }

// Unload frees the data of an external payload.
func (p *Payload) Unload() {
	if p.ExternalSize > 0 {
		p.Data = nil
	}
}

// PayloadLoader reads external payloads.
type PayloadLoader interface {
	LoadPayload(id base.RecordID, slot PayloadSlot) ([]byte, bool)
}

// Load fills in the data of an external payload. It returns false after a storage failure.
func (p *Payload) Load(loader PayloadLoader, id base.RecordID, slot PayloadSlot) (ok bool) {
	if len(p.Data) < p.ExternalSize {
		p.Data, ok = loader.LoadPayload(id, slot)
		return ok
	}
	return true
}

// CheckSize returns an error with CodePayloadTooLarge if size exceeds limit.
func CheckSize(subject string, size, limit int) error {
	if size > limit {
		return base.Errorf(base.CodePayloadTooLarge, "%s has %d bytes; the limit is %d", subject, size, limit)
	}
	return nil
}
