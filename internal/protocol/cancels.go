package protocol

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The cancel requests of a call are numbered densely, so the number of one that is rolled back or
// lost goes to the next. A random token in the CancelID tells the two apart (journal/cancel-ids.md).
//
// Consecutive requests share a token until one of them is not committed. A call that is cancelled
// any number of times therefore stores one token per rollback or restart, not one per request.

// CancelRange gives the token of the cancel requests from FirstNumber up to the next range.
type CancelRange struct {
	FirstNumber uint64
	Token       uint64
}

// noCancelToken is the token of a request that a deadline, a parent or format version 1 made.
const noCancelToken = 0

// HasCancel reports whether id is one of the call's requests. An id without a token matches by number.
func (c CallSummary) HasCancel(id base.CancelID) bool {
	return id.Number > 0 && id.Number <= c.cancelCount && (id.Token == noCancelToken || id.Token == getCancelToken(c.cancelRanges, id.Number))
}

func getCancelToken(ranges []CancelRange, number uint64) uint64 {
	for _, cancels := range slices.Backward(ranges) {
		if cancels.FirstNumber <= number {
			return cancels.Token
		}
	}
	return noCancelToken
}

// appendCancels adds count requests that have token.
func (c *CallRecord) appendCancels(count, token uint64) {
	if token != getCancelToken(c.CancelRanges, c.CancelCount) {
		c.CancelRanges = append(slices.Clip(c.CancelRanges), CancelRange{FirstNumber: c.CancelCount + 1, Token: token})
	}
	c.CancelCount += count
}

// DraftCancel adds the next cancel request for the call id to draft.
func (m *Machine) DraftCancel(draft *Draft, id base.CallID) (base.CancelID, error) {
	record, err := m.ReadCall(draft, id)
	if err != nil {
		return base.CancelID{}, err
	}
	if len(draft.cancels) == 0 {
		draft.cancels, draft.cancelToken = map[base.RecordID]uint64{}, m.takeCancelToken()
	}
	draft.cancels[id.Counter]++
	return base.CancelID{CallID: id, Number: record.CancelCount + 1, Token: draft.cancelToken}, nil
}

// takeCancelToken returns a token that no discarded request has. Only applyCancels gives it back.
func (m *Machine) takeCancelToken() (token uint64) {
	token, m.cancelToken = m.cancelToken, noCancelToken
	for token == noCancelToken {
		token = m.random.Uint64()
	}
	return token
}

func (m *Machine) applyCancels(draft *Draft) {
	if len(draft.cancels) == 0 {
		return
	}
	for _, id := range listKeys(draft.cancels) {
		if c := m.loadCall(id); c != nil {
			m.requestCancel(c, base.CodeCancelled, draft.cancels[id], draft.cancelToken)
		}
	}
	m.cancelToken = draft.cancelToken
	m.onRollback(func() { m.cancelToken = noCancelToken })
}
