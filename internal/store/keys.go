package store

import (
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// An idempotency key starts in the log of key_log.go, from which only the oldest can be deleted. One that has
// to stay longer than its successors moves to callkernel_keys, which also holds those of format versions 1 and 2.
// A row that was written before format version 6 has the key itself instead of its short name, and a whole digest.

// maxKeyExpiryDelay bounds how long the first key of the log delays the expiry of later ones, as after a step of
// the clock or a reduction of IdempotencyKeyRetention.
const maxKeyExpiryDelay = 24 * time.Hour

// keyedOffset is added to closed_at in the row of a call that has a key, so that no sweep deletes it. The row is
// deleted together with its key, unless the sweep has replaced it with a summary.
const keyedOffset = 1 << 62

// recordNeedsKey is true until the retention of the key's call has ended. It takes packSpanIDs as ?3. A call of an
// earlier format has no keyedOffset, and without a row it counts as stored while a pack could hold it.
var recordNeedsKey = fmt.Sprintf(`coalesce(
	(SELECT closed_at IS NULL OR closed_at - %[1]d NOT BETWEEN 0 AND (SELECT gc_cursor FROM callkernel_meta) FROM callkernel_records WHERE id = call),
	call > (SELECT tail_start FROM callkernel_meta) OR EXISTS (SELECT 1 FROM %[2]s WHERE id < call + ?3))`, keyedOffset, closedPacks)

// callEpoch skips record.KeyRecord.SignalCall, which only a row with a SignalPayload after its 32 bytes of digest has.
const callEpoch = `iif(length(digest) > 32, 0, epoch)`

// LoadKey implements record.Storage.
func (s *Store) LoadKey(key string) (record record.KeyRecord, found bool) {
	const selectKey = `SELECT ` + callEpoch + `, call, digest FROM `
	scan := func(row database.Row) {
		record.CallID, found = base.CallID{Epoch: base.Epoch(row.Int(0)), Counter: base.RecordID(row.Int(1))}, true
		content := row.Bytes(2)
		record.SignalPayload = string(content[copy(record.Digest[:], content):])
	}
	hash, shortName := hashKey(key)
	name := s.convertName(key)
	for _, entry := range s.keys.partitions[getKeyPartition(hash)] {
		if entry.hash == hash {
			s.query(selectKey+`callkernel_key_log WHERE key IN (?, ?) AND id = ?`, scan, name, shortName, entry.id)
		}
	}
	s.query(selectKey+`callkernel_key_index AS entry CROSS JOIN callkernel_key_log USING (id) WHERE key IN (?1, ?2) AND entry.hash = ?3
		UNION ALL `+selectKey+`callkernel_keys WHERE key IN (?1, ?2)`, scan, name, shortName, hash)
	return record, found
}

// HasKeysThrough implements record.Storage. Each key of the log was saved after its first one.
func (s *Store) HasKeysThrough(id base.RecordID) bool {
	return s.queryInt(`SELECT NOT (coalesce((SELECT call <= ?1 FROM callkernel_key_log ORDER BY id LIMIT 1), 0)
		OR EXISTS (SELECT 1 FROM callkernel_keys WHERE call <= ?1))`, int64(id)) == 0 // A failed query returns 0.
}

// HasKeysExcept implements record.Storage.
func (s *Store) HasKeysExcept(isExcluded func(base.CallID) bool) bool {
	if s.queryInt(`SELECT NOT EXISTS (SELECT 1 FROM callkernel_key_log)`) == 0 { // A failed query returns 0.
		return true
	}
	var ids []base.CallID
	s.query(`SELECT `+callEpoch+`, call FROM callkernel_keys`, func(row database.Row) {
		ids = append(ids, base.CallID{Epoch: base.Epoch(row.Int(0)), Counter: base.RecordID(row.Int(1))})
	})
	return s.Err() != nil || slices.ContainsFunc(ids, func(id base.CallID) bool { return !isExcluded(id) })
}

// SaveKey implements record.Storage.
func (s *Store) SaveKey(key string, first record.KeyRecord, now base.WallTime) {
	s.state.lastKeyID++
	hash, shortName := hashKey(key)
	entry, expiresAt := keyEntry{hash: hash, id: s.state.lastKeyID}, now.Add(-s.retentionLag).Add(s.limits.IdempotencyKeyRetention)
	name, content := s.convertName(key), append(first.Digest[:], first.SignalPayload...)
	if s.state.formatVersion >= record.SummaryFormat {
		if name = shortName; first.SignalPayload == "" {
			content = content[:record.KeyDigestBytes]
		}
	}
	if first.SignalPayload != "" && s.state.formatVersion >= record.Format8 {
		first.CallID.Epoch = base.Epoch(first.SignalCall)
	}
	s.exec(`INSERT INTO callkernel_key_log VALUES (?, ?, ?, ?, ?, ?, ?)`,
		entry.id, entry.hash, int64(expiresAt), int64(first.CallID.Epoch), int64(first.CallID.Counter), content, name)
	s.indexKey(entry)
	s.noteKeyExpiry(expiresAt)
}

// noteKeyExpiry schedules a pass a little after expiresAt, so that it finds many keys at once. It ignores 0.
func (s *Store) noteKeyExpiry(expiresAt base.WallTime) {
	const passesPerRetention = 1024
	if expiresAt != 0 {
		s.state.nextKeyExpiry = base.PickEarliest(s.state.nextKeyExpiry, expiresAt.Add(s.limits.IdempotencyKeyRetention/passesPerRetention))
	}
}

// getLogRemovalTime returns when a key that expires at expiresAt leaves the front of the log.
func (s *Store) getLogRemovalTime(expiresAt, now base.WallTime) base.WallTime {
	if expiresAt > now.Add(s.limits.IdempotencyKeyRetention).Add(maxKeyExpiryDelay) {
		return now
	}
	return expiresAt
}

func (s *Store) loadNextKeyExpiry(now base.WallTime) {
	s.state.nextKeyExpiry = 0
	s.noteKeyExpiry(base.WallTime(s.queryInt(`SELECT min(expires_at) FROM callkernel_keys`)))
	s.noteKeyExpiry(s.getLogRemovalTime(base.WallTime(s.queryInt(`SELECT expires_at FROM callkernel_key_log ORDER BY id LIMIT 1`)), now))
}

// expireKeys deletes a batch of expired keys and their calls. A key whose call is still needed gets another period,
// of at least Retention and minSegmentDuration, so that a short key retention does not rewrite it over and over.
func (s *Store) expireKeys(now base.WallTime) {
	const isExpired = `key IN (SELECT key FROM callkernel_keys WHERE expires_at <= ?1 ORDER BY expires_at LIMIT ?2)`
	s.truncateKeyLog(now)
	args := []any{int64(now), int64(s.limits.BatchSize), int64(packSpanIDs)}
	renewedExpiry := now.Add(max(s.limits.IdempotencyKeyRetention, s.limits.Retention, minSegmentDuration))
	s.exec(`UPDATE callkernel_keys SET expires_at = ?4 WHERE `+isExpired+` AND `+recordNeedsKey, append(args, int64(renewedExpiry))...)
	s.deleteKeyedCalls(now, `DELETE FROM callkernel_keys WHERE `+isExpired+` AND NOT `+recordNeedsKey+` RETURNING call`, args...)
	s.loadNextKeyExpiry(now)
}

// deleteKeyedCalls deletes the closed calls whose ids query returns.
func (s *Store) deleteKeyedCalls(now base.WallTime, query string, args ...any) {
	var ids []base.RecordID
	s.query(query, func(row database.Row) { ids = append(ids, base.RecordID(row.Int(0))) }, args...)
	countRow := func(row database.Row) { s.state.collectedBytes += rowOverheadBytes + row.Int(0) }
	for _, id := range ids {
		var body []byte
		s.query(`DELETE FROM callkernel_records WHERE id = ? AND closed_at >= ? RETURNING length(body), body`, func(row database.Row) {
			countRow(row)
			body = row.Bytes(1)
		}, int64(id), int64(keyedOffset))
		if body != nil {
			s.releaseRedrivesOfDeletedCall(body, now)
		}
		s.query(`DELETE FROM callkernel_summaries WHERE id = ? RETURNING length(body)`, countRow, int64(id))
		s.exec(`DELETE FROM callkernel_payloads WHERE id >= ? AND id < ?`, computeFirstChunkID(id, 0), computeFirstChunkID(id+1, 0))
	}
	s.pruneSearchIndex(ids)
}

// truncateKeyLog removes a batch from the front of the log, and moves the keys that are still needed to callkernel_keys.
// It deletes about as many bytes of payloads as one sweep.
func (s *Store) truncateKeyLog(now base.WallTime) {
	var last keyEntry
	isDue, dueCount, payloadBytes := true, int64(0), int64(0)
	s.query(`SELECT hash, id, expires_at, (SELECT sum(length(data)) FROM callkernel_payloads WHERE id >= 1024 * call AND id < 1024 * (call + 1))
		FROM callkernel_key_log ORDER BY id LIMIT ? + 0`, func(row database.Row) {
		if isDue = isDue && payloadBytes < maxSegmentBytes && s.getLogRemovalTime(base.WallTime(row.Int(2)), now) <= now; isDue {
			last, dueCount, payloadBytes = keyEntry{hash: row.Int(0), id: row.Int(1)}, dueCount+1, payloadBytes+row.Int(3)
		}
	}, int64(s.limits.BatchSize))
	if dueCount == 0 {
		return
	}
	s.exec(`INSERT INTO callkernel_keys SELECT key, epoch, call, digest, expires_at FROM callkernel_key_log
		WHERE id <= ?2 AND (expires_at > ?1 OR `+recordNeedsKey+`)`, int64(now), last.id, int64(packSpanIDs))
	s.deleteKeyedCalls(now, `SELECT call FROM callkernel_key_log WHERE id <= ?2 AND expires_at <= ?1 AND NOT `+recordNeedsKey,
		int64(now), last.id, int64(packSpanIDs))
	s.exec(`DELETE FROM callkernel_key_log WHERE id <= ?`, last.id)
	s.pruneKeyIndex(last, dueCount)
}
