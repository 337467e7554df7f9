package store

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
	s.exec(`UPDATE callkernel_meta SET version = ?1 WHERE version < ?1`, int64(version))
	s.state.formatVersion = int(s.queryInt(`SELECT version FROM callkernel_meta`))
}
