package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// LoadKey implements protocol.Storage.
func (s *Store) LoadKey(key string) (record protocol.KeyRecord, found bool) {
	s.query(`SELECT epoch, call, digest FROM callkernel_keys WHERE key = ?`, func(row database.Row) {
		record.CallID, found = base.CallID{Epoch: base.Epoch(row.Int(0)), Counter: base.RecordID(row.Int(1))}, true
		copy(record.Digest[:], row.Bytes(2))
	}, s.convertName(key))
	return record, found
}

// SaveKey implements protocol.Storage.
func (s *Store) SaveKey(key string, record protocol.KeyRecord, now base.WallTime) {
	expiresAt := now.Add(s.limits.IdempotencyKeyRetention)
	s.exec(`INSERT INTO callkernel_keys VALUES (?, ?, ?, ?, ?)`,
		s.convertName(key), int64(record.CallID.Epoch), int64(record.CallID.Counter), record.Digest[:], int64(expiresAt))
	s.noteKeyExpiry(expiresAt)
}

// noteKeyExpiry schedules a pass a little after expiresAt, so that it finds many keys at once.
func (s *Store) noteKeyExpiry(expiresAt base.WallTime) {
	const passesPerRetention = 1024
	s.state.nextKeyExpiry = base.PickEarliest(s.state.nextKeyExpiry, expiresAt.Add(s.limits.IdempotencyKeyRetention/passesPerRetention))
}

func (s *Store) loadNextKeyExpiry() {
	s.state.nextKeyExpiry = 0
	if earliest := s.queryInt(`SELECT min(expires_at) FROM callkernel_keys`); earliest != 0 {
		s.noteKeyExpiry(base.WallTime(earliest))
	}
}

// expireKeys deletes a batch of expired keys. A key whose call is still stored gets another period,
// of at least Retention so that a short key retention does not rewrite it over and over.
func (s *Store) expireKeys(now base.WallTime) {
	const (
		isExpired = `key IN (SELECT key FROM callkernel_keys WHERE expires_at <= ?1 ORDER BY expires_at LIMIT ?2)`
		// A call without a row counts as stored while a pack could hold it.
		hasRecord = `(EXISTS (SELECT 1 FROM callkernel_records WHERE id = call) OR call > (SELECT tail_start FROM callkernel_meta)
			OR EXISTS (SELECT 1 FROM ` + closedPacks + ` WHERE id < call + ?4))`
	)
	args := []any{int64(now), int64(s.limits.BatchSize), int64(now.Add(max(s.limits.IdempotencyKeyRetention, s.limits.Retention))), int64(packSpanIDs)}
	s.exec(`UPDATE callkernel_keys SET expires_at = ?3 WHERE `+isExpired+` AND `+hasRecord, args...)
	s.exec(`DELETE FROM callkernel_keys WHERE `+isExpired+` AND NOT `+hasRecord, args...)
	s.loadNextKeyExpiry()
}
