package recovery

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A backup is a prefix of the lost history. A forced replica may instead end with log entries that its group never committed, and a
// database that was rolled back in place with commits of its own. No peer has acknowledged a call or a result of those. So an unacknowledged
// record proves nothing about the lost commits until the peer has listed its counterpart.

// unacknowledgedRun is a finished run whose result the caller had not acknowledged at a recovery.
type unacknowledgedRun struct {
	id    base.RecordID
	state base.State
	// responseDigest is 0 if the response is purged.
	responseDigest uint64
}

// NoteUnacknowledgedRun takes a finished run that is inherited.
func (r *Recovery) NoteUnacknowledgedRun(run *record.RunRecord) {
	if run.Abandoned {
		return
	}
	binding := record.Binding{ChannelTag: r.instance.GetChannel(run.Channel).ComputeIncomingTag(r.meta.Incarnation), Sequence: run.Sequence}
	r.unacknowledgedRuns[binding] = unacknowledgedRun{run.ID, run.State, r.instance.ComputeResponseDigest(run)}
	if r.hasForcedTail {
		r.unmatchedRuns[binding] = true
	}
}

// noteUnacknowledgedCall takes any stored call.
func (r *Recovery) noteUnacknowledgedCall(c *record.CallRecord) {
	if c.Channel != 0 && c.Sequence != 0 && c.RunCounter == 0 && !c.State.IsFinal() && r.mayBeInForcedTail(c) {
		tag := r.instance.GetChannel(c.Channel).ComputeOutgoingTag(r.meta.Incarnation)
		r.unmatchedCalls[record.Binding{ChannelTag: tag, Sequence: c.Sequence}] = true
	}
}

// mayHaveForcedTail returns divergence.hasForcedTail. isLost is that of loadLocalOutcomes.
func (r *Recovery) mayHaveForcedTail(isLost bool) bool {
	if isUnfinished := r.reason.Get() != ""; isUnfinished {
		isStored := r.meta.RecoveryCause != "" // An earlier format has only the identity of the group.
		return r.isForcedReplica || r.meta.WasForced || !isStored && r.isReplica
	}
	return r.isForcedReplica || !isLost && r.meta.WasForced
}

// mayBeInForcedTail also covers a backup that follows the incomplete recovery of a forced replica, whose trace is a risk.
func (r *Recovery) mayBeInForcedTail(c *record.CallRecord) bool {
	return r.hasForcedTail || r.isBackup && c.Risk == record.RiskOfUnlistedRun
}

// hasOtherResponse reports whether this database has run a done call to another result than the caller has. Both histories draw run
// ids from one counter, so the ids decide only if a responseDigest is 0.
func (r *Recovery) hasOtherResponse(retained wire.RetainedCall, responseDigest uint64) bool {
	run := r.unacknowledgedRuns[record.Binding{ChannelTag: retained.ChannelTag, Sequence: retained.Sequence}]
	if wasResolvedAsDone := retained.RunID == 0; wasResolvedAsDone || run.state != base.StateDone {
		return false
	}
	if run.responseDigest == 0 || responseDigest == 0 {
		return run.id != retained.RunID
	}
	return run.responseDigest != responseDigest
}

// countBindings returns the number of bindings with channelTag whose sequence does not exceed lastSequence.
func countBindings(bindings map[record.Binding]bool, channelTag uint64, lastSequence wire.Sequence) (count uint64) {
	for binding := range bindings {
		if binding.ChannelTag == channelTag && binding.Sequence <= lastSequence {
			count++
		}
	}
	return count
}
