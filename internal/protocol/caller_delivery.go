package protocol

import (
	"math/bits"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	sessionstate "github.com/gulmarfreight/callkernel/internal/protocol/session"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// callDelivery is the volatile state of a call's current binding.
//
// The caller is responsible for a call until any status arrives or a probe's reply lists it as held, and for a
// cancel until a status names it. From then on the callee delivers each status until it is acknowledged.
type callDelivery struct {
	channel  *channel
	sequence wire.Sequence
	// isRetrying says that channel.retryingCallCount includes the call.
	isRetrying bool

	// sentOn is the session that carried the call, or the cancel if sentCancel is set.
	sentOn     *session
	sentCancel bool
	// sentAt is 0 if the next status is no valid round-trip sample.
	sentAt         time.Duration
	cancelReceived bool
	// cancelWindow lists the cancel, or is nil.
	cancelWindow *window

	// timer sets isOverdue, which adds probe to the session's next probe. The reply to that sets isUnanswered.
	timer                   timer
	probe                   probeItem
	isOverdue, isUnanswered bool
	resendCount             int
	// canProveLoss says that the call message is not in the transport, where a probe could overtake it.
	canProveLoss bool
	// isMissing says that its loss was proven, and that the resend is still due.
	isMissing bool
	// isHeld says that the SendGate has refused the call.
	isHeld bool
	// signals is nil unless a batch of signals is due or unanswered.
	signals *signalDelivery
}

func (d *callDelivery) setRetrying(isRetrying bool) {
	switch {
	case isRetrying && !d.isRetrying:
		d.channel.retryingCallCount++
	case !isRetrying && d.isRetrying:
		d.channel.retryingCallCount--
	}
	d.isRetrying = isRetrying
}

// deliverCall sends whatever the callee has yet to acknowledge of c.
func (m *Machine) deliverCall(c *call) {
	d := &c.delivery
	m.indexBinding(c)
	var s *session
	if d.channel != nil {
		s = m.requireSession(d.channel)
		d.setRetrying(c.RunCounter > 0 && c.Error != nil && !c.task.method.balancer.IsLong())
	}
	needsCancel := c.IsCancelRequested() && !d.cancelReceived
	needsCall := !c.IsCancelRequested() && c.RunCounter == 0
	if c.credit.window != nil && (c.credit.window.session != s || c.State != base.StatePending) {
		m.releaseCredit(c)
	}
	if d.cancelWindow != nil && (!needsCancel || d.cancelWindow.session != s) {
		m.releaseCancel(c)
	}
	isOverdue, isUnanswered := d.isOverdue, d.isUnanswered
	d.isOverdue, d.isUnanswered = false, false
	switch hasOutcome := m.reconcilePermit(c, s); {
	case s == nil, hasOutcome, !needsCancel && !needsCall, needsCancel && !m.admitCancel(c, s):
		m.stopTimer(&d.timer)
		m.withdrawOverdue(&d.probe)
	case needsCancel && (d.sentOn != s || !d.sentCancel || isUnanswered):
		m.sendCancel(c, s)
	case d.sentOn != s:
		if m.passesSendGate(c) && m.ensureCredit(c, s) {
			m.sendCall(c, s)
		}
	case isUnanswered:
		m.sendProbe(c, s)
	case isOverdue && needsCancel:
		m.reportOverdue(s, &d.probe, c, 0)
	case isOverdue:
		d.canProveLoss = !s.outbox.MayBeTransferring(c.Request.Size())
		m.reportOverdue(s, &d.probe, c, c.Sequence)
	}
	m.probeInheritedMark(c, s)
	m.deliverLateCancel(c)
}

// awaitAnswer starts the timeout of a message about c that was just sent on s.
func (m *Machine) awaitAnswer(c *call, s *session, payloadBytes int) {
	m.withdrawOverdue(&c.delivery.probe)
	m.armTimer(&c.delivery.timer, m.getResendTimeout(s, c.delivery.resendCount, payloadBytes), c)
}

func (c *call) handleProbeResult(m *Machine, s *session, result sessionstate.ProbeResult) {
	switch {
	case result == sessionstate.Held: // The callee has taken over.
	case result == sessionstate.Missing && c.delivery.canProveLoss:
		m.noteMissingCall(s, c)
	default:
		c.delivery.isUnanswered = true
		m.markForReconcile(c)
	}
}

func (m *Machine) noteMissingCall(s *session, c *call) {
	m.events[eventCallResent]++
	s.timeouts.NoteLoss(m.now.Monotonic)
	c.delivery.sentOn, c.delivery.canProveLoss, c.delivery.isMissing = nil, false, true
	m.markForReconcile(c)
}

// indexBinding lists c in the channel that may still decide it, and in no other.
func (m *Machine) indexBinding(c *call) {
	d := &c.delivery
	var ch *channel
	if c.Phase == record.PhaseBound && c.State != base.StateInDoubt && !c.IsEvicted {
		ch = m.getChannel(c.Channel)
	}
	if ch == d.channel && (ch == nil || c.Sequence == d.sequence) {
		return
	}
	if d.channel != nil {
		delete(d.channel.calls, d.sequence)
		d.setRetrying(false)
	}
	m.stopTimer(&d.timer)
	m.releaseCancel(c)
	m.endSignalDelivery(c)
	m.withdrawOverdue(&d.probe)
	*d = callDelivery{channel: ch, sequence: c.Sequence}
	if ch != nil {
		ch.calls[c.Sequence] = c
	}
}

func (m *Machine) sendCall(c *call, s *session) {
	if !c.Request.Load(m.storage, c.ID.Counter, record.RequestSlot) {
		return
	}
	options := c.GetOptions()
	m.events[eventCallSent]++
	m.outputs.call = wire.Call{
		Sequence: c.Sequence, CallID: c.ID, Method: c.Method, Shard: c.Shard, Lane: c.credit.lane,
		Deadline: options.Deadline, Metadata: options.Metadata, Request: c.Request.Data, Terms: m.buildCallTerms(c, s),
	}
	m.send(s, &m.outputs.call)
	d := &c.delivery
	// A resend keeps the backoff, since a callee with a full disk loses every copy.
	if d.resendCount++; !d.isMissing {
		d.resendCount = 0
	}
	d.sentOn, d.sentAt, d.canProveLoss, d.isMissing = s, m.now.Monotonic, false, false
	m.awaitAnswer(c, s, c.Request.Size())
}

// sendCancel also stands in for a call message that has not been acknowledged.
func (m *Machine) sendCancel(c *call, s *session) {
	d := &c.delivery
	if d.resendCount++; d.sentOn == s && d.sentCancel {
		m.events[eventCancelResent]++
	} else {
		d.resendCount = 0
	}
	m.send(s, &wire.Cancel{
		Sequence: c.Sequence, CallID: c.ID, Method: c.Method, Number: record.DecidingCancel, IsDeadline: c.CancelCode == base.CodeDeadlineExceeded,
		IsResumable: c.mayBeRepeatedByParent(),
	})
	d.sentOn, d.sentCancel, d.sentAt, d.canProveLoss = s, true, 0, false
	m.awaitAnswer(c, s, 0)
}

// sendProbe asks for a status that was lost.
func (m *Machine) sendProbe(c *call, s *session) {
	d := &c.delivery
	d.resendCount++
	d.canProveLoss = !s.outbox.MayBeTransferring(c.Request.Size())
	m.events[eventProbeSent]++
	m.send(s, &wire.Probe{Sequence: c.Sequence})
	m.awaitAnswer(c, s, 0)
}

// findBoundCall returns the open call that holds sequence on ch, or nil.
func (m *Machine) findBoundCall(ch *channel, sequence wire.Sequence) *call {
	if c := ch.calls[sequence]; c != nil && c.Phase == record.PhaseBound && c.Channel == ch.ID && c.Sequence == sequence {
		return c
	}
	return m.findEvictedCall(ch, sequence)
}

func (m *Machine) receiveRefusal(s *session, refusal *wire.Refusal) {
	switch c := m.findBoundCall(s.channel, refusal.Sequence); {
	case c == nil: // The call has finished or was bound again.
	case refusal.Code == base.CodeExpired:
		m.fence(s.peer, "had the result of call %s acknowledged, which is open in this database", c.ID)
	case !m.receiveOpenAnswer(c, refusal.CallerEpoch): // The refusal is obsolete.
	case c.delivery.canProveLoss && c.delivery.sentOn == s:
		m.noteMissingCall(s, c)
	}
}

func (m *Machine) receiveStatus(s *session, status *wire.Status) {
	c := m.findBoundCall(s.channel, status.Sequence)
	if !isExpectedStatus(s.channel, c, status) {
		m.fence(s.peer, "holds a call or cancel for %s that this database has not sent", status.CallID)
		return
	}
	if c != nil && !status.State.IsFinal() && !m.receiveOpenAnswer(c, status.CallerEpoch) {
		m.events[eventStaleStatusDropped]++
		return
	}
	if c != nil && status.Counter > c.RunCounter {
		m.applyStatus(s, c, status)
	} else {
		m.events[eventStaleStatusDropped]++
	}
	ack := wire.Ack{Sequence: status.Sequence, Counter: status.Counter}
	if status.State.IsFinal() {
		ack.Counter = wire.AckFinal
	}
	m.transaction.acks = append(m.transaction.acks, pendingAck{session: s, ack: ack, isUrgent: status.AckNow})
}

// isExpectedStatus reports whether this database has committed everything that status answers.
func isExpectedStatus(ch *channel, c *call, status *wire.Status) bool {
	if c == nil {
		return status.Sequence <= ch.LastSequence
	}
	return c.ID == status.CallID && (status.State != base.StateCancelled || c.IsCancelRequested() || isExpiryStatus(c, status))
}

func (m *Machine) applyStatus(s *session, c *call, status *wire.Status) {
	d := &c.delivery
	if d.sentAt != 0 && d.sentOn == s {
		s.timeouts.AddRoundTrip(m.now.Monotonic - d.sentAt)
		m.sampleLatency(c, status)
	}
	d.sentAt, d.cancelReceived = 0, status.CancelNumber != 0
	if status.State != base.StatePending {
		m.releaseCredit(c) // Now, so that this transaction can bind the next call.
	}
	if status.Rejected && status.Error != nil {
		m.noteRejection(s, c.task.method, status.Error.Code)
		m.unbindCall(c, status.Error)
		return
	}
	delete(c.task.method.suspendedChildren, c.ID.Counter)
	m.copyStatus(c, status)
}

// copyStatus gives c the state of its run.
func (m *Machine) copyStatus(c *call, status *wire.Status) {
	m.editCall(c)
	c.RunID, c.RunCounter, c.Attempt, c.Progress = status.RunID, status.Counter, status.Attempt, status.Progress
	c.HasNoEffect, c.RecordsStarts = status.HasNoEffect, status.RecordsStarts && m.hasFormat(record.Format9)
	if status.State.IsFinal() {
		c.noteKeptSignals(status)
	}
	switch {
	case status.State == base.StateCancelled:
		m.applyDeadline(c) // Without a cancel request, the callee has noticed the deadline first.
		m.finishCancelled(c, status.CancelNumber)
	case status.State.IsFinal():
		m.finishCall(c, status.State, status.Response, status.Error)
	default:
		c.State, c.Error = status.State, status.Error
	}
	m.reportCompensationCall(c)
}

// pendingAck acknowledges a status once the transaction that applied it has committed.
type pendingAck struct {
	session  *session
	ack      wire.Ack
	isUrgent bool
}

// fullDelayAcks is the number of acks that may wait for the whole of Limits.AckDelay.
const fullDelayAcks = 8

// queueAck lets an ack wait for the next frame to its peer. The callee keeps each run in memory until then, so the
// delay halves whenever the number of waiting acks doubles.
func (m *Machine) queueAck(pending pendingAck) {
	s := pending.session
	if !s.isEstablished() {
		return
	}
	delayedCount := s.outbox.DelayAck(pending.ack)
	delay := m.limits.AckDelay >> bits.Len(uint(delayedCount/fullDelayAcks))
	switch {
	case pending.isUrgent || delayedCount >= m.limits.BatchSize || m.awaitsOwnAcks(s.peer):
		m.scheduleFlush(s)
	case !s.timer.isArmed() || m.now.Monotonic+delay < s.timer.at:
		m.armTimer(&s.timer, delay, s)
	}
}
