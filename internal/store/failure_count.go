package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// CountFailedCalls counts the failed calls that are kept for FailureRetention. It examines the newest maxEntries entries of
// their log, and isComplete says that there are no others.
func (r Reader) CountFailedCalls(maxEntries int) (count int, isComplete bool, _ error) {
	if hasSchema, err := r.hasFailuresSchema(); !hasSchema {
		return 0, true, err
	}
	// The state follows the call's id, which has at most 18 bytes.
	entryCount := 0
	err := r.querier.Query(`SELECT substr(stored.body, 1, 32) FROM callkernel_failures AS entry
		LEFT JOIN callkernel_records AS stored ON stored.id = entry.record AND stored.closed_at = entry.closed_at
		ORDER BY entry.end_offset DESC LIMIT ? + 1`, func(row database.Row) error {
		if state, ok := decodeState(row.BorrowBytes(0)); ok && state == base.StateFailed && entryCount < maxEntries {
			count++
		}
		entryCount++
		return nil
	}, int64(maxEntries))
	return count, entryCount <= maxEntries, err
}

func (r Reader) hasFailuresSchema() (bool, error) {
	tableCount, err := r.readInt(`SELECT count(*) FROM sqlite_schema WHERE name = 'callkernel_failures'`)
	return tableCount > 0, err
}

// ListFailedCompensations returns the failed calls of CompensationIndex that have neither a re-drive nor a cancel of the application.
// It examines at most maxEntries entries.
func (r Reader) ListFailedCompensations(maxEntries int) (ids []base.CallID, _ error) {
	if hasSchema, err := r.hasFailuresSchema(); !hasSchema {
		return nil, err
	}
	err := r.querier.Query(`SELECT stored.body FROM (SELECT call FROM callkernel_compensations LIMIT ? + 0) AS entry
		CROSS JOIN callkernel_records AS stored ON stored.id = entry.call WHERE stored.closed_at >= ?`, func(row database.Row) error {
		var call record.CallRecord
		err := decodeBody(row.Bytes(0), &call, codeCall)
		if call.IsFailure() && len(call.CancelRanges) == 0 {
			ids = append(ids, call.ID)
		}
		return err
	}, int64(maxEntries), int64(failedOffset))
	return ids, err
}

// FindCompensation returns the first call of CompensationIndex that undoes the call undoneID.
func (r Reader) FindCompensation(undoneID base.CallID) (call record.CallRecord, _ error) {
	hasSchema, err := r.hasFailuresSchema()
	if hasSchema {
		var id int64
		id, err = r.readInt(`SELECT call FROM callkernel_compensations WHERE key = ? LIMIT 1`, record.GetCompensationKey(undoneID))
		if id != 0 {
			call, _, err = r.ReadCall(base.RecordID(id))
		}
	}
	if err == nil && (call.ID.IsZero() || call.GetOptions().Compensates != undoneID) {
		err = base.Errorf(base.CodeUnknownCall, "call %s has no unsettled compensation here", undoneID)
	}
	return call, err
}
