package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A peer lists only the records that it still retains. But its channels are never deleted, and number the calls densely in
// both directions. A number that neither this database nor the peer's list has belongs to a call that was rejected, or to one
// whose record the peer has deleted. It can be the latter only if the peer's GC has passed the latest commit of the peer that this
// database had seen. No clock decides that (journal/recovery.md).

// peerCoverage is what a recovery knows of the completeness of one peer's list. Like a finding, it needs no undo.
type peerCoverage struct {
	// hello is the peer's latest.
	hello *wire.Hello
	// summary comes with the last page of the list.
	summary *wire.RecordSummary
	// listed has the bindings in the peer's list that this database lacks, by channel tag.
	listed map[uint64]map[wire.Sequence]bool
}

func (c *peerCoverage) addListed(binding record.Binding) {
	if c.listed == nil {
		c.listed = map[uint64]map[wire.Sequence]bool{}
	}
	if c.listed[binding.ChannelTag] == nil {
		c.listed[binding.ChannelTag] = map[wire.Sequence]bool{}
	}
	c.listed[binding.ChannelTag][binding.Sequence] = true
}

// noteCoverage takes a page of the peer of scan.
func (r *Recovery) noteCoverage(scan *Scan, page *wire.RecordPage) {
	for _, retained := range page.Calls {
		binding := record.Binding{ChannelTag: retained.ChannelTag, Sequence: retained.Sequence}
		if delete(r.unmatchedRuns, binding); !r.hasReceived(scan.Peer, retained) {
			scan.addListed(binding)
		}
	}
	for index := range page.Runs {
		binding := record.Binding{ChannelTag: page.Runs[index].ChannelTag, Sequence: page.Runs[index].Status.Sequence}
		delete(r.unmatchedCalls, binding)
		if !slices.ContainsFunc(r.instance.ListChannels(scan.Peer), func(ch *record.ChannelRecord) bool {
			return ch.ComputeOutgoingTag(r.meta.Incarnation) == binding.ChannelTag && binding.Sequence <= ch.LastSequence
		}) {
			scan.addListed(binding)
		}
	}
	scan.summary = page.Summary
}

// listUnaccountedPeriods returns one entry for each peer that may have had calls in the lost commits which it does not list.
func (r *Recovery) listUnaccountedPeriods(now base.WallTime) []base.UnaccountedPeriod {
	periods := []base.UnaccountedPeriod{}
	if len(r.meta.Predecessors) == 0 {
		return periods
	}
	removedPeers := r.findRemovedPeers()
	peers := slices.AppendSeq(slices.Clone(r.instance.ListPeerNames()), maps.Keys(removedPeers))
	slices.Sort(peers)
	for _, peer := range slices.Compact(peers) {
		period := base.UnaccountedPeriod{Peer: peer, From: r.lastRecordAt.Time(), Until: now.Time()}
		switch scan := r.scansByPeer[peer]; {
		case scan == nil:
			if peer != r.self.Name && r.mayHaveMetUnlistedPeer(peer, removedPeers[peer]) {
				period.Reason = "it is not in the directory"
			}
		case !scan.IsListed(): // UnreachablePeers has it.
		case scan.hasReplacedDatabase(r.instance.ListChannels(peer)):
			period.Reason = "it has lost commits too, or was replaced"
		case scan.summary == nil:
			period.Reason = "it has not reported whether it has deleted records"
		default:
			if period.MaxCalls = r.countDeletedCalls(scan); period.MaxCalls > 0 {
				period.Reason = "it has deleted the records, because its retention has ended"
				if until := scan.summary.CollectedUntil; until != 0 {
					period.Until = until.Time()
				}
			}
		}
		if period.Reason != "" {
			periods = append(periods, period)
		}
	}
	return periods
}

// findRemovedPeers returns the lock that names each removed instance.
func (r *Recovery) findRemovedPeers() map[string]*directory.Lock {
	locks := map[string]*directory.Lock{}
	for _, lock := range r.instance.GetDirectory().ListLocksWithRemovals() {
		for _, name := range lock.Removed {
			locks[name] = lock
		}
	}
	return locks
}

// mayHaveMetUnlistedPeer reports whether nothing proves that peer had left before the lost commits. lock has its removal, or is nil.
// Only what the database had stored before its latest recovery counts, since it learns of each removal when it runs again.
func (r *Recovery) mayHaveMetUnlistedPeer(peer string, lock *directory.Lock) bool {
	if lock != nil && slices.Contains(r.meta.RemovalsBeforeLoss, record.ComputeRemovalDigest(lock)) {
		return false
	}
	channels := r.instance.ListChannels(peer)
	for _, ch := range slices.Backward(channels) {
		if ch.Predecessor != 0 { // The lost commits may have seen a drain undone, or the successor of a retired peer.
			return ch.Drain != wire.DrainedAndRemoved && (lock != nil || r.findLiveChannel(peer) != nil)
		}
	}
	return lock != nil || r.findLiveChannel(peer) != nil
}

// hasReplacedDatabase reports whether the peer has had an earlier incarnation, which may have ended after the last commit
// that this database has kept.
func (s *Scan) hasReplacedDatabase(channels []*record.ChannelRecord) bool {
	hasPredecessor := len(s.hello.Predecessors) > 0
	for _, ch := range channels {
		if ch.Incarnation == s.hello.Incarnation && ch.Predecessor != 0 {
			return false
		}
		hasPredecessor = hasPredecessor || ch.Incarnation != s.hello.Incarnation
	}
	return hasPredecessor
}

// countDeletedCalls returns an upper bound of the calls of the lost commits whose records the peer has deleted. That includes
// those of abandoned runs, which no longer count as received, since the lost commits may have finished them, and those whose
// sequence only an unmatched record has.
func (r *Recovery) countDeletedCalls(s *Scan) (count uint64) {
	for _, remote := range s.summary.Channels {
		var local record.ChannelRecord
		for _, ch := range r.instance.ListChannels(s.Peer) {
			if ch.Incarnation == s.hello.Incarnation && ch.Predecessor == remote.Incarnation {
				local = *ch
			}
		}
		if s.summary.CollectedThrough <= local.Position.Commit {
			continue
		}
		incomingTag := wire.ComputeChannelTag(s.hello.Incarnation, remote.Incarnation)
		outgoingTag := wire.ComputeChannelTag(remote.Incarnation, s.hello.Incarnation)
		knownIncoming := local.Received.Count() + uint64(len(s.listed[incomingTag]))
		knownOutgoing := uint64(local.LastSequence) + uint64(len(s.listed[outgoingTag]))
		count += countBindings(r.unmatchedRuns, incomingTag, remote.LastSent) + countBindings(r.unmatchedCalls, outgoingTag, remote.LastReceived)
		count += max(uint64(remote.LastSent), knownIncoming) - knownIncoming + max(uint64(remote.LastReceived), knownOutgoing) - knownOutgoing
	}
	return count
}

// CallRisk is the record.Risk of a call in doubt.
type CallRisk struct {
	Call base.RecordID
	Risk record.Risk
}

// AssessRisks returns, for each call that the recovery leaves in doubt, whether a run of it can be missing from the peers' lists,
// or can be in them under another id.
func (r *Recovery) AssessRisks(now base.WallTime) (assessed []CallRisk) {
	risks, removedPeers := map[string]record.Risk{}, r.findRemovedPeers()
	for _, period := range r.listUnaccountedPeriods(now) {
		listed, _ := r.instance.GetDirectory().GetInstance(period.Peer)
		live := cmp.Or(r.findLiveChannel(period.Peer), &record.ChannelRecord{})
		risks[cmp.Or(listed.Service, live.Service, cmp.Or(removedPeers[period.Peer], &directory.Lock{}).Service)] = record.RiskOfLostRun
	}
	for _, scan := range r.scans {
		// That includes a retired peer, since the lost commits may have met its successor.
		if listed, _ := r.instance.GetDirectory().GetInstance(scan.Peer); !scan.IsListed() {
			risks[listed.Service] = record.RiskOfUnlistedRun
		}
	}
	divergentMethods := r.findDivergentMethods()
	for _, c := range r.instance.ListCallsInDoubt() {
		risk, hasNoEvidence := risks[c.Method.Service], c.Risk == record.NoRisk || c.Risk == record.RiskOfUnlistedRun
		// The repetition of a finished recovery has new evidence only for the calls whose callee that one did not reach.
		isUndecided := r.reason.Get() != "" || c.Risk == record.RiskOfUnlistedRun
		hasListedDuplicate := (r.isReplica || r.mayBeInForcedTail(c)) && divergentMethods[c.Method.String()]
		mayHaveDeletedDuplicate := r.mayBeInForcedTail(c) && risk == record.RiskOfLostRun
		if risk != record.RiskOfUnlistedRun && isUndecided && (hasListedDuplicate || mayHaveDeletedDuplicate) {
			risk = record.RiskOfDuplicate
		}
		if c.Inherited && !c.Method.IsTimer() && hasNoEvidence {
			assessed = append(assessed, CallRisk{c.ID.Counter, risk})
		}
	}
	return assessed
}

// findDivergentMethods returns the methods of the lost calls that may duplicate a call of this database. A backup is a prefix of the
// lost history. A forced replica may instead end with a log entry that its group never committed, and a later leader, whose
// epoch the replica lacks, may have run the same function again.
func (r *Recovery) findDivergentMethods() map[string]bool {
	if !r.isReplica && !r.isBackup {
		return nil
	}
	methods := map[string]bool{}
	for _, lost := range sortFindings(r.findings[findingLostCall]) {
		if !methods[lost.Method] {
			hasEpoch, _ := r.instance.ContainsPosition(base.Position{Epoch: lost.CallID.Epoch}) // The engine checks for a storage failure.
			methods[lost.Method] = !hasEpoch
		}
	}
	return methods
}
