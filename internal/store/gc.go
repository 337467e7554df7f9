package store

import "github.com/gulmarfreight/callkernel/internal/base"

// GetMaintenanceTime implements protocol.Storage.
func (s *Store) GetMaintenanceTime() base.WallTime {
	return base.PickEarliest(s.state.endAt, base.PickEarliest(s.getSweepTime(), s.state.nextKeyExpiry))
}

// GetCollectedBytes returns the size of the records that GC has deleted since Open.
func (s *Store) GetCollectedBytes() int64 { return s.committed.collectedBytes }

// getSweepTime returns when the oldest segment may be deleted, or 0 while it is part of the tail.
func (s *Store) getSweepTime() base.WallTime {
	const longAgo = 1
	switch oldest := s.state.oldest; {
	case oldest.lastCommit == 0 || oldest.lastCommit > s.state.tailStart:
		return 0
	case s.state.retainedBytes > s.limits.RetentionBytes:
		return longAgo
	default:
		return oldest.endedAt.Add(s.limits.Retention)
	}
}

// collectGarbage deletes at most one segment per commit, which is as fast as they can end.
func (s *Store) collectGarbage(now base.WallTime) {
	if due := s.getSweepTime(); due != 0 && due <= now {
		s.sweepOldestSegment()
	}
	if due := s.state.nextKeyExpiry; due != 0 && due <= now {
		s.expireKeys(now)
	}
}

// sweepStatements take the previous cursor as ?1 and the segment's last commit as ?2.
var sweepStatements = []string{
	// The records that were created and closed in the segment, which is nearly all of them.
	`DELETE FROM callkernel_records WHERE id >= ?1 AND id < ?2 AND closed_at <= ?2 AND id NOT IN callkernel_resident`,
	`DELETE FROM callkernel_payloads WHERE id >= 2 * ?1 AND id < 2 * ?2
		AND NOT EXISTS (SELECT 1 FROM callkernel_records WHERE id = callkernel_payloads.id / 2)`,
	// Those that were closed later. The ones that are still needed call scheduleExpiry in time.
	`INSERT OR IGNORE INTO callkernel_expiry SELECT closed_at, id FROM callkernel_records
		WHERE id >= ?1 AND id < ?2 AND closed_at IS NOT NULL AND id NOT IN callkernel_resident`,
	// Those of earlier segments that were closed in this one.
	`DELETE FROM callkernel_records WHERE id IN (SELECT id FROM callkernel_expiry WHERE closed_at <= ?2) AND closed_at <= ?2`,
	`DELETE FROM callkernel_payloads
		WHERE id IN (SELECT 2 * id + column1 FROM callkernel_expiry, (VALUES (0), (1)) WHERE closed_at <= ?2)
		AND NOT EXISTS (SELECT 1 FROM callkernel_records WHERE id = callkernel_payloads.id / 2)`,
	`DELETE FROM callkernel_expiry WHERE closed_at <= ?2`,
	`DELETE FROM callkernel_segments WHERE last_commit = ?2`,
	`UPDATE callkernel_meta SET gc_cursor = ?2`,
}

func (s *Store) sweepOldestSegment() {
	state := &s.state
	for _, statement := range sweepStatements {
		s.exec(statement, int64(state.gcCursor), int64(state.oldest.lastCommit))
	}
	state.gcCursor = state.oldest.lastCommit
	state.retainedBytes -= state.oldest.bytes
	state.collectedBytes += state.oldest.bytes
	s.loadOldestSegment()
}

// scheduleExpiry hands a record that the sweep had to pass over to the segment of commit.
func (s *Store) scheduleExpiry(id, commit base.RecordID) {
	if id < s.state.gcCursor {
		s.exec(`INSERT OR IGNORE INTO callkernel_expiry VALUES (?, ?)`, int64(commit), int64(id))
	}
}
