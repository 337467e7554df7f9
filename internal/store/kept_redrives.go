package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// An idempotency key can keep a failed call beyond its FailureRetention, and a cancel or a resubmission then follows RedrivenAs from it.
// So its re-drives stay for as long as it does (journal/evicted-records.md). Their rows have keyedOffset, although no key refers to them.

// isKeptByFailedCall reports whether call re-drives a call that a key keeps or can yet keep, directly or through earlier re-drives.
func (s *Store) isKeptByFailedCall(call *record.CallRecord) bool {
	options := call.GetOptions()
	if options.IdempotencyKey == "" || options.Redrives.IsZero() {
		return false
	}
	return s.queryInt(`SELECT closed_at FROM callkernel_records WHERE id = ?`, int64(options.Redrives.Counter)) >= keyedOffset
}

// releaseRedrives hands the re-drives that failed has kept to the sweep. It stops at one that is open or has an entry in
// callkernel_failures, whose own release continues from there.
func (s *Store) releaseRedrives(failed *record.CallRecord, now base.WallTime) {
	for id := failed.RedrivenAs; !id.IsZero(); {
		stored, _, err := s.reader.readRecord(id.Counter)
		var redrive record.CallRecord
		if !s.check(err) || stored.closedAt < keyedOffset || stored.closedAt >= failedOffset || !s.check(decodeBody(stored.body, &redrive, codeCall)) {
			return
		}
		s.handToSweep(stored, &redrive, now)
		id = redrive.RedrivenAs
	}
}

// releaseRedrivesOfDeletedCall is releaseRedrives for the body of a call that was deleted together with its key.
func (s *Store) releaseRedrivesOfDeletedCall(body []byte, now base.WallTime) {
	var call record.CallRecord
	if state, _ := decodeState(body); state != base.StateDone && s.check(decodeBody(body, &call, codeCall)) {
		s.releaseRedrives(&call, now)
	}
}
