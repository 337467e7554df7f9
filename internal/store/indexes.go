package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

type indexStatements struct{ add, remove, list string }

var statementsByIndex = [record.IndexCount]indexStatements{
	record.BacklogIndex:      buildIndexStatements("callkernel_backlog"),
	record.OrderingIndex:     buildIndexStatements("callkernel_ordering"),
	record.TimerIndex:        buildIndexStatements("callkernel_timers"),
	record.ChildIndex:        buildIndexStatements("callkernel_children"),
	record.CalleeIndex:       buildIndexStatements("callkernel_callees"),
	record.ShardIndex:        buildIndexStatements("callkernel_shard_runs"),
	record.CompensationIndex: buildIndexStatements("callkernel_compensations"),
}

func buildIndexStatements(table string) indexStatements {
	return indexStatements{
		add:    `INSERT INTO ` + table + ` VALUES (?, ?)`,
		remove: `DELETE FROM ` + table + ` WHERE key = ? AND call = ?`,
		// The addition keeps SQLite from preparing the statement again for each value of the limit.
		list: `SELECT key, call FROM ` + table + ` WHERE (key, call) >= (?, ?) AND key <= ? ORDER BY key, call LIMIT ? + 0`,
	}
}

// ReadEntries returns, in order, up to limit entries of index from first through those of lastKey.
func (r Reader) ReadEntries(index record.Index, first record.Entry, lastKey int64, limit int) (entries []record.Entry, err error) {
	err = r.querier.Query(statementsByIndex[index].list, func(row database.Row) error {
		entries = append(entries, record.Entry{Key: row.Int(0), Call: base.RecordID(row.Int(1))})
		return nil
	}, first.Key, int64(first.Call), lastKey, int64(limit))
	return entries, err
}

// ListEntries implements record.Storage.
func (s *Store) ListEntries(index record.Index, first record.Entry, lastKey int64, limit int) []record.Entry {
	entries, err := s.reader.ReadEntries(index, first, lastKey, limit)
	s.check(err)
	return entries
}

// AddEntry implements record.Storage.
func (s *Store) AddEntry(index record.Index, entry record.Entry) {
	s.exec(statementsByIndex[index].add, entry.Key, int64(entry.Call))
	if index == record.TimerIndex {
		s.state.timerCount++
	}
}

// RemoveEntry implements record.Storage.
func (s *Store) RemoveEntry(index record.Index, entry record.Entry) {
	s.exec(statementsByIndex[index].remove, entry.Key, int64(entry.Call))
	if index == record.TimerIndex {
		s.state.timerCount--
	}
}

// GetTimerCount returns the number of committed entries of protocol.TimerIndex.
func (s *Store) GetTimerCount() int { return s.committed.timerCount }
