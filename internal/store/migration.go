package store

// minFormatVersion is the oldest format that Open migrates, and that a Reader reads as it is.
const minFormatVersion = 1

// migrateFormat raises the database to version, in the first transaction of an epoch.
//
// Version 2 appends an optional field to the bodies of calls and of callkernel_meta, and adds
// kindCallDelta. Version 3 allows wider packs, and adds the tables of key_log.sql. Version 4 adds
// runs.sql, signalsSchema, failuresSchema, searchSchema and optional fields of calls and runs. Version 5 allows envelopes
// in payloads, and the gaps of schedules. None changes a stored row.
func (s *Store) migrateFormat(version int64) {
	s.exec(keyLogSchema + signalsSchema + failuresSchema + searchSchema)
	if hasSchema, err := s.reader.hasRunsSchema(); s.check(err) && !hasSchema {
		s.exec(runsSchema)
	}
	s.addRemovalIndexes()
	s.exec(raiseVersion, version)
}

const raiseVersion = `UPDATE callkernel_meta SET version = ?1 WHERE version < ?1`

// RaiseFormat implements record.Storage.
func (s *Store) RaiseFormat() { s.exec(raiseVersion, int64(FormatVersion)) }

func (i Identity) getFormatVersion() int64 {
	if i.KeepsPreviousFormat {
		return FormatVersion - 1
	}
	return FormatVersion
}
