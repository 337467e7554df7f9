package recovery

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
	// unacknowledgedRuns are the only local runs whose call can have the result of another run.
	unacknowledgedRuns map[record.Binding]unacknowledgedRun
	// unmatchedCalls and unmatchedRuns have the records that may be missing from the lost history, and that no peer has listed.
	unmatchedCalls, unmatchedRuns map[record.Binding]bool
	// hasForcedTail says that the latest loss may have left log entries that no group had committed.
	hasForcedTail bool
	// openRuns are the peers' open runs of calls in doubt, which the result of another run may yet settle.
	openRuns []PeerRun
	// lastRecordAt is when the latest call or run of an earlier incarnation in this database was created, or 0.
	lastRecordAt base.WallTime
}

// PeerRun is a peer's run of a call of this instance.
type PeerRun struct {
	base.RecoveryEntry

	runID      base.RecordID
	channelTag uint64
}

// NewPeerRun describes the run that callee has reported to caller.
func NewPeerRun(caller, callee string, result *wire.LateResult) PeerRun {
	status := &result.Status
	return PeerRun{newEntry(status.CallID, result.Method, caller, callee, status.State), status.RunID, result.ChannelTag}
}

// IsExtraEffect reports whether the run has or may get an effect, although the outcome of its call at caller does not come from it.
func (run PeerRun) IsExtraEffect(caller Instance) bool {
	if run.State.IsFinal() && run.State != base.StateDone {
		return false
	}
	stored, err := caller.ReadCall(run.CallID)
	isSameRun := stored.RunID == run.runID && caller.GetPeerName(stored.Channel) == run.Callee
	wasResolvedAsDone := stored.State == base.StateDone && stored.RunID == 0
	return err == nil && stored.State != base.StateInDoubt && !isSameRun && !wasResolvedAsDone
}

// CheckPeerRun reports run if it is an extra effect.
func (r *Recovery) CheckPeerRun(run PeerRun) {
	if run.IsExtraEffect(r.instance) {
		r.addChannelFinding(findingExtraEffect, run.channelTag, run.RecoveryEntry)
	}
}

// NoteOpenRun postpones CheckPeerRun for the open run of a call in doubt until the report.
func (r *Recovery) NoteOpenRun(run PeerRun) { r.openRuns = append(r.openRuns, run) }

// scanRecords visits every stored call and run.
func (r *Recovery) scanRecords(visitCall func(*record.CallRecord), visitRun func(*record.RunRecord)) {
	for after, hasMore := base.RecordID(0), true; hasMore; hasMore = after != 0 {
		var calls []record.CallRecord
		var runs []record.RunRecord
		calls, runs, after = r.instance.ListRecords(after)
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
func (r *Recovery) loadLocalOutcomes(isLost bool) {
	r.divergence = divergence{
		runsWithoutEffect: map[record.Binding]bool{}, callsWithoutEffect: map[base.CallID]bool{},
		unacknowledgedRuns: map[record.Binding]unacknowledgedRun{}, unmatchedCalls: map[record.Binding]bool{}, unmatchedRuns: map[record.Binding]bool{},
		hasForcedTail: r.mayHaveForcedTail(isLost),
	}
	noteRecord := func(id record.ChannelID, createdAt base.WallTime) {
		if id != 0 && (isLost || r.instance.GetChannel(id).Predecessor != 0) {
			r.lastRecordAt = max(r.lastRecordAt, createdAt)
		}
	}
	r.scanRecords(func(stored *record.CallRecord) {
		noteRecord(stored.Channel, stored.CreatedAt)
		r.noteUnacknowledgedCall(stored)
	}, func(stored *record.RunRecord) {
		if stored.Inherited && stored.State.IsFinal() {
			r.NoteUnacknowledgedRun(stored)
		}
		if noteRecord(stored.Channel, stored.CreatedAt); stored.Abandoned {
			r.NoteAbandonedRun(stored)
		}
		if stored.State.IsFinal() && stored.State != base.StateDone {
			tag := r.instance.GetChannel(stored.Channel).ComputeIncomingTag(r.meta.Incarnation)
			r.runsWithoutEffect[record.Binding{ChannelTag: tag, Sequence: stored.Sequence}] = true
		}
	})
}

// findExtraEffects completes the comparison once the peers have listed their records.
func (r *Recovery) findExtraEffects() {
	for _, run := range r.openRuns {
		r.CheckPeerRun(run)
	}
	if len(r.callsWithoutEffect) == 0 {
		return
	}
	r.scanRecords(func(*record.CallRecord) {}, func(stored *record.RunRecord) {
		if stored.State == base.StateDone && r.callsWithoutEffect[stored.CallID] {
			r.addChannelFinding(findingExtraEffect, r.instance.GetChannel(stored.Channel).ComputeIncomingTag(r.meta.Incarnation),
				newEntry(stored.CallID, stored.Method, r.instance.GetPeerName(stored.Channel), r.self.Name, stored.State))
		}
	})
}
