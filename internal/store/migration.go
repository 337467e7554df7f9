package store

import "github.com/gulmarfreight/callkernel/internal/record"

// minFormatVersion is the oldest format that Open migrates, and that a Reader reads as it is.
const minFormatVersion = 1

// migrateFormat raises the database to version, in the first transaction of an epoch.
//
// Version 2 appends an optional field to the bodies of calls and of callkernel_meta, and adds
// kindCallDelta. Version 3 allows wider packs, and adds the tables of key_log.sql. Version 4 adds
// runs.sql, signalsSchema, failuresSchema, searchSchema and optional fields of calls and runs. Version 5 allows envelopes
// in payloads, and the gaps of schedules. Version 6 adds summariesSchema, the fingerprints of calls and the short names
// of keys. None changes a stored row.
func (s *Store) migrateFormat(version int) {
	s.exec(keyLogSchema + signalsSchema + failuresSchema + searchSchema + summariesSchema)
	if hasSchema, err := s.reader.hasRunsSchema(); s.check(err) && !hasSchema {
		s.exec(runsSchema)
	}
	s.addRemovalIndexes()
	s.RaiseFormat(version)
}

// RaiseFormat implements record.Storage.
func (s *Store) RaiseFormat(version int) {
	s.state.formatVersion = int(s.queryInt(`SELECT version FROM callkernel_meta`))
	if s.state.formatVersion < version {
		s.exec(`UPDATE callkernel_meta SET version = ?`, int64(version))
		s.enterFormat(version)
	}
}

// enterFormat follows the change of the stored format from s.state.formatVersion, which is 0 for a new database, to version.
func (s *Store) enterFormat(version int) {
	if s.state.formatVersion < record.Format8 && version >= record.Format8 {
		s.check(s.db.AdoptPlainTimes())
	}
	s.state.formatVersion = version
}
