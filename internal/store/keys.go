package store

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// An idempotency key starts in the log of key_log.go, from which only the oldest can be deleted. One that has
// to stay longer than its successors moves to callkernel_keys, which also holds those of format versions 1 and 2.

// maxKeyExpiryDelay bounds how long the first key of the log delays the expiry of later ones, as after a step of
// the clock or a reduction of IdempotencyKeyRetention.
const maxKeyExpiryDelay = 24 * time.Hour

// keyHasRecord takes packSpanIDs as ?3. A call without a row counts as stored while a pack could hold it.
const keyHasRecord = `(EXISTS (SELECT 1 FROM callkernel_records WHERE id = call) OR call > (SELECT tail_start FROM callkernel_meta)
	OR EXISTS (SELECT 1 FROM ` + closedPacks + ` WHERE id < call + ?3))`

// LoadKey implements record.Storage.
func (s *Store) LoadKey(key string) (record record.KeyRecord, found bool) {
	const selectKey = `SELECT epoch, call, digest FROM `
	scan := func(row database.Row) {
		record.CallID, found = base.CallID{Epoch: base.Epoch(row.Int(0)), Counter: base.RecordID(row.Int(1))}, true
		copy(record.Digest[:], row.Bytes(2))
	}
	name, hash := s.convertName(key), hashKey(key)
	for _, entry := range s.keys.partitions[getKeyPartition(hash)] {
		if entry.hash == hash {
			s.query(selectKey+`callkernel_key_log WHERE key = ? AND id = ?`, scan, name, entry.id)
		}
	}
	s.query(selectKey+`callkernel_key_index AS entry CROSS JOIN callkernel_key_log USING (id) WHERE key = ?1 AND entry.hash = ?2
		UNION ALL `+selectKey+`callkernel_keys WHERE key = ?1`, scan, name, hash)
	return record, found
}

// SaveKey implements record.Storage.
func (s *Store) SaveKey(key string, record record.KeyRecord, now base.WallTime) {
	s.state.lastKeyID++
	entry, expiresAt := keyEntry{hash: hashKey(key), id: s.state.lastKeyID}, now.Add(s.limits.IdempotencyKeyRetention)
	s.exec(`INSERT INTO callkernel_key_log VALUES (?, ?, ?, ?, ?, ?, ?)`,
		entry.id, entry.hash, int64(expiresAt), int64(record.CallID.Epoch), int64(record.CallID.Counter), record.Digest[:], s.convertName(key))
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

// expireKeys deletes a batch of expired keys. A key whose call is still stored gets another period,
// of at least Retention so that a short key retention does not rewrite it over and over.
func (s *Store) expireKeys(now base.WallTime) {
	const isExpired = `key IN (SELECT key FROM callkernel_keys WHERE expires_at <= ?1 ORDER BY expires_at LIMIT ?2)`
	s.truncateKeyLog(now)
	args := []any{int64(now), int64(s.limits.BatchSize), int64(packSpanIDs)}
	renewedExpiry := now.Add(max(s.limits.IdempotencyKeyRetention, s.limits.Retention))
	s.exec(`UPDATE callkernel_keys SET expires_at = ?4 WHERE `+isExpired+` AND `+keyHasRecord, append(args, int64(renewedExpiry))...)
	s.exec(`DELETE FROM callkernel_keys WHERE `+isExpired+` AND NOT `+keyHasRecord, args...)
	s.loadNextKeyExpiry(now)
}

// truncateKeyLog removes a batch from the front of the log, and moves the keys that are still needed to callkernel_keys.
func (s *Store) truncateKeyLog(now base.WallTime) {
	var last keyEntry
	isDue, dueCount := true, int64(0)
	s.query(`SELECT hash, id, expires_at FROM callkernel_key_log ORDER BY id LIMIT ? + 0`, func(row database.Row) {
		if isDue = isDue && s.getLogRemovalTime(base.WallTime(row.Int(2)), now) <= now; isDue {
			last, dueCount = keyEntry{hash: row.Int(0), id: row.Int(1)}, dueCount+1
		}
	}, int64(s.limits.BatchSize))
	if dueCount == 0 {
		return
	}
	s.exec(`INSERT INTO callkernel_keys SELECT key, epoch, call, digest, expires_at FROM callkernel_key_log
		WHERE id <= ?2 AND (expires_at > ?1 OR `+keyHasRecord+`)`, int64(now), last.id, int64(packSpanIDs))
	s.exec(`DELETE FROM callkernel_key_log WHERE id <= ?`, last.id)
	s.pruneKeyIndex(last, dueCount)
}
