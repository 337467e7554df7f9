// Package recovery decides whether a database may be recovered, and compares its records with those of its peers to report what
// the lost commits have done.
//
// A recovery has two phases:
//
//  1. Each peer says in its Hello what it has seen of this instance.
//  2. After [Recovery.StartCatchUp], each peer retires the predecessors and lists its records of them.
//
// The database stays fenced until the end, so a recovery can be interrupted and repeated at any point. The package only reads the
// instance. The machine sends the queries, runs the timers and edits the records.
package recovery

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// Instance is the recovering instance, as of the current transaction. The results must not be modified.
type Instance interface {
	GetDirectory() *directory.Snapshot
	// ListPeerNames returns the sorted names of the instances with which it has a channel or has sought a connection.
	ListPeerNames() []string
	// ListChannels returns the channels to peer, oldest first. All but the last are retired.
	ListChannels(peer string) []*record.ChannelRecord
	GetChannel(id record.ChannelID) *record.ChannelRecord
	// GetPeerName returns "" for id 0.
	GetPeerName(id record.ChannelID) string
	// GetDialError returns the error of the latest dial to peer, or nil.
	GetDialError(peer string) error
	// ListCallsInDoubt is sorted by record id.
	ListCallsInDoubt() []*record.CallRecord
	ReadCall(id base.CallID) (record.CallRecord, error)
	// ComputeResponseDigest returns wire.ComputeResponseDigest of the response of run, or 0 if that is purged.
	ComputeResponseDigest(run *record.RunRecord) uint64
	// ListRecords returns one batch of the records with an id above after. last is the after of the next batch, or 0 at the end.
	ListRecords(after base.RecordID) (calls []record.CallRecord, runs []record.RunRecord, last base.RecordID)
	// ContainsPosition reports whether position is in the local history. ok is false after a storage failure.
	ContainsPosition(position base.Position) (contains, ok bool)
}

// Guard is the part of a fencing.Guard that a recovery asks.
type Guard interface {
	IsCopy() bool
	HasFoundOriginal() bool
	HasConfirmed(peer string) bool
	ListMissingPeers() []string
}

// Options configures a Recovery.
type Options struct {
	Self directory.Instance
	// Meta is the instance's current state, which the recovery only reads.
	Meta     *record.Meta
	Log      *undo.Log
	Instance Instance
	Guard    Guard
	// Force is that of base.RecoverOptions.
	Force bool
}

// Recovery is the state of one recovery. It is not safe for concurrent use.
type Recovery struct {
	self     directory.Instance
	meta     *record.Meta
	log      *undo.Log
	instance Instance
	guard    Guard
	isForced bool

	// scans is sorted by peer.
	scans       []*Scan
	scansByPeer map[string]*Scan
	// reason is why the instance took a new incarnation.
	reason undo.Value[string]
	// knownIncarnations are those of this instance that peers have stored.
	knownIncarnations []base.Incarnation
	isCatchingUp      undo.Value[bool]
	// isReplica says that the database was last trusted in a group, or is the backup of a forced replica.
	isReplica bool
	// isForcedReplica is the result of IsForcedReplica.
	isForcedReplica bool
	// isBackup says that the database was a backup when the recovery began.
	isBackup bool
	// earlierFindings belong to a loss before the latest one.
	findings, earlierFindings [findingCount]map[findingKey]base.RecoveryEntry
	// tags has an entry for each call of a finding.
	tags map[base.CallID]wire.CallTags
	divergence
}

// Scan is the progress of a recovery with one peer.
type Scan struct {
	Peer string
	// ResendAt and TimeoutCount pace the record queries. The sender sets them, and progress resets them.
	ResendAt     time.Duration
	TimeoutCount int

	hasAnswered, isListed undo.Value[bool]
	after                 undo.Value[base.RecordID]
	peerCoverage
}

// BuildQuery returns the query for the next page.
func (s *Scan) BuildQuery() *wire.RecordQuery { return &wire.RecordQuery{After: s.after.Get()} }

// IsListed reports whether the peer's last page has arrived.
func (s *Scan) IsListed() bool { return s.isListed.Get() }

// New returns a recovery in phase 1, with one scan for each other instance of the directory.
func New(options Options) *Recovery {
	meta := options.Meta
	r := &Recovery{
		self: options.Self, meta: meta, log: options.Log, instance: options.Instance, guard: options.Guard, isForced: options.Force,
		scansByPeer: map[string]*Scan{}, reason: undo.NewValue(meta.GetUnfinishedRecovery()),
		isReplica: strings.HasPrefix(meta.FileIdentity, record.GroupIdentityPrefix) || meta.IsForcedBackup(),
		isBackup:  meta.FileIdentity == record.BackupFileIdentity,

		isForcedReplica: meta.FileIdentity == record.ForcedFileIdentity || meta.IsForcedBackup(),
	}
	for _, name := range slices.Sorted(slices.Values(r.instance.GetDirectory().ListNames())) {
		if name != r.self.Name {
			r.scansByPeer[name] = &Scan{Peer: name}
			r.scans = append(r.scans, r.scansByPeer[name])
		}
	}
	return r
}

// ListScans returns the scans, sorted by peer.
func (r *Recovery) ListScans() []*Scan { return r.scans }

// FindScan returns the unfinished scan of peer, or nil.
func (r *Recovery) FindScan(peer string) *Scan {
	if scan := r.scansByPeer[peer]; scan != nil && !scan.IsListed() {
		return scan
	}
	return nil
}

// IsForcedReplica reports whether the database was a forced replica, or the backup of one, when the recovery began.
func (r *Recovery) IsForcedReplica() bool { return r.isForcedReplica }

// IsCatchingUp reports whether phase 2 has begun.
func (r *Recovery) IsCatchingUp() bool { return r.isCatchingUp.Get() }

// ListKnownIncarnations returns the incarnations of this instance that peers have stored.
func (r *Recovery) ListKnownIncarnations() []base.Incarnation { return r.knownIncarnations }

// NoteHello reports whether hello is the first answer of a peer that has a scan.
func (r *Recovery) NoteHello(peer string, hello *wire.Hello) (isFirstAnswer bool) {
	r.knownIncarnations = append(append(r.knownIncarnations, hello.Retired...), hello.SeenIncarnation)
	scan := r.scansByPeer[peer]
	if scan == nil {
		return false
	}
	scan.hello, isFirstAnswer = hello, !scan.hasAnswered.Get()
	if isFirstAnswer {
		scan.hasAnswered.Set(r.log, true)
	}
	return isFirstAnswer
}

// CheckPhase returns an error while the current phase waits for a peer.
func (r *Recovery) CheckPhase() error {
	if mustRestartCatchUp := r.IsCatchingUp() && r.meta.HasLostCommits(); mustRestartCatchUp {
		return nil
	}
	var awaited []string
	for _, scan := range r.scans {
		// Phase 2 does not wait again for a peer that phase 1 gave up on.
		if !scan.IsListed() && scan.hasAnswered.Get() == r.IsCatchingUp() {
			awaited = append(awaited, scan.Peer)
		}
	}
	if len(awaited) > 0 {
		return fmt.Errorf("the recovery waits for %s", base.DescribePeers(awaited))
	}
	return nil
}

// AcceptsPage reports whether page is the next one of peer.
func (r *Recovery) AcceptsPage(peer string, page *wire.RecordPage) bool {
	scan := r.FindScan(peer)
	return scan != nil && r.IsCatchingUp() && page.After == scan.after.Get()
}

// ReceivePage takes a page that AcceptsPage has accepted. applyRun settles the call of each run in it.
func (r *Recovery) ReceivePage(peer string, page *wire.RecordPage, applyRun func(*wire.LateResult)) {
	scan := r.scansByPeer[peer]
	r.noteCoverage(scan, page)
	for index := range page.Runs {
		applyRun(&page.Runs[index])
	}
	for index, retained := range page.Calls {
		entry := newEntry(retained.CallID, retained.Method, peer, r.self.Name, retained.State)
		switch {
		case retained.State == base.StateInDoubt:
			r.addFinding(findingInDoubt, entry)
		case retained.State != base.StateDone:
			r.callsWithoutEffect[retained.CallID] = true
		case !r.hasEffect(peer, retained):
			r.addChannelFinding(findingLostEffect, retained.ChannelTag, entry)
		case r.hasOtherResponse(retained, page.GetResponseDigest(index)):
			r.addChannelFinding(findingLostEffect, retained.ChannelTag, entry)
			r.addChannelFinding(findingExtraEffect, retained.ChannelTag, entry)
		}
	}
	r.notePageTags(page)
	r.moveScan(scan, page.Next, page.Next == 0)
}

func (r *Recovery) moveScan(scan *Scan, after base.RecordID, isListed bool) {
	scan.after.Set(r.log, after)
	scan.isListed.Set(r.log, isListed)
	scan.TimeoutCount = 0
}

// hasEffect reports whether this database holds the effect of a call that is done at caller. A call
// that it has received has either finished in it or was abandoned.
func (r *Recovery) hasEffect(caller string, retained wire.RetainedCall) bool {
	_, isAbandoned := r.findings[findingAbandonedRun][findingKey{retained.CallID, r.self.Name}]
	endedWithoutEffect := r.runsWithoutEffect[record.Binding{ChannelTag: retained.ChannelTag, Sequence: retained.Sequence}]
	return !isAbandoned && !endedWithoutEffect && r.hasReceived(caller, retained)
}

func (r *Recovery) hasReceived(caller string, retained wire.RetainedCall) bool {
	return slices.ContainsFunc(r.instance.ListChannels(caller), func(ch *record.ChannelRecord) bool {
		return ch.ComputeIncomingTag(r.meta.Incarnation) == retained.ChannelTag && ch.Received.Contains(retained.Sequence)
	})
}

// findLiveChannel returns nil if each channel to peer is retired.
func (r *Recovery) findLiveChannel(peer string) *record.ChannelRecord {
	if channels := r.instance.ListChannels(peer); len(channels) > 0 && !channels[len(channels)-1].Retired {
		return channels[len(channels)-1]
	}
	return nil
}
