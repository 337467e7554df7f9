package store

import (
	"cmp"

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
		WHERE `+isInFailureLog+` ORDER BY entry.end_offset DESC LIMIT ?3 + 1`, func(row database.Row) error {
		if state, ok := decodeState(row.BorrowBytes(0)); ok && state == base.StateFailed && entryCount < maxEntries {
			count++
		}
		entryCount++
		return nil
	}, mainFailureLog.getFirstOffset(), doneCompensationLog.getFirstOffset(), int64(maxEntries))
	return count, entryCount <= maxEntries, err
}

func (r Reader) hasFailuresSchema() (bool, error) {
	tableCount, err := r.readInt(`SELECT count(*) FROM sqlite_schema WHERE name = 'callkernel_failures'`)
	return tableCount > 0, err
}

// ListFailedCompensations returns the failed calls of CompensationIndex that have neither a re-drive nor a cancel of the application.
// It examines the whole index, in which open compensations lie between the failed ones.
func (r Reader) ListFailedCompensations() (ids []base.CallID, _ error) {
	if hasSchema, err := r.hasFailuresSchema(); !hasSchema {
		return nil, err
	}
	err := r.querier.Query(`SELECT stored.body FROM callkernel_compensations AS entry
		CROSS JOIN callkernel_records AS stored ON stored.id = entry.call WHERE stored.closed_at >= ?`, func(row database.Row) error {
		var call record.CallRecord
		err := decodeBody(row.Bytes(0), &call, codeCall)
		if call.IsFailure() && len(call.CancelRanges) == 0 && !call.IsPurged {
			ids = append(ids, call.ID)
		}
		return err
	}, int64(failedOffset))
	return ids, err
}

// ListCompensations returns up to limit calls of CompensationIndex that undo the call undoneID, oldest first.
func (r Reader) ListCompensations(undoneID base.CallID, limit int) (calls []record.CallRecord, _ error) {
	if hasSchema, err := r.hasFailuresSchema(); !hasSchema {
		return nil, err
	}
	key := record.GetCompensationKey(undoneID)
	entries, err := r.ReadEntries(record.CompensationIndex, record.Entry{Key: key}, key, limit)
	for _, entry := range entries {
		call, _, err := r.ReadCall(entry.Call)
		if err != nil {
			return nil, err
		}
		if call.GetOptions().Compensates == undoneID {
			calls = append(calls, call)
		}
	}
	return calls, err
}

// FindCompensation returns the first call of CompensationIndex that undoes the call undoneID.
func (r Reader) FindCompensation(undoneID base.CallID) (record.CallRecord, error) {
	calls, err := r.ListCompensations(undoneID, 1)
	if len(calls) == 0 {
		return record.CallRecord{}, cmp.Or[error](err, base.Errorf(base.CodeUnknownCall, "call %s has no unsettled compensation here", undoneID))
	}
	return calls[0], err
}

// FindRedrivableRun returns the call of a failed run whose steps no re-drive has inherited yet, or the zero id.
func (r Reader) FindRedrivableRun() (base.CallID, error) {
	run, _, err := readBody(r, codeFailedRun, `SELECT body FROM callkernel_failed_runs AS failed
		WHERE key NOT GLOB '*/' || id AND EXISTS (SELECT 1 FROM callkernel_steps WHERE run = failed.id) LIMIT 1`)
	return run.CallID, err
}
