package protocol

import (
	"errors"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

var errPeerRetired = errors.New("the peer's incarnation was retired")

// listRetiredIncarnations leaves out the channels that only this instance's recovery has retired.
func (p *peer) listRetiredIncarnations() (retired []base.Incarnation) {
	live := p.getLiveChannel()
	for _, ch := range p.channels {
		if ch.Incarnation != 0 && (live == nil || ch.Incarnation != live.Incarnation) {
			retired = append(retired, ch.Incarnation)
		}
	}
	return slices.Compact(retired)
}

func (m *Machine) markRunsForReconcile(p *peer) {
	for _, ch := range p.channels {
		for _, r := range listByKey(ch.runs) {
			m.markForReconcile(r)
		}
	}
}

// RetirePeer declares the database of the instance name lost. It returns the calls that become in
// doubt. incarnations are those by which other instances know it, and are refused too.
func (m *Machine) RetirePeer(name string, incarnations ...base.Incarnation) ([]base.CallID, error) {
	if _, isListed := m.directory.GetInstance(name); !isListed && m.peers[name] == nil {
		return nil, newUnlistedError(name)
	}
	p := m.getPeer(name)
	if name == m.self.Name || p.session != nil && !p.session.timeouts.HasOverdueAnswer() {
		return nil, base.Errorf(base.CodeInvalidArgument, "instance %s is running and connected, so it is not lost", name)
	}
	m.fencing.NoteRetirement(name)
	if len(p.channels) == 0 && len(incarnations) == 0 {
		m.createChannel(p, 0) // Only records the retirement.
	}
	inDoubt := m.retireIncarnations(p, incarnations...)
	m.publishGeneration(name, getSuccessorGeneration(p.listRetiredIncarnations()))
	return inDoubt, nil
}

// retireIncarnations retires the live channel of p, and stores incarnations as retired too.
func (m *Machine) retireIncarnations(p *peer, incarnations ...base.Incarnation) (inDoubt []base.CallID) {
	const reason = "was retired as lost"
	if ch := p.getLiveChannel(); ch != nil {
		inDoubt = m.retireChannel(ch, reason)
	}
	for _, incarnation := range incarnations {
		if !slices.Contains(p.listRetiredIncarnations(), incarnation) {
			m.retireChannel(m.createChannel(p, incarnation), reason)
		}
	}
	return inDoubt
}

// retireChannel ends all messages on ch. Its open calls become in doubt, since "failed" would
// promise that they had no effect. Its open runs continue, and can become late results.
func (m *Machine) retireChannel(ch *channel, reason string) (inDoubt []base.CallID) {
	m.editChannel(ch)
	ch.Retired = true
	m.forceCommit()
	for _, s := range m.listSessions() {
		if s.channel == ch {
			m.closeSession(s, errPeerRetired)
		}
	}
	m.restoreAllRecords(func(key record.EvictionKey) bool { return key.Channel == ch.ID })
	for _, r := range listByKey(ch.runs) {
		if r.awaitsSignal() {
			m.endRunWait(r) // Select then finds that no signal can arrive.
		}
	}
	for _, c := range listByKey(m.calls) {
		if c.Channel == ch.ID {
			m.clearMark(c)
		}
		if c.Phase == record.PhaseBound && c.Channel == ch.ID {
			m.markInDoubt(c, "the call was sent to instance "+ch.Peer+", whose database "+reason)
			inDoubt = append(inDoubt, c.ID)
		}
	}
	m.markRunsForReconcile(ch.peer)
	return inDoubt
}
