package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

// The callee decides how many calls of each method it is sent, so a backlog stays on the callers'
// disks, where it can be cancelled or go to another instance. There are two lanes:
//
//   - A new call takes the fresh lane if it fits the caller's window, and then costs no extra round
//     trip. The Hello gives a small standing window. A busy caller asks for a lease on a larger one.
//   - Every other call waits in the backlog lane. Its caller sends a Demand and joins a FIFO queue.
//     When its turn comes it gets a Grant, sends that many calls once, and ends the turn with its
//     next Demand.
//
// Leases and turns expire, so no message revokes credit and a paused caller holds none for long. No
// guarantee depends on credit: the callee does not refuse a call that exceeds it.

const (
	// A method's standing windows sum to at most standingBudgetWindows times the window limit. Its
	// leases, and its open turns, each sum to about budgetWindows times the window limit.
	standingBudgetWindows = 16
	budgetWindows         = 4

	leaseRequestInterval = 100 * time.Millisecond
	leaseDuration        = 2 * time.Second
	// Leases sum to the calls that start in freshQueueDelay. Turns pause while more backlog runs wait
	// than start in backlogQueueDelay.
	freshQueueDelay   = 500 * time.Millisecond
	backlogQueueDelay = 100 * time.Millisecond

	// roundDuration is the time in which each waiting caller should get a turn.
	roundDuration = time.Second
	// typicalTurnCalls amortizes a sync, and takes only a few milliseconds of either writer.
	typicalTurnCalls = 64
	// turnTimeout, plus the transfer time, is how long a turn keeps its reservation.
	turnTimeout = 500 * time.Millisecond
)

// admission is the callee's flow control state for one method.
type admission struct {
	touchFlag

	method *method
	// starts counts first attempts per roundDuration.
	starts rateMeter
	// leaseRequests counts per leaseRequestInterval, which gives the number of busy callers.
	leaseRequests rateMeter

	waiting       queue[*flow]
	openTurnCount int
	// reserved sums the open turns.
	reserved wire.Credit
	pacer    pacer
	// timer waits for the pacer.
	timer timer
}

// flow is the backlog lane of one method on one session, at the callee.
type flow struct {
	session   *session
	admission *admission
	// demand is not zero exactly while the flow is in admission.waiting.
	demand demand
	grant  wire.Grant
	// grantedAt is 0 unless the turn is open.
	grantedAt time.Duration
	timer     timer
}

func newAdmission(target *method) admission {
	return admission{
		method:        target,
		starts:        rateMeter{period: roundDuration},
		leaseRequests: rateMeter{period: leaseRequestInterval},
		pacer:         pacer{rate: initialBacklogRate},
	}
}

func clamp(value, low, high int) int { return max(min(value, high), low) }

func (m *Machine) getWindowLimit() wire.Credit {
	return wire.Credit{Calls: m.limits.WindowCalls, Bytes: m.limits.WindowBytes}
}

func (m *Machine) getBudget() wire.Credit {
	return wire.Credit{Calls: budgetWindows * m.limits.WindowCalls, Bytes: budgetWindows * m.limits.WindowBytes}
}

// getStandingCredit returns the fresh window that each method has on each session without a lease.
func (m *Machine) getStandingCredit() wire.Credit {
	divisor := max(len(m.directory.ListNames())/standingBudgetWindows, standingBudgetWindows)
	return wire.Credit{Calls: max(m.limits.WindowCalls/divisor, 1), Bytes: m.limits.WindowBytes / divisor}
}

// estimateStarts returns how many runs start within duration, at the recent rate.
func (a *admission) estimateStarts(now, duration time.Duration) int {
	return int(time.Duration(a.starts.getCount(now)) * duration / roundDuration)
}

func (m *Machine) receiveLeaseRequest(s *session, request *wire.LeaseRequest) {
	target := m.methods[request.Method]
	if target == nil {
		return
	}
	a, now, standing, budget := &target.admission, m.now.Monotonic, m.getStandingCredit(), m.getBudget()
	callerCount := max(a.leaseRequests.getCount(now), 1)
	a.leaseRequests.addEvent(now)
	m.events[eventLeaseGranted]++
	m.sendAfterCommit(s, &wire.Lease{Method: request.Method, Credit: wire.Credit{
		Calls: clamp(min(a.estimateStarts(now, freshQueueDelay), budget.Calls)/callerCount, standing.Calls, m.limits.WindowCalls),
		Bytes: clamp(budget.Bytes/callerCount, standing.Bytes, m.limits.WindowBytes),
	}})
}

func (m *Machine) receiveDemand(s *session, message *wire.Demand) {
	target, requested := m.methods[message.Method], demand{calls: message.Calls, requestBytes: message.RequestBytes}
	if target == nil {
		// The calls have to arrive to be rejected. This keeps no state, so that a peer cannot grow any.
		if requested.calls > 0 {
			m.sendAfterCommit(s, &wire.Grant{Method: message.Method, Turn: message.Turn + 1, Credit: m.sizeTurn(requested, typicalTurnCalls)})
		}
		return
	}
	a, f := &target.admission, s.flows[target]
	if f == nil {
		f = &flow{session: s, admission: a, grant: wire.Grant{Method: target.name, Turn: message.Turn}}
		s.flows[target] = f
	}
	if message.Turn < f.grant.Turn || f.demand.calls > 0 {
		// A repetition. The latest Grant replaces a lost one, or shows that the callee is alive.
		m.events[eventDemandRepeated]++
		m.sendAfterCommit(s, new(f.grant))
		return
	}
	m.endTurn(f, requested.calls > 0) // A last turn may have been empty, and then included no sync.
	f.grant.Turn = message.Turn
	if requested.calls > 0 {
		f.demand = requested
		a.waiting.push(f)
		m.touch(a)
	}
}

// endTurn releases the reservation of f, if it has one. The calls that used it are runs by now.
func (m *Machine) endTurn(f *flow, isSample bool) {
	if f.grantedAt == 0 {
		return
	}
	a := f.admission
	if isSample {
		a.pacer.addSample(f.grantedAt, m.now.Monotonic, f.grant.Credit.Calls)
	}
	a.reserved, f.grantedAt = a.reserved.Sub(f.grant.Credit), 0
	a.openTurnCount--
	m.stopTimer(&f.timer)
	m.touch(a)
}

func (f *flow) handleTimer(m *Machine, _ *timer) {
	m.events[eventTurnExpired]++
	m.endTurn(f, true)
}

func (a *admission) handleTimer(m *Machine, _ *timer) { m.touch(a) }

// reconcile grants turns until one of three limits applies: the runs that wait for a handler, the
// reservations of open turns, and the pacer.
func (a *admission) reconcile(m *Machine) {
	now := m.now.Monotonic
	for a.waiting.length() > 0 && a.method.countBacklogRuns() <= a.estimateStarts(now, backlogQueueDelay) {
		f := a.waiting.peek()
		if !f.session.isEstablished() {
			a.waiting.pop().demand = demand{}
			continue
		}
		credit := m.sizeTurn(f.demand, a.getTurnCalls(now))
		if a.openTurnCount > 0 && !m.getBudget().Covers(a.reserved.Add(credit)) {
			return
		}
		if a.waiting.length()+a.openTurnCount == 1 {
			a.pacer.skipDelay(now) // A single caller has one turn at a time, and so builds no queue.
		}
		if delay := a.pacer.reserveCalls(now, credit.Calls); delay > 0 {
			m.armTimer(&a.timer, delay, a)
			return
		}
		m.startTurn(a.waiting.pop(), credit)
	}
}

// getTurnCalls divides the calls that start in a round among the callers. A turn exceeds
// typicalTurnCalls only if few callers could not otherwise reach the pacer's rate.
func (a *admission) getTurnCalls(now time.Duration) int {
	callerCount := a.waiting.length() + a.openTurnCount
	roundCalls := max(a.estimateStarts(now, roundDuration), typicalTurnCalls)
	return clamp(roundCalls/callerCount, 1, max(a.pacer.getPipelineCalls()/callerCount, typicalTurnCalls))
}

// sizeTurn returns credit for at most maxCalls of requested, and always for the next one.
func (m *Machine) sizeTurn(requested demand, maxCalls int) wire.Credit {
	limit := m.getWindowLimit()
	callBytes := max(requested.requestBytes, limit.Bytes/limit.Calls, 1)
	calls := clamp(limit.Bytes/budgetWindows/callBytes, 1, min(requested.calls, maxCalls))
	return wire.Credit{Calls: calls, Bytes: calls * callBytes}
}

func (m *Machine) startTurn(f *flow, credit wire.Credit) {
	a := f.admission
	m.events[eventTurnGranted]++
	a.openTurnCount++
	a.reserved = a.reserved.Add(credit)
	f.demand, f.grant.Turn, f.grant.Credit, f.grantedAt = demand{}, f.grant.Turn+1, credit, m.now.Monotonic
	m.send(f.session, &f.grant)
	m.armTimer(&f.timer, turnTimeout+time.Duration(a.reserved.Bytes)*transferTimePerByte, f)
}
