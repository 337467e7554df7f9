package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/recovery"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// scanInterval is how often a recovery looks for a record query that is due.
const scanInterval = 20 * time.Millisecond

// recoveryState is the recovery.Recovery of a machine that is opened to catch up from its peers, with its timers. Such a machine is
// never started, so it runs no application code. The database stays fenced until [Machine.FinishRecovery].
type recoveryState struct {
	*recovery.Recovery
	// timeoutTimer ends a phase in which no peer has made progress for timeout.
	timeout                 time.Duration
	timeoutTimer, scanTimer timer
	// peerWallTimes has a reading of the wall clock of each scanned peer.
	peerWallTimes map[string]base.WallTime
}

func (m *Machine) startRecovery(options base.RecoverOptions) {
	m.recovery = &recoveryState{timeout: options.Timeout, Recovery: recovery.New(recovery.Options{
		Self: m.self, Meta: &m.meta, Log: &m.transaction.undo, Instance: recoveryInstance{m}, Guard: m.fencing.Guard, Force: options.Force,
	})}
	m.recovery.peerWallTimes = map[string]base.WallTime{}
	for _, name := range m.directory.ListNames() {
		if name != m.self.Name {
			m.requestConnection(m.getPeer(name))
		}
	}
}

// RestartRecoveryTimeout starts the timeout of a phase, or extends it after progress.
func (m *Machine) RestartRecoveryTimeout() {
	m.armTimer(&m.recovery.timeoutTimer, m.recovery.timeout, timerFunc(func(*Machine) {}))
}

// CheckRecoveryPhase returns an error while the current phase waits for a peer.
func (m *Machine) CheckRecoveryPhase() error {
	if !m.recovery.timeoutTimer.isArmed() {
		return nil
	}
	return m.recovery.CheckPhase()
}

// StartCatchUp begins phase 2, with a new incarnation unless the database can be trusted.
func (m *Machine) StartCatchUp() error {
	var supersedingGeneration uint16
	if m.isSuperseded(m.self.Name, m.meta.Incarnation, m.meta.Predecessors) {
		supersedingGeneration = m.getMinGeneration(m.self.Name)
	}
	cause, err := m.recovery.PrepareCatchUp(supersedingGeneration)
	if err != nil {
		return err
	}
	if cause != "" {
		m.replaceIncarnation(m.recovery.ListKnownIncarnations())
		m.forgetAbandonedSequences()
		reason := m.recovery.NoteNewIncarnation(cause)
		m.editMeta().MarkRecoveryUnfinished(reason)
	}
	m.recovery.StartCatchUp()
	m.sendRecordQueries()
	return nil
}

// BuildRecoveryReport is recovery.Recovery.BuildReport.
func (m *Machine) BuildRecoveryReport() (report base.RecoveryReport, isFinal bool) {
	return m.recovery.BuildReport(m.now.Wall)
}

// FinishRecovery lets the database start again. It follows a final report.
func (m *Machine) FinishRecovery() error {
	if m.meta.HasLostCommits() {
		return base.Errorf(base.CodeFenced, "the recovery of instance %s must be repeated: %s", m.self.Name, m.meta.Fence)
	}
	if m.meta.Fence != "" {
		m.skipTicksDueAtPeers()
		m.editMeta().Fence = ""
	}
	for _, assessed := range m.recovery.AssessRisks(m.now.Wall) {
		m.noteRisk(m.calls[assessed.Call], assessed.Risk)
	}
	m.storeListedPeers()
	return nil
}

// storeListedPeers records which peers the final report covers.
func (m *Machine) storeListedPeers() {
	for _, scan := range m.recovery.ListScans() {
		if ch := m.getPeer(scan.Peer).getLiveChannel(); ch != nil && scan.IsListed() {
			m.editChannel(ch)
			ch.HasListedRecords = true
			m.forceCommit()
		}
	}
}

// HasPredecessors reports whether the database has replaced an earlier incarnation.
func (m *Machine) HasPredecessors() bool { return len(m.meta.Predecessors) > 0 }

func (m *Machine) sendRecordQueries() {
	for _, scan := range m.recovery.ListScans() {
		// The late results come first, so that the peer lists the calls that they settle as final.
		if p := m.getPeer(scan.Peer); !scan.IsListed() && p.session != nil && scan.ResendAt <= m.now.Monotonic && !p.hasLateResults() {
			scan.TimeoutCount++
			m.sendRecordQuery(p.session, scan)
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

func (m *Machine) sendRecordQuery(s *session, scan *recovery.Scan) {
	scan.ResendAt = m.now.Monotonic + m.getResendTimeout(s, scan.TimeoutCount, 0)
	m.queryPeerWallClock(s)
	m.sendAfterCommit(s, scan.BuildQuery())
}

func (m *Machine) receiveRecordPage(s *session, page *wire.RecordPage) {
	if m.recovery == nil || !m.recovery.hasWallClock(s.peer.name) || !m.recovery.AcceptsPage(s.peer.name, page) {
		return
	}
	m.recovery.ReceivePage(s.peer.name, page, func(run *wire.LateResult) { m.applyLateResult(s, run) })
	m.RestartRecoveryTimeout()
	if scan := m.recovery.FindScan(s.peer.name); scan != nil {
		m.sendRecordQuery(s, scan)
	}
}
