package protocol

import (
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// The callee's majority has synced a final status, and keeps it until the Ack. So a Wait can return it on arrival, and its commit at the
// caller can join a later one (journal/early-results.md). The stored record is then behind what the application knows. G4 holds because:
//
//  1. Only a call with a committed mark, CallRecord.AllowsEarlyResult, returns early, and only at the machine that has committed it.
//  2. That machine returns only a status that names its own epoch. The callee names no such epoch once it has committed a later one.
//  3. It shows no record whose outcome it has deferred. The outcome survives rollbacks, and the Ack follows its commit.
//  4. It clears a mark only after it has stopped early returns and applied any deferred outcome.
//  5. A later machine inherits the mark. It shows the record only once the call has finished, or an answer that names its own epoch has
//     proved that the run was still open. By 2, no earlier machine can then have returned anything. No timeout replaces that answer.
//
// Invariant: a call with a mark is bound and pending, and has no hook and no parent.

const (
	// maxMarkAge bounds the calls that a takeover leaves unreadable while their callee is unreachable.
	maxMarkAge = time.Second
	// unconfirmedJobDelay is how long a handler or hook that has read an unconfirmed call waits for its next run.
	unconfirmedJobDelay = 100 * time.Millisecond
	// deferralPause is how long no outcome is deferred after one has discarded a function. It exceeds the delay of that function's next run.
	deferralPause = 500 * time.Millisecond
)

// earlyResults is the writer's state around an EarlyResultTable.
type earlyResults struct {
	table EarlyResultTable
	// hasReplicas is that of Options.
	hasReplicas bool
	// appliedCount is the number of the oldest deferred outcomes that the current transaction has applied.
	appliedCount undo.Value[int]
	// committedCount counts the outcomes that have left the table.
	committedCount int64
	// timer is armed while the table has a permit or an outcome.
	timer timer
	// hasWaitingRead says that a read has waited for an inherited mark. Sessions then do not wait for Start, which can follow that read.
	hasWaitingRead bool
	held           heldResults
}

// inheritedMark repeats the Probe whose answer clears a mark of an earlier machine.
type inheritedMark struct {
	call *call
	// probedOn is the session of the latest Probe, or nil if another is due.
	probedOn   *session
	probeCount int
	timer      timer
}

// UnconfirmedCallError says that a function has read a call for which EarlyResultTable.IsUnconfirmed holds. The engine discards
// the function's work, and runs it again later.
type UnconfirmedCallError struct{ ID base.CallID }

func (e *UnconfirmedCallError) Error() string {
	return fmt.Sprintf("the status of call %s is not confirmed yet, so the transaction function runs again once it is", e.ID)
}

// GetEarlyResults returns the table, which is the same for the life of the machine.
func (m *Machine) GetEarlyResults() *EarlyResultTable { return &m.early.table }

func (m *Machine) loadEarlyResults(hasReplicas bool) {
	table := &m.early.table
	m.early.hasReplicas, table.epoch = hasReplicas, m.position.Epoch
	table.permits, table.inherited = map[base.RecordID]*earlyPermit{}, map[base.RecordID]*inheritedMark{}
	for id, c := range m.calls {
		if c.AllowsEarlyResult {
			m.events[eventMarkInherited]++
			table.inherited[id] = &inheritedMark{call: c}
		}
	}
}

// mayMarkCall reports whether c, which is being bound to s, can get a mark.
func (m *Machine) mayMarkCall(c *call, s *session) bool {
	isSupported := m.limits.EarlyResultDelay > 0 && m.early.hasReplicas && s.hello.HasReplicas && s.hasVersion6()
	hasFollowUp := c.RequiresResultHook || c.Options != nil && (c.Options.Parent != 0 || c.Options.IsCompensation)
	isRunning := m.started.Get() && !m.stopping // Before Start, a hook may yet be registered.
	return isSupported && !hasFollowUp && isRunning && !s.timeouts.HasOverdueAnswer() && !c.Inherited && !m.early.table.isInherited(c.ID)
}

// getCallerEpoch returns the CallerEpoch of an answer on s.
func (s *session) getCallerEpoch() base.Epoch {
	if !s.hasVersion6() {
		return 0
	}
	return s.channel.Position.Epoch
}

// reconcilePermit derives the permit of c from its committed record. s may be nil. It reports whether c has a deferred outcome.
func (m *Machine) reconcilePermit(c *call, s *session) (hasOutcome bool) {
	table := &m.early.table
	if !c.AllowsEarlyResult && len(m.early.held.isHeld) > 0 {
		m.releaseResults(c)
	}
	if !c.AllowsEarlyResult || table.isInherited(c.ID) {
		table.removePermit(c.ID)
		return false
	}
	return table.grantPermit(c, s, wire.ComputeChannelTag(c.delivery.channel.Incarnation, m.meta.Incarnation), m.now.Monotonic)
}

// probeInheritedMark asks for the answer that clears the mark of c, if that is inherited. s may be nil.
func (m *Machine) probeInheritedMark(c *call, s *session) {
	switch mark := m.early.table.inherited[c.ID.Counter]; {
	case mark == nil:
	case !c.AllowsEarlyResult || s == nil:
		m.stopTimer(&mark.timer)
	case mark.probedOn != s:
		m.events[eventProbeSent]++
		m.send(s, &wire.Probe{Sequence: c.Sequence})
		m.armTimer(&mark.timer, m.getResendTimeout(s, mark.probeCount, 0), mark)
		mark.probedOn, mark.probeCount = s, mark.probeCount+1
	}
}

// handleTimer counts as a timeout of the session, so that a connection to an unresponsive leader is replaced.
func (mark *inheritedMark) handleTimer(m *Machine, _ *timer) {
	if mark.probedOn != nil {
		m.noteTimeout(mark.probedOn)
	}
	mark.probedOn = nil
	m.markForReconcile(mark.call)
}

// HasUnappliedOutcomes reports whether ApplyDeferredOutcomes has work.
func (m *Machine) HasUnappliedOutcomes() bool {
	return m.early.table.receivedCount.Load() > m.early.committedCount+int64(m.early.appliedCount.Get())
}

// ApplyDeferredOutcomes adds the deferred outcomes to the transaction. A call is unconfirmed until then, so no guarantee depends on when.
func (m *Machine) ApplyDeferredOutcomes() {
	if !m.HasUnappliedOutcomes() || m.isFenced() {
		return
	}
	deferred := m.early.table.ListDeferred()
	for _, outcome := range deferred[m.early.appliedCount.Get():] {
		m.applyOutcome(outcome)
	}
	m.early.appliedCount.Set(&m.transaction.undo, len(deferred))
}

// applyOutcome does what HandleFrame would have done. The session may have closed since.
func (m *Machine) applyOutcome(outcome *deferredOutcome) {
	s := outcome.session
	c, deferral := m.findBoundCall(s.channel, outcome.status.Sequence), m.now.Monotonic-outcome.receivedAt
	if c != nil && c.delivery.sentAt != 0 { // The deferral is no part of the round trip, or of the call's duration.
		c.delivery.sentAt += deferral
	}
	if wasOverdue := s.timeouts.NoteFrame(); wasOverdue {
		m.requestBinding()
	}
	m.recordPosition(s.channel, outcome.position)
	if m.receiveStatus(s, &outcome.status); c != nil && c.State.IsFinal() {
		m.events[eventResultDeferred]++
		c.FinishedAt = min(max(m.now.Wall.Add(-deferral), c.CreatedAt), m.now.Wall)
	}
}

// acceptOutcomes removes the outcomes that the transaction, which has committed, has applied.
func (m *Machine) acceptOutcomes() {
	if count := m.early.appliedCount.Get(); count > 0 {
		m.early.table.removeOutcomes(count)
		m.early.committedCount, m.early.appliedCount = m.early.committedCount+int64(count), undo.Value[int]{}
	}
}

// clearMark removes the mark of c, if it has one. It finishes c if that has a deferred outcome.
func (m *Machine) clearMark(c *call) {
	if !c.AllowsEarlyResult {
		return
	}
	if outcome := m.early.table.suspendPermit(c.ID); outcome != nil {
		m.applyOutcome(outcome)
	}
	m.markCallDirty(c)
	c.AllowsEarlyResult = false
}

// receiveOpenAnswer handles a message that names callerEpoch and says that c has no outcome yet. It reports whether c is open and has no mark.
func (m *Machine) receiveOpenAnswer(c *call, callerEpoch base.Epoch) (isUnmarked bool) {
	if c.AllowsEarlyResult && m.early.table.isInherited(c.ID) && callerEpoch != m.position.Epoch {
		return false
	}
	m.clearMark(c)
	return !c.State.IsFinal()
}

// clearOwnMarks clears the marks that this machine has made until markedUntil.
func (m *Machine) clearOwnMarks(markedUntil time.Duration) {
	var ids []base.RecordID
	for id, permit := range m.early.table.permits {
		if permit.markedAt <= markedUntil {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	for _, id := range ids {
		m.clearMark(m.calls[id])
	}
}

// scheduleEarlyResultTimer ends each Release. A network task cannot arm the timer, so it also runs while an outcome may arrive.
func (m *Machine) scheduleEarlyResultTimer() {
	table := &m.early.table
	table.hasBacklog.Store(!m.backlog.IsEmpty())
	if len(table.permits) == 0 && !m.HasUnappliedOutcomes() {
		return
	}
	if delay := m.getOutcomeDelay(); !m.early.timer.isArmed() || m.now.Monotonic+delay < m.early.timer.at {
		m.armTimer(&m.early.timer, delay, timerFunc((*Machine).handleEarlyResultTimer))
	}
}

// getOutcomeDelay returns how much longer the oldest deferred outcome may wait, or one that arrives now.
func (m *Machine) getOutcomeDelay() time.Duration {
	switch deferred := m.early.table.ListDeferred(); {
	case len(deferred) == 0:
		return m.limits.EarlyResultDelay
	case !m.backlog.IsEmpty():
		return 0
	default:
		return max(deferred[0].receivedAt+m.limits.EarlyResultDelay-m.now.Monotonic, 0)
	}
}

func (m *Machine) handleEarlyResultTimer() {
	if m.getOutcomeDelay() == 0 {
		m.ApplyDeferredOutcomes()
	}
	m.clearOwnMarks(m.now.Monotonic - maxMarkAge)
}

// CheckConfirmed must pass before the result of the function of draft can depend on the state of call. It sets Draft.Unconfirmed.
func (m *Machine) CheckConfirmed(draft *Draft, call *record.CallRecord) error {
	if !m.early.table.IsUnconfirmed(call) {
		return nil
	}
	m.events[eventUnconfirmedRead]++
	draft.Unconfirmed = &UnconfirmedCallError{ID: call.ID}
	return draft.Unconfirmed
}

// NoteWaitingRead must follow a read that waits for the unconfirmed call id, so that its callee is asked even before Start.
func (m *Machine) NoteWaitingRead(id base.CallID) {
	m.early.hasWaitingRead = m.early.hasWaitingRead || m.early.table.isInherited(id)
}

// NoteDiscardedFunction is NoteWaitingRead for a function that runs again. Under load, each of its runs could meet another outcome.
func (m *Machine) NoteDiscardedFunction(id base.CallID) {
	if m.NoteWaitingRead(id); !m.early.table.isInherited(id) {
		m.early.table.pausedUntil.Store(int64(m.now.Monotonic + deferralPause))
	}
}

func (m *Machine) readConfirmedCall(draft *Draft, id base.CallID) (record.CallRecord, error) {
	call, err := m.ReadCall(draft, id)
	if err == nil {
		err = m.CheckConfirmed(draft, &call)
	}
	return call, err
}

// PostponeUnconfirmedJob replaces FinishJob after an UnconfirmedCallError.
func (m *Machine) PostponeUnconfirmedJob(job Job) { m.PostponeJob(job, unconfirmedJobDelay) }

// checkMarks is part of CheckInvariants.
func (m *Machine) checkMarks() error {
	table, ownCount := &m.early.table, 0
	for _, c := range listByKey(m.calls) {
		if !c.AllowsEarlyResult {
			continue
		}
		if c.Phase != record.PhaseBound || c.State != base.StatePending || c.RunCounter != 0 || c.GetOptions().Parent != 0 {
			return fmt.Errorf("call %s has a mark in phase %d and state %s, with run counter %d", c.ID, c.Phase, c.State, c.RunCounter)
		}
		if isInherited := table.isInherited(c.ID); isInherited == (table.permits[c.ID.Counter] != nil) {
			return fmt.Errorf("call %s has a mark that is both inherited and permitted, or neither", c.ID)
		} else if !isInherited {
			ownCount++
		}
	}
	if ownCount != len(table.permits) {
		return fmt.Errorf("%d calls have a mark of this machine, but %d have a permit", ownCount, len(table.permits))
	}
	return nil
}
