package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

type indexStatements struct{ add, remove, list string }

var statementsByIndex = [protocol.IndexCount]indexStatements{
	protocol.BacklogIndex:  buildIndexStatements("callkernel_backlog"),
	protocol.OrderingIndex: buildIndexStatements("callkernel_ordering"),
	protocol.TimerIndex:    buildIndexStatements("callkernel_timers"),
	protocol.ChildIndex:    buildIndexStatements("callkernel_children"),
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
func (r Reader) ReadEntries(index protocol.Index, first protocol.Entry, lastKey int64, limit int) (entries []protocol.Entry, err error) {
	err = r.querier.Query(statementsByIndex[index].list, func(row database.Row) error {
		entries = append(entries, protocol.Entry{Key: row.Int(0), Call: base.RecordID(row.Int(1))})
		return nil
	}, first.Key, int64(first.Call), lastKey, int64(limit))
	return entries, err
}

// ListEntries implements protocol.Storage.
func (s *Store) ListEntries(index protocol.Index, first protocol.Entry, lastKey int64, limit int) []protocol.Entry {
	entries, err := s.reader.ReadEntries(index, first, lastKey, limit)
	s.check(err)
	return entries
}

// AddEntry implements protocol.Storage.
func (s *Store) AddEntry(index protocol.Index, entry protocol.Entry) {
	s.exec(statementsByIndex[index].add, entry.Key, int64(entry.Call))
	if index == protocol.TimerIndex {
		s.state.timerCount++
	}
}

// RemoveEntry implements protocol.Storage.
func (s *Store) RemoveEntry(index protocol.Index, entry protocol.Entry) {
	s.exec(statementsByIndex[index].remove, entry.Key, int64(entry.Call))
	if index == protocol.TimerIndex {
		s.state.timerCount--
	}
}

// GetTimerCount returns the number of committed entries of protocol.TimerIndex.
func (s *Store) GetTimerCount() int { return s.committed.timerCount }
