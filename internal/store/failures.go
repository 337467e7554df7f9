package store

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// What a re-drive needs outlasts Retention: failed calls, the children of failed runs, and the steps of those runs. Each has
// an entry in a log of callkernel_failures, whose keys are cumulative sizes. The oldest entry is removed once it is older than
// FailureRetention or its log exceeds FailureRetentionBytes. That deletes a run, and returns a call to the sweep or to its key.
//
// A child that a re-drive adopts and closes again gets another entry. Only the one that has the row's closed_at counts.

// failedOffset is added to closed_at in the row of such a call, so that neither a sweep nor the expiry of its key deletes it.
const failedOffset = keyedOffset + keyedOffset/2

// failuresSchema is an addition of format version 4. closed_at is 0 in the entry of a run.
const failuresSchema = `
CREATE TABLE IF NOT EXISTS callkernel_failures (
	end_offset INTEGER PRIMARY KEY,
	bytes      INTEGER NOT NULL,
	stored_at  INTEGER NOT NULL,
	record     INTEGER NOT NULL,
	closed_at  INTEGER NOT NULL
);
CREATE TABLE IF NOT EXISTS callkernel_failed_runs (id INTEGER PRIMARY KEY, key TEXT NOT NULL UNIQUE, body BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS callkernel_compensations (key INTEGER, call INTEGER, PRIMARY KEY (key, call)) WITHOUT ROWID;
`

// failureOverheadBytes approximates the size of an entry, and of the row and the index entries of its record.
const failureOverheadBytes = 64

// failureLogIndex selects a log of callkernel_failures, whose offsets start at that multiple of failureLogSpan.
type failureLogIndex int

const (
	mainFailureLog failureLogIndex = iota
	// doneCompensationLog has the done calls with IsAwaitedByRedrive, which must not evict a failure. It needs record.Format7.
	doneCompensationLog
	failureLogCount
)

const failureLogSpan = 1 << 61

// isInFailureLog takes the first offset of a log as ?1, and that of the next one as ?2.
const isInFailureLog = `end_offset > ?1 AND end_offset <= ?2`

func (i failureLogIndex) getFirstOffset() int64 { return int64(i) * failureLogSpan }

// failureLog describes a log of callkernel_failures.
type failureLog struct {
	startOffset, endOffset int64
	// oldestAt is 0 if the log is empty.
	oldestAt base.WallTime
}

func (s *Store) loadFailureLogs() {
	for index := range failureLogCount {
		log := &s.state.failures[index]
		*log = failureLog{startOffset: index.getFirstOffset(), endOffset: index.getFirstOffset()}
		s.query(`SELECT end_offset - bytes, (SELECT max(end_offset) FROM callkernel_failures WHERE `+isInFailureLog+`), stored_at
			FROM callkernel_failures WHERE `+isInFailureLog+` ORDER BY end_offset LIMIT 1`, func(row database.Row) {
			*log = failureLog{startOffset: row.Int(0), endOffset: row.Int(1), oldestAt: base.WallTime(row.Int(2))}
		}, index.getFirstOffset(), (index + 1).getFirstOffset())
	}
}

// keepFailedCall gives the closed call an entry unless it has one, and returns the closed_at of its row.
func (s *Store) keepFailedCall(call *record.CallRecord, commit base.RecordID, size int64, now base.WallTime) base.RecordID {
	id, index := call.ID.Counter, mainFailureLog
	closedAt := base.RecordID(s.queryInt(`SELECT closed_at FROM callkernel_records WHERE id = ?`, int64(id)))
	if closedAt >= failedOffset {
		return closedAt
	}
	if call.State == base.StateDone && call.GetOptions().IsAwaitedByRedrive {
		index = doneCompensationLog
	}
	if call.SignalCount > 0 {
		size += s.countSignalBytes(id)
	}
	s.appendFailure(index, id, failedOffset+commit, size, now)
	return failedOffset + commit
}

func (s *Store) appendFailure(index failureLogIndex, id, closedAt base.RecordID, size int64, now base.WallTime) {
	log := &s.state.failures[index]
	size, now = size+failureOverheadBytes, now.Add(-s.retentionLag)
	if log.endOffset += size; log.oldestAt == 0 {
		log.oldestAt = now
	}
	s.exec(`INSERT INTO callkernel_failures VALUES (?, ?, ?, ?, ?)`, log.endOffset, size, int64(now), int64(id), int64(closedAt))
}

// getFailureExpiryTime is a little later than the expiry of the oldest entry, so that one pass finds many.
func (s *Store) getFailureExpiryTime() (expiryTime base.WallTime) {
	const passesPerRetention = 1024
	for _, log := range s.state.failures {
		switch {
		case log.oldestAt == 0:
		case log.endOffset-log.startOffset > s.limits.FailureRetentionBytes:
			return longAgo
		default:
			expiryTime = base.PickEarliest(expiryTime, log.oldestAt.Add(s.limits.FailureRetention).Add(s.limits.FailureRetention/passesPerRetention))
		}
	}
	return expiryTime
}

// expireFailures removes a batch from the front of each log.
func (s *Store) expireFailures(now base.WallTime) {
	for index := range failureLogCount {
		s.expireFailureLog(index, now)
	}
	s.loadFailureLogs()
}

func (s *Store) expireFailureLog(index failureLogIndex, now base.WallTime) {
	type entry struct{ id, closedAt base.RecordID }
	var expired []entry
	isDue, lastOffset := true, int64(0)
	s.query(`SELECT end_offset, bytes, stored_at, record, closed_at FROM callkernel_failures WHERE `+isInFailureLog+`
		ORDER BY end_offset LIMIT ?3 + 0`, func(row database.Row) {
		exceedsSize := s.state.failures[index].endOffset-(row.Int(0)-row.Int(1)) > s.limits.FailureRetentionBytes
		if isDue = isDue && (exceedsSize || time.Duration(int64(now)-row.Int(2)) >= s.limits.FailureRetention); isDue {
			expired, lastOffset = append(expired, entry{base.RecordID(row.Int(3)), base.RecordID(row.Int(4))}), row.Int(0)
		}
	}, index.getFirstOffset(), (index + 1).getFirstOffset(), int64(s.limits.BatchSize))
	for _, entry := range expired {
		if entry.closedAt == 0 {
			s.deleteFailedRun(entry.id)
		} else {
			s.releaseFailedCall(entry.id, entry.closedAt, now)
		}
	}
	s.exec(`DELETE FROM callkernel_failures WHERE `+isInFailureLog, index.getFirstOffset(), lastOffset)
}

// releaseFailedCall treats a call as if the current commit had closed it.
func (s *Store) releaseFailedCall(id, closedAt base.RecordID, now base.WallTime) {
	stored, _, err := s.reader.readRecord(id)
	var call record.CallRecord
	if !s.check(err) || stored.closedAt != closedAt || !s.check(decodeBody(stored.body, &call, codeCall)) {
		return
	}
	if entry := call.GetCompensationEntry(); entry.Call != 0 {
		s.releaseCompensation(call.ID, entry)
	}
	if call.SignalCount > 0 {
		s.DeleteSignals(id)
	}
	if call.GetOptions().HasIdempotencyKey || s.isKeptByFailedCall(&call) {
		s.exec(updateClosedAt, int64(closedAt-failedOffset+keyedOffset), int64(id))
		return
	}
	s.handToSweep(stored, &call, now)
	s.releaseRedrives(&call, now)
}

const updateClosedAt = `UPDATE callkernel_records SET closed_at = ? WHERE id = ?`

// handToSweep starts the Retention of call, which has the row stored.
func (s *Store) handToSweep(stored storedRecord, call *record.CallRecord, now base.WallTime) {
	s.scheduleExpiry(stored.id, s.state.lastCommit)
	s.state.openBytes += int64(rowOverheadBytes + len(stored.body) + call.Request.ExternalSize + call.Response.ExternalSize)
	if s.state.endAt == 0 {
		s.scheduleSegmentEnd(now)
	}
	s.exec(updateClosedAt, int64(s.state.lastCommit), int64(stored.id))
}

func codeFailedRun(c *binenc.Coder, run *record.FailedRun) {
	binenc.Uint(c, &run.ID)
	c.CallID(&run.CallID)
	c.CallID(&run.ExternalKey)
	c.OptionalError(&run.Error)
	c.Flags(&run.IsAbortPending, &run.IsAborted, &run.CancelDisabled, &run.RecordsStarts)
	if hasTrailingField(c, run.Incarnation != 0) {
		binenc.Fixed64(c, &run.Incarnation)
	}
}

// SaveFailedRun implements record.FailedRunStorage.
func (s *Store) SaveFailedRun(key string, run record.FailedRun, now base.WallTime) {
	s.buffer = encodeBody(s.buffer, &run, codeFailedRun)
	s.exec(`INSERT OR REPLACE INTO callkernel_failed_runs VALUES (?, ?, ?)`, int64(run.ID), key, s.buffer)
	if !run.IsAbortPending {
		stepBytes := s.queryInt(`SELECT sum(?2 + length(name) + coalesce(length(value), 0)) FROM callkernel_steps WHERE run = ?1`,
			int64(run.ID), int64(failureOverheadBytes))
		s.appendFailure(mainFailureLog, run.ID, 0, int64(2*len(key)+len(s.buffer))+stepBytes+s.countSignalBytes(run.ID), now)
	}
}

func (s *Store) countSignalBytes(owner base.RecordID) int64 {
	return s.queryInt(`SELECT sum(?2 + length(name) + coalesce(length(payload), 0)) FROM callkernel_signals WHERE owner = ?1`,
		int64(owner), int64(failureOverheadBytes))
}

// LoadFailedRun implements record.FailedRunStorage.
func (s *Store) LoadFailedRun(key string) (record.FailedRun, bool) {
	run, found, err := readBody(s.reader, codeFailedRun, `SELECT body FROM callkernel_failed_runs WHERE key = ?`, key)
	return run, s.check(err) && found
}

// SupersedeFailedRun implements record.FailedRunStorage. The key becomes KEY/ID, which no run has.
func (s *Store) SupersedeFailedRun(id base.RecordID) {
	s.exec(`UPDATE callkernel_failed_runs SET key = key || '/' || id WHERE id = ?`, int64(id))
	s.DeleteSignals(id)
}

// ReadLastSupersededRun returns the latest run before the run id that had key until a re-drive took it over, or 0.
func (r Reader) ReadLastSupersededRun(key string, id base.RecordID) (base.RecordID, error) {
	found, err := r.readInt(`SELECT max(id) FROM callkernel_failed_runs INDEXED BY sqlite_autoindex_callkernel_failed_runs_1
		WHERE key > ?1 || '/' AND key < ?1 || '0' AND id < ?2`, key, int64(id))
	return base.RecordID(found), err
}

// GetReader returns the reader of the writer's connection.
func (s *Store) GetReader() Reader { return s.reader }

// IsSupersededRun reports whether the run id had key until a re-drive took it over.
func (r Reader) IsSupersededRun(key string, id base.RecordID) (bool, error) {
	rowCount, err := r.readInt(`SELECT count(*) FROM callkernel_failed_runs WHERE id = ?2 AND key = ?1 || '/' || id`, key, int64(id))
	return rowCount > 0, err
}

func (s *Store) deleteFailedRun(id base.RecordID) {
	s.exec(`DELETE FROM callkernel_failed_runs WHERE id = ?`, int64(id))
	s.DeleteSteps(id)
	s.DeleteSignals(id)
}

// CopySignals implements record.FailedRunStorage.
func (s *Store) CopySignals(source, target base.RecordID) {
	s.exec(`INSERT INTO callkernel_signals SELECT ?2, row_number() OVER (ORDER BY number), name, stored_at, payload
		FROM callkernel_signals WHERE owner = ?1`, int64(source), int64(target))
}
