package engine

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// Call is a copy of a call's record for the application.
type Call struct {
	record.CallRecord

	// Callee is the instance that the call is bound to, or empty.
	Callee string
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
	return call.loadPayloads(store.NewReader(e.db), payloads)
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
	if call.Callee, err = reader.ReadPeerName(call.Channel); err != nil {
		return call, err
	}
	err = call.loadPayloads(reader, payloads)
	return call, err
}
