package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/database/experiment"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// FindCall implements protocol.Storage.
func (s *Store) FindCall(id base.CallID) (protocol.CallRecord, error) { return s.reader.FindCall(id) }

// LoadCall implements protocol.Storage.
func (s *Store) LoadCall(id base.RecordID) (protocol.CallRecord, bool) {
	call, found, err := s.reader.ReadCall(id)
	if err == nil && !found {
		err = base.Errorf(base.CodeCorrupt, "an index refers to the missing call %d", id)
	}
	return call, s.check(err)
}

// ListRecords implements protocol.Storage.
func (s *Store) ListRecords(after base.RecordID, limit int) (calls []protocol.CallRecord, runs []protocol.RunRecord, last base.RecordID) {
	rowCount := 0
	s.query(`SELECT id, kind, body FROM callkernel_records WHERE id > ? ORDER BY id LIMIT ?`, func(row database.Row) {
		if rowCount++; rowCount == limit {
			last = base.RecordID(row.Int(0))
		}
		switch row.Int(1) {
		case kindCall:
			calls = append(calls, protocol.CallRecord{})
			s.check(decodeBody(row.Bytes(2), &calls[len(calls)-1], codeCall))
		case kindRun:
			runs = append(runs, protocol.RunRecord{})
			s.check(decodeBody(row.Bytes(2), &runs[len(runs)-1], codeRun))
		}
	}, int64(after), int64(limit))
	return calls, runs, last
}

const updateMeta = `UPDATE callkernel_meta SET body = ?`

// Save implements protocol.Storage.
func (s *Store) Save(changes *protocol.Changes) {
	for _, call := range changes.Calls {
		s.saveCall(call, changes.Commit)
	}
	for _, run := range changes.Runs {
		externalBytes := s.savePayloads(run.ID, &run.Request, &run.Response)
		s.buffer = encodeBody(s.buffer, run, codeRun)
		s.saveRecord(run.ID, kindRun, run.IsClosed(), changes.Commit, externalBytes)
	}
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
	s.advanceSegment(changes)
	s.collectGarbage(changes.Time)
}

func (s *Store) saveCall(call *protocol.CallRecord, commit base.RecordID) {
	id := call.ID.Counter
	externalBytes := s.savePayloads(id, &call.Request, &call.Response)
	s.buffer = encodeBody(s.buffer, call, codeCall)
	if experiment.ReserveRowGrowth {
		s.reserveRowGrowth(call)
	}
	s.saveRecord(id, kindCall, call.IsClosed(), commit, externalBytes)
	s.setResident(id, call.IsResident())
	if call.IsClosed() {
		s.scheduleExpiry(id, commit)
	}
}

// finishGrowthBytes is what a call's body gains when it finishes, besides its response.
const finishGrowthBytes = 16

// reserveRowGrowth pads the body of a bound call in s.buffer to the size that the method's latest
// response would give it. Appends fill each page, so a row that grows makes SQLite rebalance three
// pages (journal/storage-layout.md).
func (s *Store) reserveRowGrowth(call *protocol.CallRecord) {
	switch {
	case call.Phase == protocol.PhaseBound:
		s.buffer = append(s.buffer, make([]byte, finishGrowthBytes+s.responseBytes[call.Method])...)
	case call.State == base.StateDone && call.Response.ExternalSize == 0:
		s.responseBytes[call.Method] = len(call.Response.Data)
	}
}

func (s *Store) saveCommit(id base.RecordID, commit *commitRecord) {
	s.buffer = encodeBody(s.buffer, commit, codeCommit)
	s.saveRecord(id, kindCommit, true, id, 0)
	s.state.lastCommit = id
}

// rowOverheadBytes approximates what SQLite stores for a record besides its body.
const rowOverheadBytes = 16

// saveRecord writes the row id with the body in s.buffer.
func (s *Store) saveRecord(id base.RecordID, kind int64, isClosed bool, commit base.RecordID, externalBytes int) {
	var closedAt any
	if isClosed {
		closedAt = int64(commit)
		s.state.openBytes += int64(rowOverheadBytes + len(s.buffer) + externalBytes)
	}
	s.state.openWrites++
	if experiment.MultiRow {
		closingCommit, _ := closedAt.(int64)
		s.addRow(int64(id), kind, closingCommit)
	} else if id > s.committed.lastCommit {
		s.exec(`INSERT INTO callkernel_records VALUES (?, ?, ?, ?)`, int64(id), kind, closedAt, s.buffer)
	} else {
		s.exec(`UPDATE callkernel_records SET closed_at = ?, body = ? WHERE id = ?`, closedAt, s.buffer, int64(id))
	}
}

func (s *Store) saveChannel(channel *protocol.ChannelRecord) {
	s.buffer = encodeBody(s.buffer, channel, codeChannel)
	s.exec(`INSERT OR REPLACE INTO callkernel_channels VALUES (?, ?)`, int64(channel.ID), s.buffer)
}

// setResident keeps callkernel_resident current for a record that is older than the tail.
func (s *Store) setResident(id base.RecordID, isResident bool) {
	switch {
	case id >= s.state.tailStart:
	case isResident:
		s.exec(`INSERT OR IGNORE INTO callkernel_resident VALUES (?)`, int64(id))
	default:
		s.exec(`DELETE FROM callkernel_resident WHERE id = ?`, int64(id))
	}
}
