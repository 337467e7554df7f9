package store

import (
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

const (
	// segmentsPerRetention is the least number of segments that cover the retention period or size.
	segmentsPerRetention = 16
	// minSegmentDuration overrides that, up to half of a short retention period. The end of a segment
	// and its sweep cost as much as several calls, however few records it has.
	minSegmentDuration = time.Second
	// maxSegmentBytes bounds the duration of a sweep, which reads every page of the payloads that it deletes.
	maxSegmentBytes = 3 << 20
)

// segmentState divides the commits into segments. Bookkeeping that would dirty further pages in
// each commit happens once, at the end of a segment, and GC later deletes one segment at a time.
type segmentState struct {
	tailStart base.RecordID
	gcCursor  base.RecordID

	// lastEnd is the last commit of the latest ended segment.
	lastEnd base.RecordID
	// oldest is the next segment for GC, or zero. retainedBytes sums all ended segments.
	oldest        segment
	retainedBytes int64
	// horizon is oldest or its successor. The sweep waits until horizon has expired, and deletes the
	// records of oldest that were closed by then.
	horizon segment
	// endBound is set when a step of the clock has left the end of horizon in the future. The segments through its commit had ended by its time.
	endBound segment
	// collectedBytes sums the segments that GC has deleted since Open.
	collectedBytes int64

	// openWrites and openBytes describe the segment that has not ended.
	openWrites int
	openBytes  int64
	// endAt is when it ends at the latest, or 0 if the tail holds no call or run.
	endAt base.WallTime
}

type segment struct {
	lastCommit base.RecordID
	// endedAt is on the clock of Store.retentionLag.
	endedAt base.WallTime
	bytes   int64
}

func (s *Store) loadSegmentState(now base.WallTime) {
	state := &s.state
	s.query(`SELECT tail_start, gc_cursor FROM callkernel_meta`, func(row database.Row) {
		state.tailStart, state.gcCursor = base.RecordID(row.Int(0)), base.RecordID(row.Int(1))
	})
	s.query(`SELECT max(last_commit), sum(bytes) FROM callkernel_segments`, func(row database.Row) {
		state.lastEnd, state.retainedBytes = max(base.RecordID(row.Int(0)), state.tailStart), row.Int(1)
	})
	s.query(`SELECT count(*), sum(length(body)) FROM callkernel_records WHERE id > ?`, func(row database.Row) {
		state.openWrites, state.openBytes = int(row.Int(0)), row.Int(1)
	}, int64(state.lastEnd))
	state.endAt = now // Otherwise frequent restarts would keep the segment from ever ending.
	s.loadOldestSegment()
}

func (s *Store) scheduleSegmentEnd(now base.WallTime) {
	s.state.endAt = now.Add(s.getSegmentDuration())
}

func (s *Store) getSegmentDuration() time.Duration {
	return max(s.limits.Retention/segmentsPerRetention, min(s.limits.Retention/2, minSegmentDuration))
}

// loadOldestSegment sets oldest and horizon. Under load many calls finish one segment after their
// own; waiting for that one avoids their entries in callkernel_expiry.
func (s *Store) loadOldestSegment() {
	state := &s.state
	state.oldest, state.horizon = segment{}, segment{}
	s.query(`SELECT last_commit, ended_at, bytes FROM callkernel_segments ORDER BY last_commit LIMIT 2`, func(row database.Row) {
		next := segment{base.RecordID(row.Int(0)), base.WallTime(row.Int(1)), row.Int(2)}
		switch delay := time.Duration(next.endedAt - state.oldest.endedAt); {
		case state.oldest.lastCommit == 0:
			state.oldest, state.horizon = next, next
		case next.lastCommit <= state.tailStart && delay >= 0 && delay < s.limits.Retention/segmentsPerRetention:
			state.horizon = next
		}
	})
}

// advanceSegment ends the segment with the commit of changes if it is full or old.
func (s *Store) advanceSegment(changes *record.Changes) {
	state := &s.state
	state.endAt = min(state.endAt, changes.Time.Add(s.getSegmentDuration())) // The wall clock can have stepped back.
	isOld := state.endAt != 0 && state.endAt <= changes.Time
	isFull := state.openWrites >= s.limits.SegmentRecords || state.openBytes > min(s.limits.RetentionBytes/segmentsPerRetention, maxSegmentBytes)
	changeCount := len(changes.Calls) + len(changes.Runs)
	if state.endAt == 0 && changeCount+len(changes.ReleasedRuns) > 0 {
		s.scheduleSegmentEnd(changes.Time)
	}
	switch {
	case isOld && changeCount == 0:
		s.endSegment(changes, changes.Commit)
		state.endAt = 0
	case isOld || isFull:
		// The tail keeps this segment, so that short calls never enter callkernel_resident.
		s.endSegment(changes, state.lastEnd)
		if state.endAt != 0 { // Otherwise the commits of GC could keep creating segments for GC.
			s.scheduleSegmentEnd(changes.Time)
		}
	}
}

func (s *Store) endSegment(changes *record.Changes, tailStart base.RecordID) {
	state := &s.state
	channels := maps.Clone(s.channels)
	for _, channel := range changes.Channels {
		channels[channel.ID] = *channel
	}
	for _, id := range slices.Sorted(maps.Keys(channels)) {
		s.saveChannel(new(channels[id]))
	}
	state.tailStart = tailStart

	ended := segment{lastCommit: changes.Commit, endedAt: changes.Time.Add(-s.retentionLag), bytes: state.openBytes}
	s.exec(`INSERT INTO callkernel_segments VALUES (?, ?, ?)`, int64(ended.lastCommit), int64(ended.endedAt), ended.bytes)
	s.loadOldestSegment()
	state.retainedBytes += ended.bytes
	state.lastEnd, state.openWrites, state.openBytes = changes.Commit, 0, 0
}
