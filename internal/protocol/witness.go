package protocol

import "github.com/gulmarfreight/callkernel/internal/wire"

func (m *Machine) chooseWitnesses() {
	m.fencing.SetDirectory(m.directory, m.position.Commit)
	m.scheduleReports()
}

func (m *Machine) noteCommitForWitnesses() {
	if m.fencing.hasFlushedWork {
		m.fencing.NoteWork(m.position.Commit)
		m.scheduleReports()
	}
}

func (m *Machine) scheduleReports() {
	if !m.fencing.reportTimer.isArmed() {
		m.armTimer(&m.fencing.reportTimer, m.limits.WitnessInterval, timerFunc((*Machine).sendReports))
	}
}

func (m *Machine) sendReports() {
	for _, name := range m.fencing.ListLaggingWitnesses() {
		m.scheduleReports()
		if p := m.getPeer(name); p.session == nil {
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
