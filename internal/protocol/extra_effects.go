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
	// lastRecordAt is when the latest call or run of an earlier incarnation in this database was created, or 0.
	lastRecordAt base.WallTime
}

type peerRun struct {
	peer       string
	method     base.MethodName
	status     wire.Status
	channelTag uint64
}

// scanRecords visits every stored call and run.
func (m *Machine) scanRecords(visitCall func(*record.CallRecord), visitRun func(*record.RunRecord)) {
	for after, hasMore := base.RecordID(0), true; hasMore; hasMore = after != 0 {
		var calls []record.CallRecord
		var runs []record.RunRecord
		calls, runs, after = m.storage.ListRecords(after, m.limits.BatchSize)
		for index := range calls {
			visitCall(&calls[index])
		}
		for index := range runs {
			visitRun(&runs[index])
		}
	}
}

// loadLocalOutcomes also repeats the findings of an earlier recovery, which may have died before its report. isLost says
// that the current incarnation is about to be replaced.
func (m *Machine) loadLocalOutcomes(isLost bool) {
	m.recovery.divergence = divergence{runsWithoutEffect: map[record.Binding]bool{}, callsWithoutEffect: map[base.CallID]bool{}}
	noteRecord := func(id record.ChannelID, createdAt base.WallTime) {
		if id != 0 && (isLost || m.getChannel(id).Predecessor != 0) {
			m.recovery.lastRecordAt = max(m.recovery.lastRecordAt, createdAt)
		}
	}
	m.scanRecords(func(stored *record.CallRecord) { noteRecord(stored.Channel, stored.CreatedAt) }, func(stored *record.RunRecord) {
		if noteRecord(stored.Channel, stored.CreatedAt); stored.Abandoned {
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
		m.addChannelFinding(findingExtraEffect, run.channelTag, newRecoveryEntry(status.CallID, run.method, m.self.Name, run.peer, status.State))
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
	m.scanRecords(func(*record.CallRecord) {}, func(stored *record.RunRecord) {
		if stored.State == base.StateDone && m.recovery.callsWithoutEffect[stored.CallID] {
			m.addChannelFinding(findingExtraEffect, m.computeIncomingTag(m.getChannel(stored.Channel)),
				newRecoveryEntry(stored.CallID, stored.Method, m.GetPeerName(stored.Channel), m.self.Name, stored.State))
		}
	})
}
