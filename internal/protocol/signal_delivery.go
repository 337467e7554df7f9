package protocol

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	sessionstate "github.com/gulmarfreight/callkernel/internal/protocol/session"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// signalDelivery is the volatile state of one wire.SignalBatch of a call, on one session.
//
// Invariants: a call has at most one, and only while it has unacknowledged signals. session.signals lists the call for as
// long as it exists. The batch is repeated only after the reply to a probe has overtaken it, so a callee that is merely
// behind gets no duplicates.
type signalDelivery struct {
	call    *call
	session *session
	// lastSentNumber is that of the batch's last signal, or 0 while the batch waits for session.signals.
	lastSentNumber uint64
	// timer sets isOverdue, which adds probe to the session's next probe. The reply to that sets isUnanswered.
	timer                   timer
	probe                   probeItem
	isOverdue, isUnanswered bool
	resendCount             int
}

func (d *signalDelivery) handleTimer(m *Machine, _ *timer) {
	d.isOverdue = true
	m.markForReconcile(d.call)
}

func (d *signalDelivery) handleProbeResult(m *Machine, _ *session, _ sessionstate.ProbeResult) {
	d.isUnanswered = true
	m.markForReconcile(d.call)
}

// findSignalSession returns the session on which signals of c are due, or nil. They follow the call message.
func (m *Machine) findSignalSession(c *call) *session {
	if c.AckedSignalCount == c.SignalCount || c.delivery.channel == nil {
		return nil
	}
	s := m.requireSession(c.delivery.channel)
	if s == nil || c.RunCounter == 0 && c.delivery.sentOn != s {
		return nil
	}
	return s
}

// deliverSignals must follow deliverCall.
func (m *Machine) deliverSignals(c *call) {
	s, d := m.findSignalSession(c), c.delivery.signals
	if d != nil && (d.session != s || d.lastSentNumber != 0 && d.lastSentNumber <= c.AckedSignalCount) {
		m.endSignalDelivery(c) // The next batch takes its turn behind those of other calls.
	}
	if s == nil {
		return
	}
	if c.delivery.signals == nil {
		c.delivery.signals = &signalDelivery{call: c, session: s}
	}
	switch d = c.delivery.signals; {
	case !s.signals.Admit(c.delivery.sequence, m.getCancelLimit(s)):
	case d.lastSentNumber == 0:
		m.events[eventSignalSent]++
		m.sendSignals(d)
	case d.isUnanswered:
		m.events[eventSignalResent]++
		d.resendCount++
		m.sendSignals(d)
	case d.isOverdue:
		m.reportOverdue(s, &d.probe, d, 0)
	}
	d.isOverdue, d.isUnanswered = false, false
}

func (m *Machine) sendSignals(d *signalDelivery) {
	c := d.call
	batch := &wire.SignalBatch{Sequence: c.Sequence, After: c.AckedSignalCount}
	for _, signal := range m.storage.ListSignals(c.ID.Counter, batch.After, base.MaxSignalBytes) {
		batch.Signals, d.lastSentNumber = append(batch.Signals, signal.Signal), signal.Number
	}
	m.send(d.session, batch)
	m.withdrawOverdue(&d.probe)
	m.armTimer(&d.timer, m.getResendTimeout(d.session, d.resendCount, wire.GetPayloadBytes(batch)), d)
}

func (m *Machine) endSignalDelivery(c *call) {
	d := c.delivery.signals
	if d == nil {
		return
	}
	c.delivery.signals = nil
	m.stopTimer(&d.timer)
	m.withdrawOverdue(&d.probe)
	s := d.session
	s.signals.Remove(c.delivery.sequence, m.getCancelLimit(s), func(admitted wire.Sequence) { m.markForReconcile(s.channel.calls[admitted]) })
}

func (m *Machine) receiveSignalAck(s *session, ack *wire.SignalAck) {
	if c := m.findBoundCall(s.channel, ack.Sequence); c != nil && c.AckedSignalCount < ack.Count && ack.Count <= c.SignalCount {
		m.markCallDirty(c)
		c.AckedSignalCount = ack.Count
	}
}
