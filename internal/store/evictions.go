package store

import (
	_ "embed" // for runs.sql

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

//go:embed runs.sql
var runsSchema string

func getEvictedKind(key record.EvictionKey) int64 {
	if key.IsCall {
		return kindCall
	}
	return kindRun
}

// AddEviction implements record.Evictor.
func (s *Store) AddEviction(eviction record.Eviction, method base.MethodName) {
	s.exec(`INSERT INTO callkernel_evicted VALUES (?, ?, ?, ?, ?)`,
		int64(eviction.ID), int64(eviction.DueAt), int64(eviction.Channel), getEvictedKind(eviction.EvictionKey), int64(eviction.Sequence))
	s.addEvictedCounts(eviction.Channel, method, eviction.GetCounts(1))
	s.setResident(eviction.ID, false)
}

// RemoveEviction implements record.Evictor.
func (s *Store) RemoveEviction(eviction record.Eviction, method base.MethodName) {
	s.exec(`DELETE FROM callkernel_evicted WHERE id = ?`, int64(eviction.ID))
	s.addEvictedCounts(eviction.Channel, method, eviction.GetCounts(-1))
	s.setResident(eviction.ID, true)
}

func (s *Store) addEvictedCounts(channel record.ChannelID, method base.MethodName, difference record.EvictedCounts) {
	s.exec(`INSERT INTO callkernel_evicted_counts VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT DO UPDATE SET calls = calls + ?4, runs = runs + ?5`,
		int64(channel), method.Service, method.Name, int64(difference.Calls), int64(difference.Runs))
}

// FindEviction implements record.Evictor.
func (s *Store) FindEviction(key record.EvictionKey) base.RecordID {
	const query = `SELECT id FROM callkernel_evicted WHERE channel = ? AND kind = ? AND sequence = ?`
	return base.RecordID(s.queryInt(query, int64(key.Channel), getEvictedKind(key), int64(key.Sequence)))
}

// FindFirstEviction implements record.Evictor.
func (s *Store) FindFirstEviction(first base.RecordID) base.RecordID {
	return base.RecordID(s.queryInt(`SELECT id FROM callkernel_evicted WHERE id >= ? ORDER BY id LIMIT 1`, int64(first)))
}

// ListEvictions implements record.Evictor.
func (s *Store) ListEvictions(lastDueTime base.WallTime, limit int) (evictions []record.Eviction) {
	// The addition keeps SQLite from preparing the statement again for each value of the limit.
	s.query(`SELECT * FROM callkernel_evicted WHERE due_at <= ? ORDER BY due_at, id LIMIT ? + 0`, func(row database.Row) {
		evictions = append(evictions, scanEviction(row))
	}, int64(lastDueTime), int64(limit))
	return evictions
}

func scanEviction(row database.Row) record.Eviction {
	key := record.EvictionKey{Channel: record.ChannelID(row.Int(2)), IsCall: row.Int(3) == kindCall, Sequence: wire.Sequence(row.Int(4))}
	return record.Eviction{EvictionKey: key, ID: base.RecordID(row.Int(0)), DueAt: base.WallTime(row.Int(1))}
}

// ListEvictedCalls implements record.Evictor.
func (s *Store) ListEvictedCalls(first base.RecordID, limit int) (evictions []record.Eviction) {
	s.query(`SELECT * FROM callkernel_evicted WHERE id >= ? AND kind = ? ORDER BY id LIMIT ? + 0`, func(row database.Row) {
		evictions = append(evictions, scanEviction(row))
	}, int64(first), kindCall, int64(limit))
	return evictions
}

// ListEvictedRuns implements record.Evictor.
func (s *Store) ListEvictedRuns(first, last base.RecordID, limit int) (ids []base.RecordID) {
	s.query(`SELECT id FROM callkernel_evicted WHERE id BETWEEN ? AND ? AND kind = ? ORDER BY id LIMIT ? + 0`, func(row database.Row) {
		ids = append(ids, base.RecordID(row.Int(0)))
	}, int64(first), int64(last), kindRun, int64(limit))
	return ids
}

// LoadRun implements record.Evictor.
func (s *Store) LoadRun(id base.RecordID) (record.RunRecord, bool) {
	run, found, err := s.reader.ReadRun(id)
	if err == nil && !found {
		err = base.Errorf(base.CodeCorrupt, "%w: an index refers to the missing run %d", ErrInconsistent, id)
	}
	return run, s.check(err)
}

// hasRunsSchema is false for a database of format versions 1 to 3.
func (r Reader) hasRunsSchema() (bool, error) {
	tableCount, err := r.readInt(`SELECT count(*) FROM sqlite_schema WHERE name = 'callkernel_evicted'`)
	return tableCount > 0, err
}

func (r Reader) readEvictedGroups() (groups []record.EvictedGroup, _ error) {
	if hasSchema, err := r.hasRunsSchema(); !hasSchema {
		return nil, err
	}
	err := r.querier.Query(`SELECT * FROM callkernel_evicted_counts WHERE calls + runs > 0 ORDER BY 1, 2, 3`, func(row database.Row) error {
		groups = append(groups, record.EvictedGroup{
			Channel: record.ChannelID(row.Int(0)), Method: base.MethodName{Service: row.Text(1), Name: row.Text(2)},
			EvictedCounts: record.EvictedCounts{Calls: int(row.Int(3)), Runs: int(row.Int(4))},
		})
		return nil
	})
	return groups, err
}
