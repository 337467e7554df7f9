package protocol

import (
	"github.com/gulmarfreight/callkernel/internal/base"

	"github.com/gulmarfreight/callkernel/internal/record"
)

// DraftCancel adds the next cancel request for the call id to draft.
func (m *Machine) DraftCancel(draft *Draft, id base.CallID) (base.CancelID, error) {
	record, err := m.ReadCall(draft, id)
	if err != nil {
		return base.CancelID{}, err
	}
	if len(draft.cancels) == 0 {
		draft.cancelToken = m.takeCancelToken()
	}
	setDraftEntry(draft, &draft.cancels, id.Counter, draft.cancels[id.Counter]+1)
	return base.CancelID{CallID: id, Number: record.CancelCount + 1, Token: draft.cancelToken}, nil
}

// takeCancelToken returns a token that no discarded request has. Only applyCancels gives it back.
func (m *Machine) takeCancelToken() (token uint64) {
	token, m.cancelToken = m.cancelToken, record.NoCancelToken
	for token == record.NoCancelToken {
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
	if draft.wasRolledBack {
		return // The successor of a discarded request has the same number, so it needs another token.
	}
	m.cancelToken = draft.cancelToken
	m.onRollback(func() { m.cancelToken = record.NoCancelToken })
}
