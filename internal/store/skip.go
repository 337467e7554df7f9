package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// skipIDCount is the number of ids that one SkipMismatches examines, which bounds its snapshot.
const skipIDCount = 8 * ScanBatchSize

// Matcher selects records.
type Matcher interface {
	// MatchesState is asked first, before the rest of a record is decoded.
	MatchesState(state base.State) bool
	// MatchesRecord must not keep record, which can also be a superseded version, or have zeros in
	// place of its request.
	MatchesRecord(record Record) bool
}

// SkipMismatches advances scan over the leading records that matcher rejects. It reports whether
// it has stopped at its own limit, rather than at the end or before a record that may match.
// It is faster than ScanBatch because it neither copies nor merges records.
func (r Reader) SkipMismatches(scan *Scan, matcher Matcher) (canSkipMore bool, _ error) {
	first, err := r.readBatch(*scan, 1)
	if len(first) == 0 {
		return false, err
	}
	skipper := recordSkipper{matcher: matcher, skipped: *scan}
	skipped := &skipper.skipped
	if scan.Descending {
		skipped.After = max(scan.After, max(first[0].id, skipIDCount)-skipIDCount)
		err = skipper.examineRange(r)
		scan.Before = skipped.After + 1
	} else {
		skipped.Before = min(scan.Before, first[0].id+skipIDCount)
		err = skipper.examineRange(r)
		scan.After = skipped.Before - 1
	}
	return !skipper.hasMatch, err
}

// recordSkipper shortens a range of ids until it has no matching record.
type recordSkipper struct {
	matcher  Matcher
	skipped  Scan
	hasMatch bool

	// These are scratch space.
	expandedBody []byte
	call         record.CallRecord
	run          record.RunRecord
}

func (s *recordSkipper) examineRange(r Reader) error {
	const kindPack = -1
	start, end := getKeyRange(s.skipped.After, s.skipped.Before)
	return r.querier.Query(`SELECT id, kind, body FROM callkernel_records`+inRange+` AND kind != ?3
		UNION ALL SELECT id, ?4, body FROM `+closedPacks+inRange+` UNION ALL SELECT id, ?4, body FROM `+openPacks+inRangeAndTail,
		func(row database.Row) error {
			if kind := row.Int(1); kind != kindPack {
				return s.examineRecord(storedRecord{id: base.RecordID(row.Int(0)), kind: kind, body: row.BorrowBytes(2)})
			}
			return decodePack(row.BorrowBytes(2), s.examineRecord)
		}, start, end, kindCommit, int64(kindPack))
}

func (s *recordSkipper) examineRecord(stored storedRecord) error {
	if stored.id <= s.skipped.After || stored.id >= s.skipped.Before {
		return nil
	}
	if isCallDelta(stored) {
		var delta callDelta
		if err := decodeBody(stored.body, &delta, codeCallDelta); err != nil {
			return err
		}
		s.expandedBody = delta.appendBody(s.expandedBody[:0], nil)
		stored.kind, stored.body = kindCall, s.expandedBody
	}
	if state, ok := decodeState(stored.body); ok && !s.matcher.MatchesState(state) {
		return nil
	}
	// Decoding a method name allocates nothing if it equals the previous one.
	s.call, s.run = record.CallRecord{Method: s.call.Method}, record.RunRecord{Method: s.run.Method}
	decoded, err := decodeRecord(stored, &s.call, &s.run)
	switch {
	case err != nil || !s.matcher.MatchesRecord(decoded):
		return err
	case s.skipped.Descending:
		s.skipped.After = stored.id
	default:
		s.skipped.Before = stored.id
	}
	s.hasMatch = true
	return nil
}
