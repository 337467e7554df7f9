package protocol

import (
	"cmp"
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
)

var errPeerRetired = errors.New("the peer's incarnation was retired")

func (p *peer) listRetiredIncarnations() (retired []base.Incarnation) {
	for _, ch := range p.channels {
		if ch.Retired && ch.Incarnation != 0 {
			retired = append(retired, ch.Incarnation)
		}
	}
	return retired
}

// RetirePeer declares the database of the instance name lost. It returns the calls that become in
// doubt.
func (m *Machine) RetirePeer(name string) ([]base.CallID, error) {
	if _, isListed := m.directory.GetInstance(name); !isListed && m.peers[name] == nil {
		return nil, newUnlistedError(name)
	}
	p := m.getPeer(name)
	if name == m.self.Name || p.session != nil && p.session.silentSince == 0 {
		return nil, base.Errorf(base.CodeInvalidArgument, "instance %s is running and connected, so it is not lost", name)
	}
	if len(p.channels) == 0 {
		m.createChannel(p, 0) // Only records the retirement, so that a quarantine does not wait for p.
	}
	if ch := p.getLiveChannel(); ch != nil {
		return m.retireChannel(ch, "was retired as lost"), nil
	}
	return nil, nil
}

// retireChannel ends all messages on ch. Its open calls become in doubt, since "failed" would
// promise that they had no effect. Its open runs continue, and their results stay for lookup.
func (m *Machine) retireChannel(ch *channel, reason string) (inDoubt []base.CallID) {
	m.editChannel(ch)
	ch.Retired = true
	m.forceCommit()
	for _, s := range m.listSessions() {
		if s.channel == ch {
			m.closeSession(s, errPeerRetired)
		}
	}
	for _, c := range listByKey(m.calls) {
		if c.Phase == PhaseBound && c.Channel == ch.ID {
			m.events[eventCallInDoubt]++
			m.editCall(c)
			c.State = base.StateInDoubt
			c.Error = convertError(base.Errorf(base.CodeInDoubt,
				"the database of instance %s %s, so the call may or may not have taken effect; find out and run \"callkernel resolve\"", ch.Peer, reason))
			inDoubt = append(inDoubt, c.ID)
		}
	}
	for _, r := range listByKey(ch.runs) {
		m.touch(r)
	}
	return inDoubt
}

// ResolveCall gives the call id, which is in doubt, the final state that an operator established.
func (m *Machine) ResolveCall(id base.CallID, state base.State, response []byte, reason string) error {
	record, err := m.ReadCall(&Draft{}, id)
	switch err = cmp.Or(m.CheckAvailable(), err, CheckSize("response", len(response), m.limits.MaxPayloadBytes)); {
	case err != nil:
		return err
	case record.State != base.StateInDoubt:
		return base.Errorf(base.CodeInvalidArgument, "call %s is %s, not in doubt", id, record.State)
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
		m.finishCall(c, state, nil, &base.Error{Code: base.CodeCancelled, Message: reason})
		c.StoppedBy = min(c.CancelCount, decidingCancel)
	default:
		return base.Errorf(base.CodeInvalidArgument, "state %q is not final", state)
	}
	return nil
}
