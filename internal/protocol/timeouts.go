package protocol

import (
	"time"

	sessionstate "github.com/gulmarfreight/callkernel/internal/protocol/session"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// This file connects the timeouts and probes of package session to the calls and runs.

// probeOwner is a call or a run with a message that can be overdue.
type probeOwner interface {
	handleProbeResult(m *Machine, s *session, result sessionstate.ProbeResult)
}

type probeItem = sessionstate.ProbeItem[probeOwner]

// getResendTimeout returns how long to wait for the answer to a message with payloadBytes, after
// timeoutCount consecutive timeouts.
func (m *Machine) getResendTimeout(s *session, timeoutCount, payloadBytes int) time.Duration {
	return s.timeouts.GetResendTimeout(m.now.Monotonic, timeoutCount, payloadBytes)
}

// noteTimeout records an overdue answer. If the peer has been unresponsive for too long, it closes s
// and returns false.
func (m *Machine) noteTimeout(s *session) (isOpen bool) {
	if !s.closed && !s.timeouts.NoteTimeout(m.now.Monotonic) {
		m.events[eventSessionTimedOut]++
		m.closeSession(s, errPeerUnresponsive)
	}
	return !s.closed
}

// isUnresponsive reports whether new calls should stay unbound rather than be bound to s. On a
// channel without open records the overdue answer can be long past, so the next call tests it.
func (m *Machine) isUnresponsive(s *session) bool {
	return s.timeouts.IsUnresponsive(m.now.Monotonic) && s.channel.hasOpenRecords()
}

// isBehind reports whether an answer of the peer of s is overdue, for no other apparent reason than its queue.
func (m *Machine) isBehind(s *session) bool {
	return s.prober.CountOverdue() > 0 && !s.timeouts.IsLossy(m.now.Monotonic)
}

// withdrawOverdue removes a message from the next probe.
func (m *Machine) withdrawOverdue(item *probeItem) {
	if wasOverdue := item.Reset(); wasOverdue {
		m.requestBinding() // The peer may no longer be behind.
	}
}

// reportOverdue adds a message to the next probe of s. sequence is 0 unless the probe has to ask about a call.
func (m *Machine) reportOverdue(s *session, item *probeItem, owner probeOwner, sequence wire.Sequence) {
	if delay := s.timeouts.GetRepeatDelay(m.now.Monotonic); delay > 0 && s.prober.CountOverdue() == 0 {
		m.armTimer(&s.probeTimer, delay, s)
	}
	s.prober.Add(item, owner, sequence)
	m.markForReconcile(s)
}

// reconcile sends the probe that is due. A peer of version 2 gets a Report, whose answer also follows all earlier ones.
func (s *session) reconcile(m *Machine) {
	if !s.isEstablished() || s.probeTimer.isArmed() {
		return
	}
	probe, repeatCount := s.prober.NextProbe()
	if probe == nil || !m.noteTimeout(s) {
		return
	}
	m.events[eventProbeSent]++
	m.send(s, probe)
	m.armTimer(&s.probeTimer, max(m.getResendTimeout(s, repeatCount+1, 0), s.timeouts.GetRepeatDelay(m.now.Monotonic)), s)
}

func (m *Machine) receiveProbeReply(s *session, reply *wire.BatchProbeReply) {
	if s.prober.ReceiveReply(reply, func(owner probeOwner, result sessionstate.ProbeResult) { owner.handleProbeResult(m, s, result) }) {
		m.stopTimer(&s.probeTimer)
		m.requestBinding()
		m.markForReconcile(s)
	}
}

func (m *Machine) receiveReportAck(s *session, ack *wire.ReportAck) {
	m.fencing.NoteReportAck(s.peer.name, ack.Commit)
}

// receiveBatchProbe keeps only the latest probe of a batch, so a queue of repetitions costs one reply.
func (m *Machine) receiveBatchProbe(s *session, probe *wire.BatchProbe) {
	s.receivedProbe = probe
	m.scheduleFlush(s)
}

// replyToBatchProbe runs last in Release, so the reply follows every status and ack of the batch.
func (m *Machine) replyToBatchProbe(s *session) {
	probe := s.receivedProbe
	if s.receivedProbe = nil; probe == nil || !s.isEstablished() {
		return
	}
	reply := &wire.BatchProbeReply{Number: probe.Number}
	for _, sequence := range probe.Sequences {
		switch r := s.channel.runs[sequence]; {
		case !s.channel.Received.Contains(sequence):
			s.timeouts.NoteLoss(m.now.Monotonic)
			reply.Missing = append(reply.Missing, sequence)
		case r != nil && (r.sentOn != s || s.outbox.MayBeTransferring(r.Response.Size())):
			m.takeOverDelivery(r, s)
			reply.Held = append(reply.Held, sequence)
		}
	}
	s.outbox.SendAfterAcks(m.getHeader(s), reply)
}
