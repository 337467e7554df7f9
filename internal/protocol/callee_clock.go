package protocol

import (
	"math"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A call of an earlier epoch has its deadline only as a wall time, of a clock that may have stepped or belonged to another host. So
// before the caller cancels it, it asks the callee how much time the run has left. Only a callee that has kept running since the call
// arrived reports any, so the two sides never leave the deadline to each other. Without a report, the caller's own clock decides.

// deadlineCheck is volatile. It is the zero value until the deadline timer of a call of an earlier epoch has fired.
type deadlineCheck struct {
	// cancelTime is the monotonic time at which the deadline is applied.
	cancelTime time.Duration
	// queriedOn is the session of the latest query, or nil if another is due.
	queriedOn  *session
	isAnswered bool
}

// awaitsExpiryReport reports whether the deadline of c may have passed. No signal is sent meanwhile, since it would overtake the cancel.
func (c *call) awaitsExpiryReport() bool {
	return c.deadlineCheck.cancelTime != 0 && !c.deadlineCheck.isAnswered && getActiveDeadline(c) != 0
}

// expireCall handles the deadline timer of c.
func (m *Machine) expireCall(c *call) {
	check := &c.deadlineCheck
	if check.cancelTime == 0 && c.ID.Epoch != m.position.Epoch && c.RunCounter > 0 {
		check.cancelTime = m.now.Monotonic + expiryConfirmationTimeout
	}
	if check.queriedOn = nil; check.cancelTime <= m.now.Monotonic {
		m.applyDeadline(c)
	}
}

// continueDeadlineCheck sends the query that is due, and arms the deadline timer of c. Only Release may call it.
func (m *Machine) continueDeadlineCheck(c *call) {
	check, s := &c.deadlineCheck, m.getChannel(c.Channel).peer.session
	switch {
	case check.isAnswered || s == nil || !s.isEstablished() || s == check.queriedOn:
	case s.hello.MaxVersion < wire.DecisionVersion:
		m.setRemainingTime(c, 0)
	default:
		check.queriedOn = s
		m.send(s, &wire.ExpiryQuery{Sequence: c.Sequence})
	}
	if delay := check.cancelTime - m.now.Monotonic; !c.deadlineTimer.isArmed() {
		if !check.isAnswered {
			delay = min(delay, callerClockInterval)
		}
		m.armTimer(&c.deadlineTimer, delay, c)
	}
}

func (m *Machine) setRemainingTime(c *call, remaining time.Duration) {
	c.deadlineCheck = deadlineCheck{cancelTime: m.now.Monotonic + min(remaining, math.MaxInt64-m.now.Monotonic), isAnswered: true}
	m.stopTimer(&c.deadlineTimer)
}

func (m *Machine) receiveExpiryReport(s *session, report *wire.ExpiryReport) {
	if c := s.channel.calls[report.Sequence]; c != nil && c.awaitsExpiryReport() {
		m.setRemainingTime(c, report.Remaining)
		m.touch(c)
	}
}

// receiveExpiryQuery reports the time that a run of this process has left by both the wall clock and the monotonic one.
func (m *Machine) receiveExpiryQuery(s *session, query *wire.ExpiryQuery) {
	report := &wire.ExpiryReport{Sequence: query.Sequence}
	if r := m.findRun(s.channel, query.Sequence); r != nil && r.ID > m.lastLoadedID && r.ExpiresAt != 0 {
		report.Remaining = max(time.Duration(r.ExpiresAt-m.advanceSteadyClock()), 0)
	}
	m.sendAfterCommit(s, report)
}

// advanceSteadyClock returns the wall time without the backward steps since any earlier call of it. So from each of those, the result
// has advanced by at least the monotonic time.
func (m *Machine) advanceSteadyClock() base.WallTime {
	m.steadyOrigin = max(m.steadyOrigin, m.now.Wall.Add(-m.now.Monotonic))
	return m.steadyOrigin.Add(m.now.Monotonic)
}
