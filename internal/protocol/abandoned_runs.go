package protocol

import (
	"math"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A recovery abandons each open run, since the lost commits may have finished it. Whether its work has to be undone
// depends on the final state of its call, which an operator may have to establish first. So a run that had started keeps
// its request and its children, and its instance asks the caller until that state is known. Only the callee stores anything.

const (
	// abandonedRunMessage must not change, since peers compare it.
	abandonedRunMessage  = "the run was open in a database that lost later commits"
	outcomeQueryInterval = time.Second
)

// inheritRun abandons r if it is open.
func (m *Machine) inheritRun(r *run) {
	m.editRun(r)
	r.Inherited = true
	if r.State.IsFinal() {
		if m.recovery != nil {
			m.recovery.NoteUnacknowledgedRun(&r.RunRecord)
		}
		return
	}
	if m.recovery != nil {
		m.recovery.NoteAbandonedRun(&r.RunRecord)
	}
	r.Counter++ // The caller has yet to learn of HadChildren.
	r.State, r.Abandoned, r.FinishedAt, r.Execution = base.StateFailed, true, m.now.Wall, record.Execution{}
	r.Wait, r.Error = nil, &base.Error{Code: base.CodeInDoubt, Message: abandonedRunMessage}
	children := m.storage.ListEntries(record.ChildIndex, record.Entry{Key: int64(r.ID)}, int64(r.ID), math.MaxInt)
	r.HadChildren, r.AwaitsOutcome = len(children) > 0 || r.HasCallbacks, r.Attempt > 0
	for _, entry := range children {
		if child := m.loadCall(entry.Call); child != nil && !child.State.IsFinal() && !child.Options.Detached {
			m.requestCancel(child, base.CodeCancelled, 1, record.NoCancelToken)
		}
	}
	if !r.AwaitsOutcome {
		m.closeRun(r, false)
	}
}

// forgetAbandonedSequences lets a later recovery tell the abandoned runs of retired channels from finished ones, once GC has deleted both.
func (m *Machine) forgetAbandonedSequences() {
	for _, ch := range m.channels {
		var sequences []wire.Sequence
		for _, r := range listByKey(ch.runs) {
			if r.Abandoned && ch.Received.Contains(r.Sequence) {
				sequences = append(sequences, r.Sequence)
			}
		}
		if len(sequences) > 0 {
			m.editChannel(ch)
			ch.Received = ch.Received.Without(sequences)
		}
	}
}

// settleAbandonedRun applies the final state of the call of r, or StateInDoubt if that will never be known.
func (m *Machine) settleAbandonedRun(r *run, state base.State) {
	m.editRun(r)
	r.AwaitsOutcome = false
	m.endChildren(r, state)
	switch {
	case state == base.StateInDoubt:
		m.log.logger.Warn("the work of an abandoned run is not undone, because another run has its call or its caller has no record of it",
			"call", r.CallID, "method", r.Method.String())
		m.closeRun(r, false)
	case state != base.StateDone && r.mayHaveAbortHook():
		r.State, r.AbortPending = state, true
		m.scheduleTask(&r.task)
	default:
		m.closeRun(r, false)
	}
}

func (m *Machine) scheduleOutcomeQueries(delay time.Duration) {
	if len(m.meta.Predecessors) > 0 && m.recovery == nil {
		m.armTimer(&m.outcomeTimer, delay, timerFunc((*Machine).sendOutcomeQueries))
	}
}

// sendOutcomeQueries asks each caller about a random batch of its abandoned runs.
func (m *Machine) sendOutcomeQueries() {
	for _, ch := range m.channels {
		if !ch.Retired || len(ch.runs) == 0 {
			continue
		}
		runs := slices.DeleteFunc(listByKey(ch.runs), func(r *run) bool { return !r.AwaitsOutcome })
		if len(runs) == 0 {
			continue
		}
		m.scheduleOutcomeQueries(outcomeQueryInterval)
		if m.isReady() {
			m.random.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
			m.sendOutcomeQuery(ch, runs[:min(len(runs), m.limits.BatchSize)])
		}
	}
}

func (m *Machine) sendOutcomeQuery(ch *channel, runs []*run) {
	switch s := ch.peer.session; {
	case ch.peer.getLiveChannel() == nil: // The caller is retired.
		for _, r := range runs {
			m.settleAbandonedRun(r, base.StateInDoubt)
		}
	case s == nil:
		m.requestConnection(ch.peer)
	case m.noteTimeout(s):
		query := &wire.OutcomeQuery{}
		for _, r := range runs {
			query.Calls = append(query.Calls, wire.RetainedCall{
				ChannelTag: ch.ComputeIncomingTag(m.meta.Incarnation), Sequence: r.Sequence,
				CallID: r.CallID, Method: r.Method, State: base.StateInDoubt, RunID: r.ID,
			})
		}
		m.sendAfterCommit(s, query)
	}
}

func (m *Machine) receiveOutcomeQuery(s *session, query *wire.OutcomeQuery) {
	report := &wire.OutcomeReport{}
	for _, asked := range query.Calls {
		stored, err := m.ReadCall(&Draft{}, asked.CallID)
		isUnknown := base.GetCode(err) == base.CodeUnknownCall || base.GetCode(err) == base.CodeExpired
		// A call that was sent again can still end before another run takes the work over.
		hasNoOtherRun := !isUnknown && stored.Attempt == 0 && stored.State != base.StateDone
		if !isUnknown && (err != nil || stored.State == base.StateInDoubt || hasNoOtherRun && !stored.State.IsFinal()) {
			continue
		}
		binding := record.Binding{ChannelTag: asked.ChannelTag, Sequence: asked.Sequence}
		if isSameBinding := stored.Channel != 0 && m.getBinding(&stored) == binding; (isSameBinding || hasNoOtherRun) && stored.State.IsFinal() {
			asked.State = stored.State
		}
		report.Calls = append(report.Calls, asked)
	}
	m.sendAfterCommit(s, report)
}

func (m *Machine) receiveOutcomeReport(s *session, report *wire.OutcomeReport) {
	for _, outcome := range report.Calls {
		if r := m.runs[outcome.RunID]; r != nil && r.AwaitsOutcome && r.CallID == outcome.CallID && r.channel.peer == s.peer {
			m.settleAbandonedRun(r, outcome.State)
			m.scheduleOutcomeQueries(0) // A bulk resolution has probably settled further runs.
		}
	}
}
