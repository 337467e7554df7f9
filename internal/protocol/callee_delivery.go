package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	sessionstate "github.com/gulmarfreight/callkernel/internal/protocol/session"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A call is small if the standing credit covers smallCallDivisor like it.
const smallCallDivisor = 4

// runDelivery is the volatile state of sending a run's status. After a restart, the latest status
// of each resident run is sent again.
type runDelivery struct {
	sentOn       *session
	sentCounter  uint64
	ackedCounter uint64
	// sentAt is 0 if the next ack is no valid round-trip sample.
	sentAt time.Duration
	// announced says that the caller may have stopped probing, so that only a resend repairs a loss.
	announced bool
	// isStatusRequested says that the caller has asked for the status.
	isStatusRequested bool
	// reportStartAt is when the first status is due if it reports only the start, or 0 before that.
	reportStartAt time.Duration

	// resendTimer sets isOverdue, which adds probe to the session's next probe. The reply to that sets isUnanswered.
	resendTimer             timer
	probe                   probeItem
	isOverdue, isUnanswered bool
	resendCount             int
}

func (r *run) needsDelivery() bool {
	return r.ackedCounter < r.Counter && r.getDeliveryChannel() != nil
}

// deliverStatus sends r's status if the caller lacks it. The arrival of a call is not reported
// unless the caller asks, since its start or its result usually follows at once.
func (m *Machine) deliverStatus(r *run) {
	isRequested, isOverdue, isUnanswered := r.isStatusRequested, r.isOverdue, r.isUnanswered
	r.isStatusRequested, r.isOverdue, r.isUnanswered = false, false, false
	var s *session
	hasUpdate := r.needsDelivery() && r.State != base.StatePending
	if ch := r.getDeliveryChannel(); ch != nil && r.State != 0 && (isRequested || hasUpdate) {
		s = m.requireSession(ch)
	}
	switch {
	case s == nil:
		m.stopTimer(&r.resendTimer)
		m.withdrawOverdue(&r.probe)
	case !isRequested && m.delayStartReport(r, s):
		m.armTimer(&r.resendTimer, r.reportStartAt-m.now.Monotonic, r)
	case r.sentOn != s || r.sentCounter != r.Counter:
		r.resendCount = 0
		m.sendStatus(r, s)
	case !isRequested && !isOverdue && !isUnanswered: // The status was sent on s, and its ack is not due yet.
	case s.outbox.MayBeTransferring(r.Response.Size()):
		m.armTimer(&r.resendTimer, m.limits.MaxResendTimeout, r)
	case isRequested || isUnanswered:
		m.events[eventStatusResent]++
		r.resendCount++
		m.sendStatus(r, s)
	default:
		m.reportOverdue(s, &r.probe, r, 0)
	}
}

func (r *run) handleProbeResult(m *Machine, _ *session, _ sessionstate.ProbeResult) {
	r.isUnanswered = true
	m.markForReconcile(r)
}

// takeOverDelivery records that the caller stops probing for r, so a status that is lost must be noticed here.
func (m *Machine) takeOverDelivery(r *run, s *session) {
	r.announced = true
	if r.sentOn == s {
		m.armTimer(&r.resendTimer, m.limits.MaxResendTimeout, r)
	}
}

// delayStartReport reports whether the status of r says only that it has started, and can wait. A result
// within Limits.StartReportDelay then saves that message, the caller's commit of it and an immediate ack.
//
// The call holds credit until the caller learns of its start. So only one report per session waits at a
// time, and only for a call that uses a small part of the standing credit.
func (m *Machine) delayStartReport(r *run, s *session) bool {
	if r.announced || r.State != base.StateRunning || r.Progress != "" || r.Error != nil || r.CancelNumber != 0 {
		return false
	}
	now := m.now.Monotonic
	if r.reportStartAt == 0 {
		r.reportStartAt = now
		isSmall := m.creditLimits.Standing.Covers(wire.Credit{Calls: smallCallDivisor, Bytes: smallCallDivisor * r.Request.Size()})
		if r.isFresh && isSmall && !s.hasDelayedStartReport() {
			r.reportStartAt, s.lastDelayedRun = now+m.limits.StartReportDelay, r.Sequence
		}
	}
	return now < r.reportStartAt
}

func (s *session) hasDelayedStartReport() bool {
	r := s.channel.runs[s.lastDelayedRun]
	return r != nil && !r.announced
}

func buildStatus(r *record.RunRecord) wire.Status {
	if r.IsPurged && r.State == base.StateDone { // Only a recovery asks for it. Without the response, the call must stay in doubt.
		return wire.Status{Sequence: r.Sequence, CallID: r.CallID, RunID: r.ID, Counter: r.Counter, State: base.StateRunning, Attempt: r.Attempt}
	}
	return wire.Status{
		Sequence: r.Sequence, CallID: r.CallID, RunID: r.ID, Counter: r.Counter, State: r.State,
		Attempt: r.Attempt, CancelNumber: r.CancelNumber, Rejected: r.Rejected,
		Progress: r.Progress, Error: r.Error, Response: r.Response.Data,
	}
}

func (m *Machine) sendStatus(r *run, s *session) {
	if !r.Response.Load(m.storage, r.ID, record.ResponseSlot) {
		return
	}
	status := &m.outputs.status
	*status = buildStatus(&r.RunRecord)
	if r.channel.Retired {
		r.announced = true // The caller does not probe for a call that is in doubt.
		if r.Abandoned {
			status.State = base.StateRunning // Its failure is not the outcome of the call.
		}
		m.send(s, &wire.LateResult{ChannelTag: r.channel.ComputeIncomingTag(m.meta.Incarnation), Method: r.Method, Status: *status})
	} else {
		status.AckNow, status.CallerEpoch = r.announced, s.getCallerEpoch()
		status.HasNoEffect, status.FirstLostSignal = r.HasNoEffect, r.getFirstLostSignal()
		status.RecordsStarts = r.HasNoEffect && r.RecordsStarts && s.hasVersion7()
		m.send(s, status)
	}
	timeout := m.getResendTimeout(s, r.resendCount, r.Response.Size())
	r.sentAt = 0
	if !r.announced {
		timeout += m.limits.AckDelay + m.limits.MaxResendTimeout
	} else if r.resendCount == 0 {
		r.sentAt = m.now.Monotonic
	}
	r.sentOn, r.sentCounter, r.announced = s, r.Counter, true
	m.withdrawOverdue(&r.probe)
	m.armTimer(&r.resendTimer, timeout, r)
}

func (r *run) handleTimer(m *Machine, _ *timer) {
	r.isOverdue = true
	m.markForReconcile(r)
}

// replyToProbe answers a probe or a duplicate from the run, or with a refusal if there is none.
func (m *Machine) replyToProbe(s *session, sequence wire.Sequence) (hasRun bool) {
	if r := m.findRun(s.channel, sequence); r != nil {
		r.isStatusRequested = true
		m.markForReconcile(r)
		return true
	}
	code := base.CodeUnknownCall
	if s.channel.Received.Contains(sequence) {
		code = base.CodeExpired
	} else {
		s.timeouts.NoteLoss(m.now.Monotonic)
	}
	m.sendAfterCommit(s, &wire.Refusal{Sequence: sequence, Code: code, CallerEpoch: s.getCallerEpoch()})
	return false
}

// isAcknowledgedBy reports whether ack answers the latest status of r.
func (r *run) isAcknowledgedBy(ack *wire.Ack) bool {
	if ack.Counter == wire.AckFinal {
		return r.State.IsFinal()
	}
	return !r.State.IsFinal() && ack.Counter == r.Counter
}

// receiveAck needs no edit: an ack stays true after a rollback, and losing it costs one resend.
func (m *Machine) receiveAck(s *session, ack *wire.Ack) {
	r := s.channel.runs[ack.Sequence]
	if r == nil || !r.isAcknowledgedBy(ack) {
		return
	}
	if r.sentAt != 0 && r.sentOn == s {
		s.timeouts.AddRoundTrip(m.now.Monotonic - r.sentAt)
	}
	r.ackedCounter, r.sentAt = r.Counter, 0
	m.markForReconcile(r)
}
