package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// callDelivery is the volatile state of a call's current binding.
//
// The caller is responsible for a call until any status arrives, and for a cancel until a status
// names it. From then on the callee repeats each status until it is acknowledged.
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

	timer    timer
	timeouts int
	overdue  bool
	// probed says that a refusal would prove the loss of the call message.
	probed bool
	// wasRefused says that such a refusal has arrived, and that the resend is still due.
	wasRefused bool
}

// deliverCall sends whatever the callee has yet to acknowledge of c.
func (m *Machine) deliverCall(c *call) {
	d := &c.delivery
	m.indexBinding(c)
	var s *session
	if d.channel != nil {
		s = m.requireSession(d.channel)
		d.setRetrying(c.RunCounter > 0 && c.Error != nil && !c.task.method.reportsStarts)
	}
	needsCancel := c.IsCancelRequested() && !d.cancelReceived
	needsCall := !c.IsCancelRequested() && c.RunCounter == 0
	if c.credit.window != nil && (c.credit.window.session != s || c.State != base.StatePending) {
		m.releaseCredit(c)
	}
	overdue := d.overdue
	d.overdue = false
	switch {
	case s == nil, !needsCancel && !needsCall:
		m.stopTimer(&d.timer)
	case overdue && d.sentOn == s && !m.noteTimeout(s): // The timeout has closed s.
	case needsCancel && (d.sentOn != s || !d.sentCancel || overdue):
		m.sendCancel(c, s, overdue)
	case d.sentOn != s:
		if m.ensureCredit(c, s) {
			m.sendCall(c, s)
		}
	case overdue:
		m.sendProbe(c, s)
	}
}

// indexBinding lists c in the channel that may still decide it, and in no other.
func (m *Machine) indexBinding(c *call) {
	d := &c.delivery
	var ch *channel
	if c.Phase == record.PhaseBound && c.State != base.StateInDoubt {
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
	if !d.wasRefused {
		d.timeouts = 0
	}
	d.sentOn, d.sentAt, d.probed, d.wasRefused = s, m.now.Monotonic, false, false
	m.armTimer(&d.timer, m.getResendTimeout(s, d.timeouts, c.Request.Size()), c)
}

// sendCancel also stands in for a call message that has not been acknowledged.
func (m *Machine) sendCancel(c *call, s *session, isResend bool) {
	d := &c.delivery
	if isResend {
		d.timeouts++
	} else {
		d.timeouts = 0
	}
	m.send(s, &wire.Cancel{
		Sequence: c.Sequence, CallID: c.ID, Method: c.Method, Number: decidingCancel, IsDeadline: c.CancelCode == base.CodeDeadlineExceeded,
	})
	d.sentOn, d.sentCancel, d.sentAt = s, true, 0
	m.armTimer(&d.timer, m.getResendTimeout(s, d.timeouts, 0), c)
}

// sendProbe asks before the payload is sent again, so a slow callee gets no duplicate load.
func (m *Machine) sendProbe(c *call, s *session) {
	d := &c.delivery
	d.timeouts++
	d.probed = !s.mayBeTransferring(c.Request.Size())
	m.events[eventProbeSent]++
	m.send(s, &wire.Probe{Sequence: c.Sequence})
	m.armTimer(&d.timer, m.getResendTimeout(s, d.timeouts, 0), c)
}

// findBoundCall returns the open call that holds sequence on ch, or nil.
func findBoundCall(ch *channel, sequence wire.Sequence) *call {
	if c := ch.calls[sequence]; c != nil && c.Phase == record.PhaseBound && c.Channel == ch.ID && c.Sequence == sequence {
		return c
	}
	return nil
}

func (m *Machine) receiveRefusal(s *session, refusal *wire.Refusal) {
	switch c := findBoundCall(s.channel, refusal.Sequence); {
	case c == nil: // The call has finished or was bound again.
	case refusal.Code == base.CodeExpired:
		m.fence(s.peer, "had the result of call %s acknowledged, which is open in this database", c.ID)
	case c.delivery.probed && c.delivery.sentOn == s:
		m.events[eventCallResent]++
		s.hasLostMessage = true
		c.delivery.sentOn, c.delivery.probed, c.delivery.wasRefused = nil, false, true
		m.touch(c)
	}
}

func (m *Machine) receiveStatus(s *session, status *wire.Status) {
	c := findBoundCall(s.channel, status.Sequence)
	if !isExpectedStatus(s.channel, c, status) {
		m.fence(s.peer, "holds a call or cancel for %s that this database has not sent", status.CallID)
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
		s.roundTrip.addSample(m.now.Monotonic - d.sentAt)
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
	m.copyStatus(c, status)
}

// copyStatus gives c the state of its run.
func (m *Machine) copyStatus(c *call, status *wire.Status) {
	m.editCall(c)
	c.RunID, c.RunCounter, c.Attempt, c.Progress = status.RunID, status.Counter, status.Attempt, status.Progress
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

// queueAck lets an ack wait for the next frame to its peer.
func (m *Machine) queueAck(pending pendingAck) {
	s := pending.session
	if !s.isEstablished() {
		return
	}
	s.acks = append(s.acks, pending.ack)
	if pending.isUrgent || len(s.acks) >= m.limits.BatchSize {
		m.scheduleFlush(s)
	} else if !s.timer.isArmed() {
		m.armTimer(&s.timer, m.limits.AckDelay, s)
	}
}
