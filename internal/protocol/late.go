package protocol

import (
	"cmp"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/recovery"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// When one side of a channel takes a new incarnation, its runs can still settle calls that are in
// doubt. A result that was never acknowledged stays resident, and is pushed on the next channel as
// a late result. Any other retained record is listed only for a peer that recovers and asks.

// hasOutcomeForCaller reports whether the run decides its call.
func hasOutcomeForCaller(r *record.RunRecord) bool { return !r.Rejected && !r.Abandoned }

// getDeliveryChannel returns the channel that carries the status of r, or nil if nobody needs it.
func (r *run) getDeliveryChannel() *channel {
	switch {
	case !r.channel.Retired:
		return r.channel
	case r.State.IsFinal() && (hasOutcomeForCaller(&r.RunRecord) || r.HadChildren):
		return r.channel.peer.getLiveChannel()
	}
	return nil
}

func (m *Machine) receiveLateResult(s *session, result *wire.LateResult) {
	if result.Status.State.IsFinal() {
		m.applyLateResult(s, result)
	} else if c := m.findCallInDoubt(result.Status.CallID); c != nil { // The run was abandoned after it had made children.
		m.noteRisk(c, record.RiskOfChildren)
	}
	m.sendAfterCommit(s, &wire.LateAck{RunID: result.Status.RunID})
}

func (m *Machine) findCallInDoubt(id base.CallID) *call {
	if c := m.calls[id.Counter]; c != nil && c.ID == id && c.State == base.StateInDoubt {
		return c
	}
	return nil
}

// applyLateResult needs no match of channel or sequence: however often a call was bound, at most
// one of its runs was not rejected, unless the caller ran on a database that was rolled back.
func (m *Machine) applyLateResult(s *session, result *wire.LateResult) {
	status := &result.Status
	run := recovery.NewPeerRun(m.self.Name, s.peer.name, result)
	switch c := m.findCallInDoubt(status.CallID); {
	case c != nil && status.State.IsFinal():
		m.finishInDoubtCall(s, c, result)
		if m.recovery != nil {
			m.recovery.NoteRecoveredCall(run)
		}
	case c != nil:
		m.noteRisk(c, record.RiskOfRun)
		if m.recovery != nil {
			m.recovery.NoteOpenRun(run)
		}
	default:
		if contains, ok := m.containsPosition(base.Position{Epoch: status.CallID.Epoch, Commit: status.CallID.Counter}); contains {
			m.checkPeerRun(run)
		} else if ok {
			m.reportLostCall(run)
		}
	}
}

// checkPeerRun reports a run that has or may get an effect, if the outcome of its call does not come from it.
func (m *Machine) checkPeerRun(run recovery.PeerRun) {
	if m.recovery != nil {
		m.recovery.CheckPeerRun(run)
	} else if run.IsExtraEffect(recoveryInstance{m}) {
		m.warnOfPeerRun("a peer ran a call whose state does not come from that run", run)
	}
}

func (m *Machine) reportLostCall(run recovery.PeerRun) {
	if m.recovery != nil {
		m.recovery.NoteLostCall(run)
	} else {
		m.warnOfPeerRun("a peer ran a call that was made in lost commits", run)
	}
}

func (m *Machine) warnOfPeerRun(message string, run recovery.PeerRun) {
	m.log.logger.Warn(message, "call", run.CallID, "method", run.Method, "peer", run.Callee, "state", run.State)
}

func (m *Machine) finishInDoubtCall(s *session, c *call, result *wire.LateResult) {
	status := &result.Status
	m.events[eventLateResultApplied]++
	m.editCall(c)
	if m.GetPeerName(c.Channel) != s.peer.name {
		c.Channel, c.Sequence = s.channel.ID, 0 // The channel only names the callee.
	}
	c.Risk = record.NoRisk
	if c.Inherited {
		c.RecoveredBinding = record.Binding{ChannelTag: result.ChannelTag, Sequence: status.Sequence}
	}
	if status.State == base.StateCancelled { // The request may be among the lost commits.
		cause := cmp.Or(status.Error, &base.Error{Code: base.CodeCancelled})
		c.CancelCode, c.CancelCount = cause.Code, max(c.CancelCount, status.CancelNumber)
	}
	m.copyStatus(c, status)
}

func (m *Machine) receiveLateAck(s *session, ack *wire.LateAck) {
	if r := m.runs[ack.RunID]; r != nil && r.channel.Retired && r.getDeliveryChannel() == s.channel {
		r.ackedCounter = r.Counter
		m.markForReconcile(r)
	}
}
