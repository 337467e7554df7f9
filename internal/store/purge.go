package store

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// PurgeRecord replaces every stored version of a record that is not in memory, and deletes the rows that belong to it. The record keeps
// its location and its closed_at, so it expires as it would have. It returns false for one that has been reopened, as a child can be.
func (s *Store) PurgeRecord(target *PurgeTarget) bool {
	id, purge := target.ID, s.purgeCall
	if target.IsRun {
		purge = s.purgeRun
	}
	if !purge(id) {
		return false
	}
	s.exec(`DELETE FROM callkernel_payloads WHERE id >= ? AND id < ?`, computeFirstChunkID(id, 0), computeFirstChunkID(id+1, 0))
	s.deleteFailedRun(id) // It covers the signals of a call too.
	for _, key := range target.signalKeys {
		const removePayload = ` SET epoch = 0, digest = substr(digest, 1, ?) WHERE key = ?`
		s.exec(`UPDATE callkernel_key_log`+removePayload+` AND id = ?`, int64(record.KeyDigestBytes), key.name, key.logID)
		s.exec(`UPDATE callkernel_keys`+removePayload, int64(record.KeyDigestBytes), key.name)
	}
	s.state.collectedBytes++ // Any change empties the engine's cache of finished calls.
	return true
}

func (s *Store) purgeCall(id base.RecordID) (isClosed bool) {
	call, found, err := s.reader.ReadCall(id)
	if !s.check(err) || !found || !call.IsClosed() {
		return !found
	}
	if call.Purge(); call.IsSummary {
		s.saveSummary(&call)
	}
	s.replaceVersions(storedRecord{id: id, kind: kindCall, body: encodeBody(nil, &call, codeCall)})
	return true
}

func (s *Store) purgeRun(id base.RecordID) (isClosed bool) {
	run, found, err := s.reader.ReadRun(id)
	if !s.check(err) || !found || !run.IsClosed() {
		return !found
	}
	run.Purge()
	s.replaceVersions(storedRecord{id: id, kind: kindRun, body: encodeBody(nil, &run, codeRun)})
	return true
}

// replaceVersions is the only update of a pack. A callDelta becomes a whole body, so nothing refers to the request in the open pack.
func (s *Store) replaceVersions(purged storedRecord) {
	s.exec(`UPDATE callkernel_records SET body = ? WHERE id = ?`, purged.body, int64(purged.id))
	start, end := getKeyRange(purged.id, purged.id)
	for _, table := range []string{openPacks, closedPacks} {
		var changed []storedRecord
		s.query(`SELECT id, body FROM `+table+inRange, func(row database.Row) {
			var pack []storedRecord
			s.check(decodePack(row.BorrowBytes(1), func(packed storedRecord) error {
				pack = append(pack, packed)
				return nil
			}))
			if index := slices.IndexFunc(pack, func(packed storedRecord) bool { return packed.id == purged.id }); index >= 0 {
				pack[index] = purged
				changed = append(changed, storedRecord{id: base.RecordID(row.Int(0)), body: encodeBody(nil, &pack, codePack)})
			}
		}, start, end)
		for _, pack := range changed {
			s.exec(`UPDATE `+table+` SET body = ? WHERE id = ?`, pack.body, int64(pack.id))
		}
	}
}
