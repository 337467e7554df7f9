package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// fairnessSchema is created with its first row.
const fairnessSchema = `CREATE TABLE IF NOT EXISTS callkernel_fairness
	(queue INTEGER, key INTEGER, call INTEGER, PRIMARY KEY (queue, key, call)) WITHOUT ROWID`

// AddFairnessEntry implements record.FairnessStorage.
func (s *Store) AddFairnessEntry(entry record.FairnessEntry) {
	s.ensureTable(&s.state.hasFairnessTable, fairnessSchema)
	s.exec(`INSERT INTO callkernel_fairness VALUES (?, ?, ?)`, entry.Queue, entry.Key, int64(entry.Call))
}

// RemoveFairnessEntry implements record.FairnessStorage.
func (s *Store) RemoveFairnessEntry(entry record.FairnessEntry) {
	s.exec(`DELETE FROM callkernel_fairness WHERE queue = ? AND key = ? AND call = ?`, entry.Queue, entry.Key, int64(entry.Call))
}

// FindFairnessEntry implements record.FairnessStorage.
func (s *Store) FindFairnessEntry(queue, afterKey int64) (entry record.FairnessEntry, isFound bool) {
	s.query(`SELECT key, call FROM callkernel_fairness WHERE queue = ? AND key > ? ORDER BY key, call LIMIT 1`, func(row database.Row) {
		entry, isFound = record.FairnessEntry{Queue: queue, Key: row.Int(0), Call: base.RecordID(row.Int(1))}, true
	}, queue, afterKey)
	return entry, isFound
}
