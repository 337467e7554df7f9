package protocol

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A database that was rolled back can run for a while before it is fenced, and decide a call differently from its lost
// commits. A recovery finds those calls by comparing the records of both sides.

// divergence holds what that comparison needs. Done calls with done runs, which are nearly all, are not kept.
type divergence struct {
	// runsWithoutEffect has the local runs that are final but not done.
	runsWithoutEffect map[record.Binding]bool
	// callsWithoutEffect has the peers' calls to this instance that are failed or cancelled.
	callsWithoutEffect map[base.CallID]bool
	// openRuns are the peers' open runs of calls in doubt, which the result of another run may yet settle.
	openRuns []peerRun
}

type peerRun struct {
	peer   string
	method base.MethodName
	status wire.Status
}

// scanRuns visits every stored run.
func (m *Machine) scanRuns(visit func(*record.RunRecord)) {
	for after, hasMore := base.RecordID(0), true; hasMore; hasMore = after != 0 {
		var runs []record.RunRecord
		_, runs, after = m.storage.ListRecords(after, m.limits.BatchSize)
		for index := range runs {
			visit(&runs[index])
		}
	}
}

// loadLocalOutcomes also repeats the findings of an earlier recovery, which may have died before its report.
func (m *Machine) loadLocalOutcomes() {
	m.recovery.divergence = divergence{runsWithoutEffect: map[record.Binding]bool{}, callsWithoutEffect: map[base.CallID]bool{}}
	m.scanRuns(func(stored *record.RunRecord) {
		if stored.Abandoned {
			m.reportAbandonedRun(stored)
		}
		if stored.State.IsFinal() && stored.State != base.StateDone {
			binding := record.Binding{ChannelTag: m.computeIncomingTag(m.getChannel(stored.Channel)), Sequence: stored.Sequence}
			m.recovery.runsWithoutEffect[binding] = true
		}
	})
}

// checkPeerRun reports a run that has or may get an effect, if the outcome of its call does not come from it.
func (m *Machine) checkPeerRun(run peerRun) {
	status := &run.status
	if status.State.IsFinal() && status.State != base.StateDone {
		return
	}
	stored, err := m.ReadCall(&Draft{}, status.CallID)
	isSameRun := stored.RunID == status.RunID && m.GetPeerName(stored.Channel) == run.peer
	wasResolvedAsDone := stored.State == base.StateDone && stored.RunID == 0
	if err == nil && stored.State != base.StateInDoubt && !isSameRun && !wasResolvedAsDone {
		m.addFinding(findingExtraEffect, newRecoveryEntry(status.CallID, run.method, m.self.Name, run.peer, status.State))
	}
}

// findExtraEffects completes the comparison once the peers have listed their records.
func (m *Machine) findExtraEffects() {
	for _, run := range m.recovery.openRuns {
		m.checkPeerRun(run)
	}
	if len(m.recovery.callsWithoutEffect) == 0 {
		return
	}
	m.scanRuns(func(stored *record.RunRecord) {
		if stored.State == base.StateDone && m.recovery.callsWithoutEffect[stored.CallID] {
			m.addFinding(findingExtraEffect, newRecoveryEntry(stored.CallID, stored.Method, m.GetPeerName(stored.Channel), m.self.Name, stored.State))
		}
	})
}
