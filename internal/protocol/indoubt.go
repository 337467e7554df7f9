package protocol

import (
	"cmp"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// markInDoubt stops an open call until a late result or ResolveCall. The call counts as bound, even
// without a channel, since no cancel or deadline may end it locally. It keeps its ordering key.
func (m *Machine) markInDoubt(c *call, cause string) {
	m.events[eventCallInDoubt]++
	m.editCall(c)
	m.removeFromBacklog(c)
	c.State, c.Phase = base.StateInDoubt, record.PhaseBound
	c.Error = &base.Error{Code: base.CodeInDoubt, Message: cause + `, so it may or may not have taken effect; find out and run "callkernel resolve"`}
	m.updateTimerEntry(c)
}

// ResolveCall gives the call id, which is in doubt, the state that an operator established.
// StatePending says that it never took effect and is to be sent.
func (m *Machine) ResolveCall(id base.CallID, state base.State, response []byte, reason string) error {
	stored, err := m.ReadCall(&Draft{}, id)
	err = cmp.Or(m.CheckAvailable(), err, record.CheckSize("response", len(response), m.limits.MaxPayloadBytes))
	switch {
	case err != nil:
		return err
	case stored.State != base.StateInDoubt:
		return base.Errorf(base.CodeInvalidArgument, "call %s is %s, not in doubt", id, stored.State)
	case state != base.StateDone && len(response) > 0:
		return base.Errorf(base.CodeInvalidArgument, "a call that is %s has no response", state)
	}
	c := m.calls[id.Counter]
	reason = truncateText(cmp.Or(reason, "resolved by an operator"), base.MaxTextBytes)
	switch state {
	case base.StateDone:
		m.finishCall(c, state, response, nil)
	case base.StateFailed:
		m.finishCall(c, state, nil, &base.Error{Code: base.CodeResolved, Message: reason})
	case base.StateCancelled:
		m.finishCall(c, state, nil, &base.Error{Code: cmp.Or(c.CancelCode, base.CodeCancelled), Message: reason})
		c.StoppedBy = min(c.CancelCount, decidingCancel)
	case base.StatePending:
		m.reopenCall(c)
	default:
		return base.Errorf(base.CodeInvalidArgument, "state %q is neither final nor pending", state)
	}
	return nil
}

// reopenCall treats c like a new call. Since it never finished, none of its hooks can have run.
func (m *Machine) reopenCall(c *call) {
	m.clearBinding(c, nil)
	c.State, c.Inherited, c.Attempt, c.Progress = base.StatePending, false, 0, ""
	if c.IsCancelRequested() {
		m.finishCancelled(c, decidingCancel)
	} else {
		m.dispatchCall(c)
	}
}
