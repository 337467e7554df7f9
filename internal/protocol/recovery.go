package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// scanInterval is how often a recovery looks for a record query that is due.
const scanInterval = 20 * time.Millisecond

var errPeerNotReady = errors.New("the peer did not answer, or is not active")

// recovery is the state of a machine that is opened to catch up from its peers. Such a machine is
// never started, so it runs no application code. It has two phases:
//
//  1. Each peer says in its Hello what it has seen of this instance.
//  2. After [Machine.StartCatchUp], each peer retires the predecessors and lists its records of them.
//
// The database stays fenced until [Machine.FinishRecovery], so a recovery can be interrupted and repeated at any point.
type recovery struct {
	base.RecoverOptions
	scans map[string]*peerScan
	// reason is why the instance took a new incarnation.
	reason undo.Value[string]
	// knownIncarnations are those of this instance that peers have stored.
	knownIncarnations []base.Incarnation
	isCatchingUp      undo.Value[bool]
	// isReplica says that the database was last trusted in a group, or is the backup of a forced replica.
	isReplica bool
	// isBackup says that the database was a backup when the recovery began.
	isBackup bool
	// timeoutTimer ends a phase in which no peer has made progress for Timeout.
	timeoutTimer, scanTimer timer
	findings                [findingCount]map[findingKey]base.RecoveryEntry
	// tags has an entry for each call of a finding.
	tags map[base.CallID]wire.CallTags
	divergence
	earlierLoss
}

// peerScan is the progress of a recovery with one peer.
type peerScan struct {
	peer                  *peer
	hasAnswered, isListed undo.Value[bool]
	after                 undo.Value[base.RecordID]
	resendAt              time.Duration
	timeouts              int
	peerCoverage
}

func (m *Machine) startRecovery(options base.RecoverOptions) {
	m.recovery = &recovery{RecoverOptions: options, scans: map[string]*peerScan{}, reason: undo.NewValue(m.meta.GetUnfinishedRecovery())}
	m.recovery.isReplica = strings.HasPrefix(m.meta.FileIdentity, record.GroupIdentityPrefix) || m.meta.IsForcedBackup()
	m.recovery.isBackup = m.meta.FileIdentity == record.BackupFileIdentity
	for _, name := range m.directory.ListNames() {
		if name != m.self.Name {
			m.recovery.scans[name] = &peerScan{peer: m.getPeer(name)}
			m.requestConnection(m.getPeer(name))
		}
	}
}

// RestartRecoveryTimeout starts the timeout of a phase, or extends it after progress.
func (m *Machine) RestartRecoveryTimeout() {
	m.armTimer(&m.recovery.timeoutTimer, m.recovery.Timeout, timerFunc(func(*Machine) {}))
}

// findScan returns the unfinished scan of p, or nil if there is none or no recovery.
func (m *Machine) findScan(p *peer) *peerScan {
	if m.recovery == nil {
		return nil
	}
	scan := m.recovery.scans[p.name]
	if scan == nil || scan.isListed.Get() {
		return nil
	}
	return scan
}

func (m *Machine) noteRecoveryHello(p *peer, hello *wire.Hello) {
	m.recovery.knownIncarnations = append(append(m.recovery.knownIncarnations, hello.Retired...), hello.SeenIncarnation)
	scan := m.recovery.scans[p.name]
	if scan == nil {
		return
	}
	scan.hello, scan.seenIncarnations = hello, append(append(scan.seenIncarnations, hello.Retired...), hello.SeenIncarnation)
	if !scan.hasAnswered.Get() {
		scan.hasAnswered.Set(&m.transaction.undo, true)
		m.RestartRecoveryTimeout()
	}
}

// CheckRecoveryPhase returns an error while the current phase waits for a peer.
func (m *Machine) CheckRecoveryPhase() error {
	state := m.recovery
	mustRestartCatchUp := state.isCatchingUp.Get() && m.meta.HasLostCommits()
	if !state.timeoutTimer.isArmed() || mustRestartCatchUp {
		return nil
	}
	var awaited []string
	for _, scan := range listByKey(state.scans) {
		// Phase 2 does not wait again for a peer that phase 1 gave up on.
		if m.findScan(scan.peer) != nil && scan.hasAnswered.Get() == state.isCatchingUp.Get() {
			awaited = append(awaited, scan.peer.name)
		}
	}
	if len(awaited) > 0 {
		return fmt.Errorf("the recovery waits for %s", base.DescribePeers(awaited))
	}
	return nil
}

// StartCatchUp begins phase 2, with a new incarnation unless the database can be trusted.
func (m *Machine) StartCatchUp() error {
	state := m.recovery
	cause := m.findLossCause()
	if err := cmp.Or(m.checkOriginalIsStopped(), m.checkNoSuccessor(), m.checkPeerHasAnswered(cause)); err != nil {
		return err
	}
	if m.loadLocalOutcomes(cause != ""); cause != "" {
		m.replaceIncarnation(state.knownIncarnations)
		m.forgetAbandonedSequences()
		state.reason.Set(&m.transaction.undo, cmp.Or(state.reason.Get(), cause))
		m.editMeta().MarkRecoveryUnfinished(state.reason.Get())
	}
	state.isCatchingUp.Set(&m.transaction.undo, true)
	for _, scan := range state.scans {
		m.moveScan(scan, 0, false)
		scan.resendAt = 0
	}
	m.sendRecordQueries()
	return nil
}

// checkOriginalIsStopped refuses the recovery of a copy while the instance runs on another database, as during a restore drill.
func (m *Machine) checkOriginalIsStopped() error {
	if m.recovery.Force || !m.fencing.HasFoundOriginal() {
		return nil
	}
	return base.Errorf(base.CodeInvalidArgument, "another process runs instance %s at %s, and this recovery would retire its database. "+
		"To replace that with this copy, stop the process first", m.self.Name, m.self.Address)
}

// checkNoSuccessor refuses a group or a single copy that has returned after its replacement. Unlike a restored file, it does not show
// that an operator has given the successor up.
func (m *Machine) checkNoSuccessor() error {
	if m.fencing.IsCopy() || m.recovery.Force {
		return nil
	}
	newRefusal := func(evidence string) error {
		return base.Errorf(base.CodeInvalidArgument, "%w %s, and its recovery would retire the later database of instance %s. Start the nodes "+
			"of that one, and give each node of this one an empty disk. Recover with --force (RecoverOptions.Force) only if the later one is lost, "+
			`was never created (as after "init --replace"), or is to be given up`, base.ErrDatabaseReplaced, evidence, m.self.Name)
	}
	for _, scan := range listByKey(m.recovery.scans) {
		if hello := scan.hello; hello != nil && hello.SeenIncarnation != 0 && slices.Contains(hello.Retired, m.meta.Incarnation) {
			return newRefusal(fmt.Sprintf("by incarnation %s, as %s knows", hello.SeenIncarnation, scan.peer.name))
		}
	}
	// A restored empty file is no copy, and has generation 0, but has never been active.
	if m.meta.Confirmed && m.isSuperseded(m.self.Name, m.meta.Incarnation, m.meta.Predecessors) {
		return newRefusal(fmt.Sprintf("by generation %d, as the lock shows", m.getMinGeneration(m.self.Name)))
	}
	return nil
}

// checkPeerHasAnswered refuses to draw a generation for a restored file without any peer, since only a peer can know that the same
// file has been recovered before. Instances of the own service do not count as peers to wait for, as they may be fenced too.
func (m *Machine) checkPeerHasAnswered(cause string) error {
	state := m.recovery
	hasOtherService := len(m.directory.ListNames()) > len(m.directory.ListServiceNames(m.self.Service))
	if cause == "" || state.Force || state.reason.Get() != "" || !hasOtherService || !m.fencing.IsCopy() ||
		slices.ContainsFunc(listByKey(state.scans), func(scan *peerScan) bool { return scan.hasAnswered.Get() }) {
		return nil
	}
	return base.Errorf(base.CodeInvalidArgument, "%w, so the recovery of instance %s cannot learn of an earlier one, whose revisions it could "+
		"repeat. Start a peer. If all are lost too, pass --force (RecoverOptions.Force)", base.ErrNoPeerAnswered, m.self.Name)
}

// FinishRecovery lets the database start again. It follows a final report.
func (m *Machine) FinishRecovery() error {
	if m.meta.HasLostCommits() {
		return base.Errorf(base.CodeFenced, "the recovery of instance %s must be repeated: %s", m.self.Name, m.meta.Fence)
	}
	if m.meta.Fence != "" {
		m.editMeta().Fence = ""
	}
	m.noteCoverageRisks()
	m.storeListedPeers()
	return nil
}

// HasPredecessors reports whether the database has replaced an earlier incarnation.
func (m *Machine) HasPredecessors() bool { return len(m.meta.Predecessors) > 0 }

func (m *Machine) moveScan(scan *peerScan, after base.RecordID, isListed bool) {
	scan.after.Set(&m.transaction.undo, after)
	scan.isListed.Set(&m.transaction.undo, isListed)
	scan.timeouts = 0
}

// findLossCause returns why the database needs a new incarnation, or "".
func (m *Machine) findLossCause() string {
	state := m.recovery
	silent := slices.DeleteFunc(m.fencing.ListMissingPeers(), m.fencing.HasConfirmed)
	switch {
	case m.meta.HasLostCommits():
		return m.meta.Fence
	case m.fencing.IsCopy() && len(silent) > 0:
		return fmt.Sprintf("the database is a copy that %s did not confirm", base.DescribePeers(silent))
	case state.Force && state.reason.Get() == "":
		return "the operator declared that commits were lost"
	}
	return ""
}

func (m *Machine) sendRecordQueries() {
	for _, scan := range listByKey(m.recovery.scans) {
		// The late results come first, so that the peer lists the calls that they settle as final.
		if !scan.isListed.Get() && scan.peer.session != nil && scan.resendAt <= m.now.Monotonic && !scan.peer.hasLateResults() {
			scan.timeouts++
			m.sendRecordQuery(scan.peer.session, scan)
		}
	}
	m.armTimer(&m.recovery.scanTimer, scanInterval, timerFunc((*Machine).sendRecordQueries))
}

func (p *peer) hasLateResults() bool {
	for _, ch := range p.channels {
		for _, r := range ch.runs {
			if ch.Retired && r.needsDelivery() {
				return true
			}
		}
	}
	return false
}

func (m *Machine) sendRecordQuery(s *session, scan *peerScan) {
	scan.resendAt = m.now.Monotonic + m.getResendTimeout(s, scan.timeouts, 0)
	m.sendAfterCommit(s, &wire.RecordQuery{After: scan.after.Get()})
}

func (m *Machine) receiveRecordPage(s *session, page *wire.RecordPage) {
	scan := m.findScan(s.peer)
	if scan == nil || !m.recovery.isCatchingUp.Get() || page.After != scan.after.Get() {
		return
	}
	m.noteCoverage(scan, page)
	for index := range page.Runs {
		m.applyLateResult(s, &page.Runs[index])
	}
	for _, retained := range page.Calls {
		entry := newRecoveryEntry(retained.CallID, retained.Method, s.peer.name, m.self.Name, retained.State)
		switch {
		case retained.State == base.StateInDoubt:
			m.addFinding(findingInDoubt, entry)
		case retained.State != base.StateDone:
			m.recovery.callsWithoutEffect[retained.CallID] = true
		case !m.hasEffect(s.peer, retained):
			m.addChannelFinding(findingLostEffect, retained.ChannelTag, entry)
		}
	}
	m.recovery.notePageTags(page)
	m.RestartRecoveryTimeout()
	m.moveScan(scan, page.Next, page.Next == 0)
	if !scan.isListed.Get() {
		m.sendRecordQuery(s, scan)
	}
}

// hasEffect reports whether this database holds the effect of a call that is done at caller. A call
// that it has received has either finished in it or was abandoned.
func (m *Machine) hasEffect(caller *peer, retained wire.RetainedCall) bool {
	_, isAbandoned := m.recovery.findings[findingAbandonedRun][findingKey{retained.CallID, m.self.Name}]
	endedWithoutEffect := m.recovery.runsWithoutEffect[record.Binding{ChannelTag: retained.ChannelTag, Sequence: retained.Sequence}]
	return !isAbandoned && !endedWithoutEffect && slices.ContainsFunc(caller.channels, func(ch *channel) bool {
		return m.computeIncomingTag(ch) == retained.ChannelTag && ch.Received.Contains(retained.Sequence)
	})
}
