package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A failed run can outlast its failed compensation, at this instance or at another, so a missing entry of record.CompensationIndex
// alone does not prove that the compensation is done (journal/evicted-records.md).

// releasedCompensationsSchema holds the compensations whose FailureRetention has ended before they were settled. The table exists from
// its first row on, and needs record.Format9. Only a re-drive of the compensation deletes a row.
const releasedCompensationsSchema = `CREATE TABLE IF NOT EXISTS callkernel_released_compensations (
	key INTEGER, call INTEGER, epoch INTEGER NOT NULL, PRIMARY KEY (key, call)) WITHOUT ROWID`

// releaseCompensation replaces the entry of the unsettled compensation id in record.CompensationIndex.
func (s *Store) releaseCompensation(id base.CallID, entry record.Entry) {
	s.RemoveEntry(record.CompensationIndex, entry)
	if s.state.formatVersion >= record.Format9 {
		s.ensureTable(&s.state.hasReleasedCompensationTable, releasedCompensationsSchema)
		s.exec(`INSERT OR IGNORE INTO callkernel_released_compensations VALUES (?, ?, ?)`, entry.Key, int64(entry.Call), int64(id.Epoch))
	}
}

func (r Reader) hasReleasedCompensations() (bool, error) {
	tableCount, err := r.readInt(`SELECT count(*) FROM sqlite_schema WHERE name = 'callkernel_released_compensations'`)
	return tableCount > 0, err
}

// FindReleasedCompensation implements record.CompensationStorage.
func (s *Store) FindReleasedCompensation(undoneID base.CallID) (id base.CallID) {
	if s.state.hasReleasedCompensationTable {
		s.query(`SELECT epoch, call FROM callkernel_released_compensations WHERE key = ? LIMIT 1`, func(row database.Row) {
			id = base.CallID{Epoch: base.Epoch(row.Int(0)), Counter: base.RecordID(row.Int(1))}
		}, record.GetCompensationKey(undoneID))
	}
	return id
}

// SettleCompensation implements record.CompensationStorage.
func (s *Store) SettleCompensation(entry record.Entry) {
	if s.RemoveEntry(record.CompensationIndex, entry); s.state.hasReleasedCompensationTable {
		s.exec(`DELETE FROM callkernel_released_compensations WHERE key = ? AND call = ?`, entry.Key, int64(entry.Call))
	}
}

func (s *Store) loadReleasedCompensationTable() {
	hasTable, err := s.reader.hasReleasedCompensations()
	s.state.hasReleasedCompensationTable = s.check(err) && hasTable
}
