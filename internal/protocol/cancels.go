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

// DraftCancelWithToken is DraftCancel for the only cancel of draft, which may be repeated with the same token. Only the first request
// of a call can stop it, so only that one stores token and is returned to a repetition. Any later two have the same outcome.
func (m *Machine) DraftCancelWithToken(draft *Draft, id base.CallID, token uint64) (base.CancelID, error) {
	first := base.CancelID{CallID: id, Number: decidingCancel, Token: token}
	switch stored, err := m.ReadCall(draft, id); {
	case err != nil:
		return base.CancelID{}, err
	case token == record.NoCancelToken:
	case stored.Summarize().HasCancel(first):
		return first, nil
	case stored.CancelCount == 0:
		// An earlier attempt with token may have been rolled back, so no other request may inherit it.
		draft.cancelToken, draft.wasRolledBack = token, true
		setDraftEntry(draft, &draft.cancels, id.Counter, 1)
		return first, nil
	}
	return m.DraftCancel(draft, id)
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
