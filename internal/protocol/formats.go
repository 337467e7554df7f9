package protocol

import (
	"errors"

	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A replicated database keeps its format while a node that reads no later one may have to run it (journal/payload-envelope.md).

var errFormatRaised = errors.New("the database format was raised, so the session restarts with a later wire format version")

func (m *Machine) hasFormat(version int) bool { return m.formatVersion.Get() >= version }

// GetFormatVersion returns the format of the database in the current transaction.
func (m *Machine) GetFormatVersion() int { return m.formatVersion.Get() }

// hasVersion6 reports whether both sides have offered wire.Version6. It requires the peer's Hello.
func (s *session) hasVersion6() bool {
	return min(s.offeredVersion, s.hello.MaxVersion) >= wire.Version6
}

// hasVersion7 is hasVersion6 for wire.Version7.
func (s *session) hasVersion7() bool {
	return min(s.offeredVersion, s.hello.MaxVersion) >= wire.Version7
}

// updateOfferedVersion derives the wire format version of new sessions from the committed database format. The version of a
// session never changes, so it closes those that have offered an earlier one. Only Release may call it.
func (m *Machine) updateOfferedVersion() {
	version := uint64(wire.DecisionVersion)
	switch {
	case m.hasFormat(record.Format9):
		version = wire.Version7
	case m.hasFormat(record.Format8):
		version = wire.Version6
	}
	if version == m.outputs.offeredVersion {
		return
	}
	m.outputs.offeredVersion = version
	for _, s := range m.listSessions() {
		if s.offeredVersion != 0 {
			m.closeSession(s, errFormatRaised)
		}
	}
}

func (m *Machine) advanceFormat() {
	if m.hasFormat(record.FormatVersion) {
		return
	}
	if version := m.getMaxFormat(); !m.hasFormat(version) {
		m.formatVersion.Set(&m.transaction.undo, version)
		m.storage.RaiseFormat(version)
		m.checkedDirectory.Set(&m.transaction.undo, nil) // The new format may store more of it.
		m.forceCommit()
	}
}
