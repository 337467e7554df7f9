package protocol

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// witnesses are the peers that hear of this instance's position even if no call reaches them. An
// old or empty database finds them from the directory alone.
type witnesses struct {
	peers []*peer
	timer timer
	// lastWork is the latest commit that is worth a report. A commit that only stores the reports of
	// others is not, or idle instances would keep each other busy.
	lastWork base.RecordID
	// flushedWork says that the commit under way is worth one.
	flushedWork bool
}

func (m *Machine) chooseWitnesses() {
	m.witnesses.peers = nil
	for _, name := range directory.Rank(m.self.Name, m.directory.ListNames()) {
		if name != m.self.Name && len(m.witnesses.peers) < m.limits.WitnessCount {
			m.witnesses.peers = append(m.witnesses.peers, m.getPeer(name))
		}
	}
	m.witnesses.lastWork = m.position.Commit
	m.scheduleReports()
}

func (m *Machine) noteCommitForWitnesses() {
	if m.witnesses.flushedWork {
		m.witnesses.lastWork = m.position.Commit
		m.scheduleReports()
	}
}

func (m *Machine) scheduleReports() {
	if !m.witnesses.timer.isArmed() {
		m.armTimer(&m.witnesses.timer, m.limits.WitnessInterval, timerFunc((*Machine).sendReports))
	}
}

func (m *Machine) sendReports() {
	for _, p := range m.witnesses.peers {
		if p.reportedCommit >= m.witnesses.lastWork {
			continue
		}
		m.scheduleReports()
		if p.session == nil {
			m.requestConnection(p)
		} else if m.noteTimeout(p.session) {
			m.sendAfterCommit(p.session, &wire.Report{})
		}
	}
}

func (m *Machine) receiveReport(s *session) {
	if s.channel.dirty {
		m.scheduleLazyCommit()
	}
	m.sendAfterCommit(s, &wire.ReportAck{Commit: s.channel.Position.Commit})
}
