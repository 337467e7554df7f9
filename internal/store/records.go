package store

import (
	"errors"
	"math"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// ErrInconsistent is the cause of an error with CodeCorrupt if intact pages lack a row to which another refers. Every replica has the
// same rows, so the copy of another would not repair that.
var ErrInconsistent = errors.New("the kernel's tables are inconsistent")

// FindCall implements record.Storage.
func (s *Store) FindCall(id base.CallID) (record.CallRecord, error) { return s.reader.FindCall(id) }

// LoadCall implements record.Storage.
func (s *Store) LoadCall(id base.RecordID) (record.CallRecord, bool) {
	call, found, err := s.reader.ReadCall(id)
	if err == nil && !found {
		err = base.Errorf(base.CodeCorrupt, "%w: an index refers to the missing call %d", ErrInconsistent, id)
	}
	return call, s.check(err)
}

// ListRecords implements record.Storage.
func (s *Store) ListRecords(after base.RecordID, limit int) (calls []record.CallRecord, runs []record.RunRecord, last base.RecordID) {
	recordCount := 0
	s.check(s.reader.scanFirst(Scan{After: after, Before: math.MaxInt64}, limit, func(record Record) bool {
		recordCount++
		if recordCount == limit {
			last = record.ID
		}
		if record.Call != nil {
			calls = append(calls, *record.Call)
		} else if record.Run != nil {
			runs = append(runs, *record.Run)
		}
		return true
	}))
	return calls, runs, last
}

const updateMeta = `UPDATE callkernel_meta SET body = ?`

// Save implements record.Storage.
func (s *Store) Save(changes *record.Changes) (leavingTail record.IDRange) {
	for _, payload := range changes.Payloads {
		s.savePayload(payload)
	}
	// A small commit writes rows, which share a page with the commit's own row.
	s.packs.isEnabled = len(changes.Calls)+len(changes.Runs) >= s.limits.PackRecords
	for _, call := range changes.Calls {
		s.saveCall(call, changes.Commit, changes.Time)
	}
	for _, run := range changes.Runs {
		s.saveRun(run, changes.Commit)
	}
	s.flushPacks()
	for _, id := range changes.ReleasedRuns {
		s.setResident(id, false)
		s.scheduleExpiry(id, changes.Commit)
	}
	for _, channel := range changes.Channels {
		if channel.ID > s.committed.lastChannel { // Readers look up the peer's name there.
			s.saveChannel(channel)
			s.state.lastChannel = max(s.state.lastChannel, channel.ID)
		}
	}
	if changes.Meta != nil {
		s.exec(updateMeta, encodeBody(nil, changes.Meta, codeMeta))
	}
	s.savedChannels = changes.Channels
	s.saveCommit(changes.Commit, &commitRecord{channels: changes.Channels, releasedRuns: changes.ReleasedRuns})
	leavingTail.First = s.state.tailStart
	s.advanceSegment(changes)
	leavingTail.End = s.state.tailStart
	s.saveSearchBlock(leavingTail)
	return leavingTail
}

// FinishSave implements record.Storage. It gives each of residentIDs a row and an entry in callkernel_resident.
func (s *Store) FinishSave(residentIDs []base.RecordID, now base.WallTime) {
	for _, id := range residentIDs {
		s.setResident(id, true)
	}
	s.unpackRecords(residentIDs) // It reads the open packs of the stored tail, so tail_start changes afterwards.
	if s.state.tailStart != s.committed.tailStart {
		s.exec(`UPDATE callkernel_meta SET tail_start = ?`, int64(s.state.tailStart))
	}
	s.collectGarbage(now)
}

func (s *Store) saveCall(call *record.CallRecord, commit base.RecordID, now base.WallTime) {
	if call.IsSummary {
		s.saveSummary(call)
		return
	}
	id := call.ID.Counter
	if id > s.committed.lastCommit {
		s.indexCall(call)
	}
	externalBytes := call.Request.ExternalSize + call.Response.ExternalSize
	var request byteRange
	s.buffer, request = encodeCall(s.buffer, call)
	isKeptByKey := call.IsClosed() && call.GetOptions().HasIdempotencyKey
	isKeptForRedrive := call.IsClosed() && call.IsNeededForRedrive()
	isForSweep := call.IsClosed() && !isKeptByKey && !isKeptForRedrive
	isForSummary := isKeptByKey && canSummarize(call)
	record := s.newRecord(id, kindCall, isForSweep || isForSummary, commit, externalBytes)
	if isKeptForRedrive {
		record.closedAt = s.keepFailedCall(call, commit, int64(len(s.buffer)+externalBytes), now)
	} else if isKeptByKey {
		record.closedAt = keyedOffset + commit
	}
	if !s.addToPack(record, request, externalBytes == 0 && (isForSweep || call.IsResident())) {
		s.buffer = append(s.buffer, make([]byte, s.estimateRowGrowth(call))...)
		record.body = s.buffer
		s.saveRow(record)
	}
	s.setResident(id, call.IsResident())
	if isForSweep || isForSummary {
		s.scheduleExpiry(id, commit)
	}
}

// finishGrowthBytes is what a call's body gains when it finishes, besides its response.
const finishGrowthBytes = 16

// estimateRowGrowth returns the padding with which the row of a bound call can take a response like
// the method's latest. Appends fill each page, so a row that grows makes SQLite rebalance three pages.
func (s *Store) estimateRowGrowth(call *record.CallRecord) int {
	if call.Phase == record.PhaseBound {
		return finishGrowthBytes + s.responseBytes[call.Method]
	}
	if call.State == base.StateDone && call.Response.ExternalSize == 0 {
		s.responseBytes[call.Method] = len(call.Response.Data)
	}
	return 0
}

func (s *Store) saveRun(run *record.RunRecord, commit base.RecordID) {
	externalBytes := run.Request.ExternalSize + run.Response.ExternalSize
	s.buffer = encodeBody(s.buffer, run, codeRun)
	record := s.newRecord(run.ID, kindRun, run.IsClosed(), commit, externalBytes)
	if !s.addToPack(record, byteRange{}, externalBytes == 0 && run.IsClosed()) {
		s.saveRow(record)
	}
}

func (s *Store) saveCommit(id base.RecordID, commit *commitRecord) {
	s.buffer = encodeBody(s.buffer, commit, codeCommit)
	s.saveRow(s.newRecord(id, kindCommit, true, id, 0))
	s.state.lastCommit = id
}

// rowOverheadBytes approximates what SQLite stores for a record besides its body.
const rowOverheadBytes = 16

// newRecord returns the record whose body is in s.buffer, and counts its write for the segment.
func (s *Store) newRecord(id base.RecordID, kind int64, isClosed bool, commit base.RecordID, externalBytes int) storedRecord {
	record := storedRecord{id: id, kind: kind, body: s.buffer}
	if isClosed {
		record.closedAt = commit
		s.state.openBytes += int64(rowOverheadBytes + len(s.buffer) + externalBytes)
	}
	s.state.openWrites++
	return record
}

func (s *Store) saveRow(record storedRecord) {
	var closedAt any
	if record.closedAt != 0 {
		closedAt = int64(record.closedAt)
	}
	s.exec(`INSERT OR REPLACE INTO callkernel_records VALUES (?, ?, ?, ?)`, int64(record.id), record.kind, closedAt, record.body)
}

func (s *Store) saveChannel(channel *record.ChannelRecord) {
	s.buffer = encodeBody(s.buffer, channel, codeChannel)
	s.exec(`INSERT OR REPLACE INTO callkernel_channels VALUES (?, ?)`, int64(channel.ID), s.buffer)
}

// setResident keeps callkernel_resident current for a record that is older than the tail.
func (s *Store) setResident(id base.RecordID, isResident bool) {
	switch {
	case id >= s.state.tailStart: // Open reads the whole tail.
	case isResident:
		s.exec(`INSERT OR IGNORE INTO callkernel_resident VALUES (?)`, int64(id))
	default:
		s.exec(`DELETE FROM callkernel_resident WHERE id = ?`, int64(id))
	}
}
