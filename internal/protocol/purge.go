package protocol

import (
	"cmp"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// BeginPurge precedes the changes of a purge, which bypass the machine, since an edit would restart the retention of a record.
func (m *Machine) BeginPurge() error {
	if err := cmp.Or(m.CheckActive(), m.checkFormat8("purge calls")); err != nil {
		return err
	}
	m.forceCommit()
	for _, p := range m.listPeers() { // A callee purges a run only once its result is acknowledged.
		if p.session != nil {
			m.scheduleFlush(p.session)
		}
	}
	return nil
}

// IsInMemory reports whether the machine has the record id, and so could save it again or send its result.
func (m *Machine) IsInMemory(id base.RecordID) bool { return m.calls[id] != nil || m.runs[id] != nil }

// CommitMarker makes the transaction commit, although only the instance's position changes. It implements archive.Source.CommitMarker.
func (m *Machine) CommitMarker() error {
	err := m.CheckActive()
	if err == nil {
		m.forceCommit()
	}
	return err
}
