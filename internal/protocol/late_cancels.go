package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A run outlasts the recovery of its caller, whose call is then in doubt and has no channel. Its cancel therefore names the call's id.

const lateCancelInterval = time.Second

// deliverLateCancel repeats the cancel of c while that is in doubt and may have an open run. Like sendLateDependency, it tells every
// connected instance of the service.
func (m *Machine) deliverLateCancel(c *call) {
	mayHaveRun := c.Risk == record.RiskOfRun || c.Risk == record.RiskOfUnlistedRun
	if c.State != base.StateInDoubt || !c.Inherited || !mayHaveRun || !c.IsCancelRequested() {
		return
	}
	for _, name := range m.rankings.Get(c.Method.Service) {
		if p := m.peers[name]; p != nil && p.session != nil && p.session.hasVersion7() && m.isReady() {
			m.send(p.session, &wire.LateCancel{
				CallID: c.ID, Number: record.DecidingCancel, IsDeadline: c.CancelCode == base.CodeDeadlineExceeded, IsResumable: c.mayBeRepeatedByParent(),
			})
		}
	}
	m.armTimer(&c.delivery.timer, lateCancelInterval, c)
}

func (m *Machine) receiveLateCancel(s *session, cancel *wire.LateCancel) {
	r := m.findRetiredRun(s, cancel.CallID)
	if r != nil {
		r = m.findRun(r.channel, r.Sequence) // It restores an evicted run.
	}
	if r != nil && r.CancelNumber == 0 && !r.State.IsFinal() {
		m.cancelOpenRun(r, &wire.Cancel{Number: cancel.Number, IsDeadline: cancel.IsDeadline, IsResumable: cancel.IsResumable})
	}
}
