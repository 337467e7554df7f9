package recovery

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

var errPeerNotReady = errors.New("the peer did not answer, or is not active")

// finding selects a list of a base.RecoveryReport.
type finding int

const (
	findingRecovered finding = iota
	findingLostEffect
	findingExtraEffect
	findingLostCall
	findingAbandonedRun
	findingInDoubt
	findingCount
)

// findingKey includes the callee, since one call can have extra effects at several.
type findingKey struct {
	id     base.CallID
	callee string
}

func newEntry(id base.CallID, name base.MethodName, caller, callee string, state base.State) base.RecoveryEntry {
	return base.RecoveryEntry{CallID: id, Method: name.String(), Caller: caller, Callee: callee, State: state}
}

// addFinding needs no undo, because a transaction that is run again finds the same.
func (r *Recovery) addFinding(kind finding, entry base.RecoveryEntry) {
	r.storeFinding(&r.findings[kind], entry)
}

func (r *Recovery) storeFinding(findings *map[findingKey]base.RecoveryEntry, entry base.RecoveryEntry) {
	r.noteTags(entry.CallID, "")
	if *findings == nil {
		*findings = map[findingKey]base.RecoveryEntry{}
	}
	(*findings)[findingKey{entry.CallID, entry.Callee}] = entry
}

// NoteAbandonedRun reports a local run that was open when its incarnation was replaced.
func (r *Recovery) NoteAbandonedRun(run *record.RunRecord) {
	r.addFinding(findingAbandonedRun, newEntry(run.CallID, run.Method, r.instance.GetPeerName(run.Channel), r.self.Name, base.StateInDoubt))
}

// NoteRecoveredCall reports that run has settled its call in doubt.
func (r *Recovery) NoteRecoveredCall(run PeerRun) { r.addFinding(findingRecovered, run.RecoveryEntry) }

// NoteLostCall reports that the call of run was made in lost commits.
func (r *Recovery) NoteLostCall(run PeerRun) {
	r.addChannelFinding(findingLostCall, run.channelTag, run.RecoveryEntry)
}

// BuildReport returns the result of phase 2. isFinal is false if a peer that missed phase 1
// has proved lost commits since, so that phase 2 has to start again.
func (r *Recovery) BuildReport(now base.WallTime) (report base.RecoveryReport, isFinal bool) {
	if r.meta.HasLostCommits() {
		return report, false
	}
	for _, c := range r.instance.ListCallsInDoubt() {
		r.addFinding(findingInDoubt, newEntry(c.ID, c.Method, r.self.Name, r.instance.GetPeerName(c.Channel), c.State))
	}
	r.findExtraEffects()
	origin := r.findArchiveOrigin()
	report = base.RecoveryReport{
		Instance: r.self.Name, Incarnation: r.meta.Incarnation.String(), Reason: r.reason.Get(),
		Recovered: r.listFindings(r.findings[findingRecovered]), LostEffects: r.listFindings(r.findings[findingLostEffect]),
		LostCalls: r.listFindings(r.findings[findingLostCall]), AbandonedRuns: r.listFindings(r.findings[findingAbandonedRun]),
		ExtraEffects: r.listFindings(r.findings[findingExtraEffect]), InDoubt: r.listFindings(r.findings[findingInDoubt]),
		UnreachablePeers: []base.UnreachablePeer{}, Unaccounted: r.listUnaccountedPeriods(now),
		EarlierLostEffects:  r.listFindings(r.earlierFindings[findingLostEffect]),
		EarlierExtraEffects: r.listFindings(r.earlierFindings[findingExtraEffect]),
		EarlierLostCalls:    r.listFindings(r.earlierFindings[findingLostCall]),
		RestoreTime:         origin.At, RestoredUntil: origin.CompleteUntil,
		PrecedesSiblingLoss: r.precedesSiblingLoss(), NewlyListedPeers: r.listNewlyListedPeers(),
	}
	for _, scan := range r.scans {
		if !scan.IsListed() {
			unreachable := base.UnreachablePeer{Instance: scan.Peer, Error: cmp.Or(r.instance.GetDialError(scan.Peer), errPeerNotReady).Error()}
			report.UnreachablePeers = append(report.UnreachablePeers, unreachable)
		}
	}
	return report, true
}

func sortFindings(findings map[findingKey]base.RecoveryEntry) []base.RecoveryEntry {
	entries := slices.AppendSeq([]base.RecoveryEntry{}, maps.Values(findings))
	slices.SortFunc(entries, func(a, b base.RecoveryEntry) int {
		return cmp.Or(cmp.Compare(a.Caller, b.Caller), cmp.Compare(a.CallID.Counter, b.CallID.Counter),
			cmp.Compare(a.CallID.Epoch, b.CallID.Epoch), cmp.Compare(a.Callee, b.Callee))
	})
	return entries
}
