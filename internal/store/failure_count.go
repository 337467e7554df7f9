package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
)

// CountFailedCalls counts the failed calls that are kept for FailureRetention. It examines the newest maxEntries entries of
// their log, and isComplete says that there are no others.
func (r Reader) CountFailedCalls(maxEntries int) (count int, isComplete bool, _ error) {
	if tableCount, err := r.readInt(`SELECT count(*) FROM sqlite_schema WHERE name = 'callkernel_failures'`); tableCount == 0 {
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
