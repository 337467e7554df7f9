package store

import (
	"bytes"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
)

// The columns are those that scanPacks expects.
const (
	selectClosedPacks = `SELECT closed_at, body, true FROM ` + closedPacks + inRange + ` ORDER BY id`
	selectOpenPacks   = `SELECT closed_at, body, id >= (SELECT tail_start FROM callkernel_meta) FROM ` + openPacks + inRange + ` ORDER BY id`
)

// scanPacks visits the records of the packs that can hold an id from first to last, until visit returns
// false. A body is valid only during visit. A record that is not current serves only as a source of requests.
func (r Reader) scanPacks(query string, first, last base.RecordID, visit func(record storedRecord, isCurrent bool) bool) error {
	start, end := getKeyRange(first, last)
	return r.querier.Query(query, func(row database.Row) error {
		closedAt, isCurrent := base.RecordID(row.Int(0)), row.Int(2) != 0
		return decodePack(row.BorrowBytes(1), func(record storedRecord) error {
			if record.closedAt = closedAt; !visit(record, isCurrent) {
				return database.ErrStopScan
			}
			return nil
		})
	}, start, end)
}

func selectAnyID(base.RecordID) bool { return true }

// readPackedRange returns the latest packed version of each selected record from first to last.
func (r Reader) readPackedRange(first, last base.RecordID, isSelected func(base.RecordID) bool) ([]storedRecord, error) {
	var records []storedRecord
	collectRecord := func(record storedRecord) {
		if record.id >= first && record.id <= last && isSelected(record.id) {
			record.body = bytes.Clone(record.body)
			records = append(records, record)
		}
	}
	isComplete := func() bool { return base.RecordID(len(records)) > last-first }
	if err := r.scanPacks(selectClosedPacks, first, last, func(record storedRecord, _ bool) bool {
		collectRecord(record)
		return !isComplete()
	}); err != nil {
		return nil, err
	}
	slices.SortFunc(records, compareRecordIDs)

	openBodies := make([][]byte, len(records))
	if needsRequests := !r.omitsRequests && slices.ContainsFunc(records, isCallDelta); needsRequests || !isComplete() {
		if err := r.scanPacks(selectOpenPacks, first, last, func(record storedRecord, isCurrent bool) bool {
			if index, isClosed := slices.BinarySearchFunc(records[:len(openBodies)], record, compareRecordIDs); isClosed {
				openBodies[index] = bytes.Clone(record.body)
			} else if isCurrent {
				collectRecord(record)
			}
			return record.id < last // Unlike closed packs, open ones do not overlap.
		}); err != nil {
			return nil, err
		}
	}
	for index, openBody := range openBodies {
		if err := r.expandCallDelta(&records[index], openBody); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// readPacked returns, unordered, a superset of the first limit packed records in scan's range.
func (r Reader) readPacked(scan Scan, limit int) (records []storedRecord, _ error) {
	const minWindowIDs = packSpanIDs / 4
	selectNextKey := `SELECT id FROM ` + closedPacks + inRange + ` UNION ALL SELECT id FROM ` + openPacks + inRangeAndTail +
		` ORDER BY id ` + scan.getDirection() + ` LIMIT 1`
	for len(records) < limit && scan.After+1 < scan.Before {
		first, last := scan.After+1, scan.Before-1
		start, end := getKeyRange(first, last)
		nextKey, err := r.readInt(selectNextKey, start, end)
		if err != nil || nextKey == 0 {
			return records, err
		}
		key, windowIDs := base.RecordID(nextKey), base.RecordID(max(limit-len(records), minWindowIDs))
		if scan.Descending {
			last = min(last, key+keyAlignment)
			first = max(first, last-min(last, windowIDs))
			scan.Before = first
		} else {
			last = min(last, max(first, key)+windowIDs)
			scan.After = last
		}
		window, err := r.readPackedRange(first, last, selectAnyID)
		if err != nil {
			return nil, err
		}
		records = append(records, window...)
	}
	return records, nil
}
