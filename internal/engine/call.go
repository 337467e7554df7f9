package engine

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// Call is a copy of a call's record for the application.
type Call struct {
	record.CallRecord

	// Callee is the instance that the call is bound to, or empty.
	Callee string
	// IsUnconfirmed is record.CallSummary.IsUnconfirmed. Only a wait for record.AnyRecord or for a wrong method or cancel returns such a call.
	IsUnconfirmed bool
}

// Payloads selects the external payloads to load with a call, with one bit per slot.
type Payloads uint8

// The selections.
const (
	NoPayloads      Payloads = 0
	ResponsePayload Payloads = 1 << record.ResponseSlot
	AllPayloads              = ResponsePayload | 1<<record.RequestSlot
)

func (c *Call) loadPayloads(reader store.Reader, payloads Payloads) (err error) {
	for slot, payload := range [...]*record.Payload{record.RequestSlot: &c.Request, record.ResponseSlot: &c.Response} {
		if err == nil && payloads&(1<<slot) != 0 && len(payload.Data) < payload.ExternalSize {
			payload.Data, err = reader.ReadPayload(c.ID.Counter, record.PayloadSlot(slot))
		}
	}
	return err
}

// fillCall copies record into call. Only the writer may call it.
func (e *Engine) fillCall(call *Call, record *record.CallRecord, payloads Payloads) error {
	call.CallRecord, call.Callee = *record, e.machine.GetPeerName(record.Channel)
	call.IsUnconfirmed = e.machine.GetEarlyResults().IsUnconfirmed(record)
	call.applyRevisionLowerBound(e.machine.GetFailureRevisionLowerBound())
	return call.loadPayloads(store.NewReader(e.db), payloads)
}

func (c *Call) needsRevisionLowerBound() bool { return c.State.IsFinal() && c.State != base.StateDone }

// applyRevisionLowerBound takes the result of protocol.GetFailureRevisionLowerBound.
func (c *Call) applyRevisionLowerBound(lowerBound uint64) {
	if c.needsRevisionLowerBound() {
		c.Revision = protocol.RaiseRevision(c.Revision, lowerBound)
	}
}

// completeFromSnapshot is fillCall without the payloads, for a record that reader has returned.
func (c *Call) completeFromSnapshot(reader store.Reader) (err error) {
	if c.Callee, err = reader.ReadPeerName(c.Channel); err != nil || !c.needsRevisionLowerBound() {
		return err
	}
	meta, _, err := reader.ReadMeta()
	c.applyRevisionLowerBound(protocol.GetFailureRevisionLowerBound(meta.Incarnation))
	return err
}

func findStoredRecord(reader store.Reader, id base.CallID, payloads Payloads) (record.CallRecord, error) {
	if payloads == AllPayloads {
		return reader.FindCall(id)
	}
	return reader.FindCallWithoutRequest(id)
}

func readStoredCall(reader store.Reader, id base.CallID, payloads Payloads) (call Call, err error) {
	if call.CallRecord, err = findStoredRecord(reader, id, payloads); err != nil {
		return call, err
	}
	if err = call.completeFromSnapshot(reader); err != nil {
		return call, err
	}
	err = call.loadPayloads(reader, payloads)
	return call, err
}
