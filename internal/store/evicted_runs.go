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

// AddEvictedRun implements record.RunEvictor.
func (s *Store) AddEvictedRun(run *record.RunRecord) {
	s.exec(`INSERT INTO callkernel_evicted_runs VALUES (?, ?, ?, ?)`, int64(run.ID), int64(run.GetDueTime()), int64(run.Channel), int64(run.Sequence))
	s.addEvictedCount(run, 1)
	s.setResident(run.ID, false)
}

// RemoveEvictedRun implements record.RunEvictor.
func (s *Store) RemoveEvictedRun(run *record.RunRecord) {
	s.exec(`DELETE FROM callkernel_evicted_runs WHERE id = ?`, int64(run.ID))
	s.addEvictedCount(run, -1)
	s.setResident(run.ID, true)
}

func (s *Store) addEvictedCount(run *record.RunRecord, difference int64) {
	s.exec(`INSERT INTO callkernel_evicted_counts VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE SET count = count + ?4`,
		int64(run.Channel), run.Method.Service, run.Method.Name, difference)
}

// FindEvictedRun implements record.RunEvictor.
func (s *Store) FindEvictedRun(channel record.ChannelID, sequence wire.Sequence) base.RecordID {
	return base.RecordID(s.queryInt(`SELECT id FROM callkernel_evicted_runs WHERE channel = ? AND sequence = ?`, int64(channel), int64(sequence)))
}

// ListEvictedRuns implements record.RunEvictor.
func (s *Store) ListEvictedRuns(lastDueTime base.WallTime, limit int) (entries []record.Entry) {
	// The addition keeps SQLite from preparing the statement again for each value of the limit.
	s.query(`SELECT due_at, id FROM callkernel_evicted_runs WHERE due_at <= ? ORDER BY due_at, id LIMIT ? + 0`, func(row database.Row) {
		entries = append(entries, record.Entry{Key: row.Int(0), Call: base.RecordID(row.Int(1))})
	}, int64(lastDueTime), int64(limit))
	return entries
}

// LoadRun implements record.RunEvictor.
func (s *Store) LoadRun(id base.RecordID) (record.RunRecord, bool) {
	run, found, err := s.reader.ReadRun(id)
	if err == nil && !found {
		err = base.Errorf(base.CodeCorrupt, "an index refers to the missing run %d", id)
	}
	return run, s.check(err)
}

// hasRunsSchema is false for a database of format versions 1 to 3.
func (r Reader) hasRunsSchema() (bool, error) {
	tableCount, err := r.readInt(`SELECT count(*) FROM sqlite_schema WHERE name = 'callkernel_evicted_runs'`)
	return tableCount > 0, err
}

func (r Reader) readEvictedRunCounts() (counts []record.EvictedRunCount, _ error) {
	if hasSchema, err := r.hasRunsSchema(); !hasSchema {
		return nil, err
	}
	err := r.querier.Query(`SELECT * FROM callkernel_evicted_counts WHERE count > 0 ORDER BY 1, 2, 3`, func(row database.Row) error {
		method := base.MethodName{Service: row.Text(1), Name: row.Text(2)}
		counts = append(counts, record.EvictedRunCount{Channel: record.ChannelID(row.Int(0)), Method: method, Count: int(row.Int(3))})
		return nil
	})
	return counts, err
}
