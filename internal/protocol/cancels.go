package protocol

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// DraftCancel adds the next cancel request for the call id and for each of its re-drives to draft. It returns that of the latest call.
func (m *Machine) DraftCancel(draft *Draft, id base.CallID) (base.CancelID, error) {
	calls, err := m.readRedriveChain(draft, id)
	if err != nil {
		return base.CancelID{}, err
	}
	if len(draft.cancels) == 0 {
		draft.cancelToken = m.takeCancelToken()
	}
	return draft.addCancels(calls), nil
}

// DraftCancelWithToken is DraftCancel for the only cancel of draft, which may be repeated with the same token. Only the first request
// of a call can stop it, so only that one stores token and is returned to a repetition. Any later two have the same outcome.
func (m *Machine) DraftCancelWithToken(draft *Draft, id base.CallID, token uint64) (base.CancelID, error) {
	calls, err := m.readRedriveChain(draft, id)
	if err != nil {
		return base.CancelID{}, err
	}
	latest := &calls[len(calls)-1]
	switch first := (base.CancelID{CallID: latest.ID, Number: record.DecidingCancel, Token: token}); {
	case token == record.NoCancelToken:
	case latest.Summarize().HasCancel(first):
		return first, nil
	case latest.CancelCount == 0:
		// An earlier attempt with token may have been rolled back, so no other request may inherit it.
		draft.cancelToken, draft.wasRolledBack = token, true
		return draft.addCancels(calls), nil
	}
	return m.DraftCancel(draft, id)
}

// readRedriveChain returns the call id, followed by its re-drive, the re-drive of that, and so on. It returns CodeExpired if one of
// them has expired, since that may be done or have an open re-drive.
func (m *Machine) readRedriveChain(draft *Draft, id base.CallID) (calls []record.CallRecord, _ error) {
	for {
		call, err := m.ReadCall(draft, id)
		if len(calls) > 0 && base.GetCode(err) == base.CodeExpired {
			return nil, base.Errorf(base.CodeExpired, "call %s was re-driven, and the retention of the re-drive %s has ended, so its outcome is unknown; "+
				"if that has an open re-drive, cancel it by its own id, which a search by label or key finds", calls[0].ID, id)
		}
		if calls = append(calls, call); err != nil || call.RedrivenAs.IsZero() {
			return calls, err
		}
		id = call.RedrivenAs
	}
}

// addCancels adds one request for each of calls, and returns the last.
func (d *Draft) addCancels(calls []record.CallRecord) (last base.CancelID) {
	for index := range calls {
		call := &calls[index]
		setDraftEntry(d, &d.cancels, call.ID.Counter, d.cancels[call.ID.Counter]+1)
		last = base.CancelID{CallID: call.ID, Number: call.CancelCount + 1, Token: d.cancelToken}
	}
	return last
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
	if read := draft.lastEvicted; read != nil && draft.cancels[read.ID.Counter] > 0 && m.calls[read.ID.Counter] == nil {
		m.addCall(read)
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
