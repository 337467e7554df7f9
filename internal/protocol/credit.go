package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// This file is the caller's side of flow control; admission.go is the callee's and describes both.

// window is a caller's credit for one method on one session. A call holds credit from its binding
// until the caller learns that its first attempt has started.
type window struct {
	touchFlag

	session *session
	method  *method
	used    [wire.LaneCount]wire.Credit
	// avoidUntil is set when the callee lacks the handler.
	avoidUntil time.Duration
	latency    latencyEstimator

	// leased replaces the standing credit of the fresh lane until leaseEnd.
	leased             wire.Credit
	leaseEnd           time.Duration
	nextLeaseRequestAt time.Duration

	// turn is the latest turn granted in the backlog lane, and allowance is what is left of it.
	// reportedTurn is the latest whose end the callee has been told.
	turn, reportedTurn uint64
	allowance          wire.Credit
	// demand collects the unbound calls for which the current cycle found no allowance.
	demand demand
	// resends are calls from an earlier session that wait for an allowance.
	resends queue[*call]
	// demandTimer is armed while a Demand awaits its Grant.
	demandTimer    timer
	demandTimeouts int
	// demandedAt is when the next turn was first asked for. lastWait is how long the previous one
	// took to come, which predicts when a Demand is overdue.
	demandedAt, lastWait time.Duration
	// pausedUntil delays the Demand after a turn that was rolled back, or a full disk would cause a busy loop.
	pausedUntil time.Duration
}

// demand describes calls that wait for a turn. requestBytes is the size of the largest that may be
// next.
type demand struct {
	calls, requestBytes int
}

func (d *demand) addCalls(calls, requestBytes int) {
	d.calls, d.requestBytes = d.calls+calls, max(d.requestBytes, requestBytes)
}

// heldCredit is the credit of one call.
type heldCredit struct {
	window *window // nil if the call holds none
	lane   wire.Lane
	bytes  int
	// waitsIn is the window whose resends list the call.
	waitsIn *window
}

func (s *session) getWindow(target *method) *window {
	w := s.windows[target]
	if w == nil {
		w = &window{session: s, method: target}
		s.windows[target] = w
	}
	return w
}

// getAvailable returns the unused credit of lane, which is negative after a lease has shrunk.
func (m *Machine) getAvailable(w *window, lane wire.Lane) wire.Credit {
	switch {
	case lane == wire.LaneBacklog:
		return w.allowance
	case m.now.Monotonic < w.leaseEnd:
		return w.leased.Sub(w.used[lane])
	default:
		return w.session.hello.StandingCredit.Sub(w.used[lane])
	}
}

func (m *Machine) hasCredit(w *window, lane wire.Lane, c *call) bool {
	return m.getAvailable(w, lane).Covers(c.getCost())
}

func (c *call) getCost() wire.Credit { return wire.Credit{Calls: 1, Bytes: c.Request.Size()} }

func (m *Machine) acquireCredit(c *call, w *window, lane wire.Lane) {
	m.releaseCredit(c)
	cost := c.getCost()
	c.credit = heldCredit{window: w, lane: lane, bytes: cost.Bytes}
	w.used[lane] = w.used[lane].Add(cost)
	if lane == wire.LaneBacklog {
		w.allowance = w.allowance.Sub(cost)
	}
}

func (m *Machine) releaseCredit(c *call) {
	held, w := c.credit, c.credit.window
	if w == nil {
		return
	}
	c.credit = heldCredit{}
	w.used[held.lane] = w.used[held.lane].Sub(wire.Credit{Calls: 1, Bytes: held.bytes})
	if held.lane == wire.LaneBacklog {
		m.touch(w)
	}
	m.requestPump()
}

// requestLease asks for more fresh credit once c would take w past half of its standing credit.
func (m *Machine) requestLease(w *window, c *call) {
	needed := w.used[wire.LaneFresh].Add(c.getCost())
	if m.now.Monotonic >= w.nextLeaseRequestAt && !w.session.hello.StandingCredit.Covers(needed.Add(needed)) {
		w.nextLeaseRequestAt = m.now.Monotonic + leaseRequestInterval
		m.sendAfterCommit(w.session, &wire.LeaseRequest{Method: w.method.name})
	}
}

func (m *Machine) receiveLease(s *session, lease *wire.Lease) {
	if w := s.windows[m.methods[lease.Method]]; w != nil {
		w.leased, w.leaseEnd = lease.Credit, m.now.Monotonic+leaseDuration
	}
}

func (m *Machine) receiveGrant(s *session, grant *wire.Grant) {
	w := s.windows[m.methods[grant.Method]]
	if w == nil || grant.Turn <= w.turn {
		return
	}
	w.turn, w.allowance, w.demandTimeouts = grant.Turn, grant.Credit, 0
	m.onRollback(func() { w.pausedUntil = m.now.Monotonic + m.limits.MinResendTimeout })
	w.lastWait = min(m.now.Monotonic-w.demandedAt, m.limits.MaxResendTimeout)
	m.stopTimer(&w.demandTimer)
	for c := w.peekResend(); c != nil && m.hasCredit(w, wire.LaneBacklog, c); c = w.peekResend() {
		m.acquireCredit(c, w, wire.LaneBacklog)
		m.touch(c)
	}
	m.touch(w)
	m.requestPump()
}

// ensureCredit reports whether the bound call c may be sent on s. If not, c is touched when it may.
func (m *Machine) ensureCredit(c *call, s *session) bool {
	if c.credit.window != nil {
		return true
	}
	if w := s.getWindow(c.task.method); c.credit.waitsIn != w {
		c.credit.waitsIn = w
		w.resends.push(c)
		m.touch(w)
	}
	return false
}

// peekResend returns the first call of w.resends that still has to be sent, or nil.
func (w *window) peekResend() *call {
	for ; w.resends.length() > 0; w.resends.pop() {
		if c := w.resends.peek(); c.credit.waitsIn == w {
			if c.Phase == record.PhaseBound && c.Channel == w.session.channel.ID && c.RunCounter == 0 {
				return c
			}
			c.credit.waitsIn = nil
		}
	}
	return nil
}

// reconcile ends the current turn once the backlog has had its chance to use it, and asks for the
// next one while calls wait.
func (w *window) reconcile(m *Machine) {
	s, waiting := w.session, w.demand
	w.demand = demand{}
	switch {
	case !s.isEstablished():
		m.stopTimer(&w.demandTimer)
		return
	case w.allowance.Calls > 0 && m.backlog.needsPump:
		m.backlog.openTurns = append(m.backlog.openTurns, w)
		return
	}
	w.allowance = wire.Credit{}
	used := w.used[wire.LaneBacklog]
	// During a transfer, the Demand would overtake the calls and release their reservation early.
	if s.mayBeTransferring(used.Bytes) || m.now.Monotonic < w.pausedUntil {
		m.armTimer(&w.demandTimer, m.limits.MinResendTimeout, w)
		w.demandTimeouts = 0
		return
	}
	if c := w.peekResend(); c != nil {
		waiting.addCalls(w.resends.length(), c.Request.Size())
	}
	if m.isStalled(w) {
		waiting = demand{}
	}
	m.sendDemand(w, waiting)
}

// isStalled reports whether w asks for no more turns, as when the callee grants them but cannot commit.
func (m *Machine) isStalled(w *window) bool {
	return !m.getWindowLimit().Covers(w.used[wire.LaneBacklog])
}

func (m *Machine) sendDemand(w *window, waiting demand) {
	s, isNewTurn := w.session, w.reportedTurn != w.turn
	switch {
	case isNewTurn:
		m.stopTimer(&w.demandTimer)
		w.demandTimeouts = 0
	case waiting.calls == 0 || w.demandTimer.isArmed():
		return
	case w.demandTimeouts > 0 && !m.noteTimeout(s):
		return
	}
	w.reportedTurn = w.turn
	m.send(s, &wire.Demand{Method: w.method.name, Turn: w.turn, Calls: waiting.calls, RequestBytes: waiting.requestBytes})
	if waiting.calls > 0 {
		m.armTimer(&w.demandTimer, 2*w.lastWait+m.addJitter(m.getResendTimeout(s, w.demandTimeouts, 0)), w)
	}
	if w.demandTimeouts == 0 {
		w.demandedAt = m.now.Monotonic
	}
}

func (w *window) handleTimer(m *Machine, _ *timer) {
	w.demandTimeouts++
	m.touch(w)
	m.requestPump()
}
