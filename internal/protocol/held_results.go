package protocol

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A final state commits together with its result hook. If that hook reads an unconfirmed call, the engine rolls the transaction back,
// and the machine ignores the final status like a lost message until the confirmation has committed (journal/held-results.md).

// heldResults outlasts rollbacks.
type heldResults struct {
	isHeld map[base.RecordID]bool
	// byUnconfirmedCall has the held calls, by the call that their hooks have read.
	byUnconfirmedCall map[base.RecordID][]base.RecordID
}

// HoldResult follows the result hook of job, which has read the unconfirmed call unconfirmedID in the transaction that finishes its call.
// It reports whether that transaction has to be rolled back. A call that has not finished through a status cannot be held.
func (m *Machine) HoldResult(job Job, unconfirmedID base.CallID) bool {
	held, id, unconfirmed := &m.early.held, job.Call.ID.Counter, m.calls[unconfirmedID.Counter]
	if held.isHeld[id] || job.Call.RunCounter == 0 || unconfirmed == nil || unconfirmed.ID != unconfirmedID {
		return false
	}
	if held.isHeld == nil {
		*held = heldResults{isHeld: map[base.RecordID]bool{}, byUnconfirmedCall: map[base.RecordID][]base.RecordID{}}
	}
	held.isHeld[id] = true
	held.byUnconfirmedCall[unconfirmedID.Counter] = append(held.byUnconfirmedCall[unconfirmedID.Counter], id)
	return true
}

// isResultHeld reports whether status has to be ignored.
func (m *Machine) isResultHeld(status *wire.Status) bool {
	return status.State.IsFinal() && m.early.held.isHeld[status.CallID.Counter]
}

// releaseResults asks again for the final statuses that have waited for the call confirmed, whose committed record has no mark.
func (m *Machine) releaseResults(confirmed *call) {
	held := &m.early.held
	for _, id := range held.byUnconfirmedCall[confirmed.ID.Counter] {
		delete(held.isHeld, id)
		if c := m.calls[id]; c != nil && c.delivery.channel != nil { // The callee repeats the status in any case.
			if s := m.requireSession(c.delivery.channel); s != nil {
				m.events[eventProbeSent]++
				m.send(s, &wire.Probe{Sequence: c.Sequence})
			}
		}
	}
	delete(held.byUnconfirmedCall, confirmed.ID.Counter)
}
