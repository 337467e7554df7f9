package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
)

// A pack is one row that holds several records of one commit. A large commit writes short calls and
// their runs as packs, which costs a fraction of a statement per record (journal/storage-layout.md).
//
// A pack is never updated. A record moves in one direction, possibly skipping steps, and its last
// location holds its current body:
//
//  1. callkernel_open_packs, from the commit that creates a bound call. When such a pack leaves the
//     tail, its resident records are given rows, and it remains only as a source of requests.
//  2. callkernel_closed_packs, from the commit that closes a record without a row. A call that comes
//     from an open pack is stored as a callDelta.
//  3. A row of callkernel_records, from any other change.
//
// The key of a pack is its lowest record id, and all of its ids are in one bucket, so a lookup needs
// no index besides the key.
const (
	openPacks   = "callkernel_open_packs"
	closedPacks = "callkernel_closed_packs"
	bucketIDs   = 32

	inRange = ` WHERE id >= ?1 AND id < ?2`
	// inRangeAndTail excludes the open packs whose records are all superseded or deleted.
	inRangeAndTail = ` WHERE id >= max(?1, (SELECT tail_start FROM callkernel_meta)) AND id < ?2`
)

func getBucketStart(id base.RecordID) base.RecordID { return id - id%bucketIDs }

// packWriter collects the records that the current Save writes as packs.
type packWriter struct {
	isEnabled    bool
	open, closed []storedRecord
	// bodies backs the bodies of open and closed.
	bodies []byte
	// openCalls holds calls that are known to have no row, with the offset of the request in the packed
	// body. Forgetting one only costs a row.
	openCalls map[base.RecordID]int
}

// addToPack reports whether record needs no row. request locates the inline request of a call.
func (s *Store) addToPack(record storedRecord, request byteRange, isPackable bool) bool {
	packs := &s.packs
	isNew, isClosed := record.id > s.committed.lastCommit, record.closedAt != 0
	requestOffset, hasNoRow := packs.openCalls[record.id]
	if hasNoRow {
		delete(packs.openCalls, record.id)
	}
	canOmitRow := isNew || (hasNoRow && isClosed && record.id >= s.state.tailStart)
	if !packs.isEnabled || !isPackable || !canOmitRow || request.length > math.MaxUint16 {
		return false
	}
	start := len(packs.bodies)
	if isNew {
		packs.bodies = append(packs.bodies, record.body...)
	} else {
		record.kind, packs.bodies = kindCallDelta, appendCallDelta(packs.bodies, record.body, request, requestOffset)
		s.state.openBytes -= int64(request.length)
	}
	record.body = packs.bodies[start:]
	if isClosed {
		packs.closed = append(packs.closed, record)
	} else {
		packs.open, packs.openCalls[record.id] = append(packs.open, record), request.offset
		s.state.openBytes += int64(len(record.body)) // GC deletes it with the segment.
	}
	return true
}

func (s *Store) flushPacks() {
	packs := &s.packs
	s.insertPacks(`INSERT INTO `+openPacks+` VALUES (?, ?, ?)`, packs.open)
	s.insertPacks(`INSERT INTO `+closedPacks+` VALUES (?, ?, ?)`, packs.closed)
	packs.open, packs.closed, packs.bodies = packs.open[:0], packs.closed[:0], packs.bodies[:0]
}

// insertPacks also splits at the end of a segment, since GC must not delete ahead of its cursor.
func (s *Store) insertPacks(statement string, records []storedRecord) {
	slices.SortFunc(records, compareRecordIDs)
	for len(records) > 0 {
		first := records[0]
		end := getBucketStart(first.id) + bucketIDs
		if first.id < s.state.lastEnd {
			end = min(end, s.state.lastEnd)
		}
		recordCount, _ := slices.BinarySearchFunc(records, storedRecord{id: end}, compareRecordIDs)
		s.buffer = encodeBody(s.buffer, new(records[:recordCount]), codePack)
		s.exec(statement, int64(first.id), int64(first.closedAt), s.buffer)
		records = records[recordCount:]
	}
}

func compareRecordIDs(a, b storedRecord) int { return cmp.Compare(a.id, b.id) }

// unpackRecords gives a row to each of the sorted ids that has none.
func (s *Store) unpackRecords(ids []base.RecordID) {
	var packed []storedRecord
	for index, id := range ids {
		if index == 0 || getBucketStart(id) != getBucketStart(ids[index-1]) {
			var err error
			packed, err = s.reader.readBucket(id, func(packedID base.RecordID) bool { return packedID >= id })
			s.check(err)
		}
		if record, found := findRecord(packed, id); found {
			s.writeRow(`INSERT OR IGNORE INTO callkernel_records VALUES (?, ?, ?, ?)`, record)
		}
	}
}

// readBucket returns the selected records in the bucket of id, closed ones first, with complete bodies.
func (r Reader) readBucket(id base.RecordID, isSelected func(base.RecordID) bool) (records []storedRecord, err error) {
	start := int64(getBucketStart(id))
	var openBodies [bucketIDs][]byte
	err = r.querier.Query(`SELECT closed_at, body, true FROM `+closedPacks+inRange+`
		UNION ALL SELECT closed_at, body, id >= (SELECT tail_start FROM callkernel_meta) FROM `+openPacks+inRange,
		func(row database.Row) error {
			var pack []storedRecord
			err := decodeBody(row.Bytes(1), &pack, codePack)
			closedAt, isVisible := base.RecordID(row.Int(0)), row.Int(2) != 0
			for _, record := range pack {
				record.closedAt = closedAt
				if closedAt == 0 {
					openBodies[record.id%bucketIDs] = record.body
				}
				if isVisible && isSelected(record.id) {
					records = append(records, record)
				}
			}
			return err
		}, start, start+bucketIDs)
	for index := 0; index < len(records) && err == nil; index++ {
		if record := &records[index]; record.kind == kindCallDelta {
			record.kind = kindCall
			record.body, err = expandCallDelta(record.body, openBodies[record.id%bucketIDs])
		}
	}
	return records, err
}

// findRecord returns the first of records that has id.
func findRecord(records []storedRecord, id base.RecordID) (storedRecord, bool) {
	if index := slices.IndexFunc(records, func(record storedRecord) bool { return record.id == id }); index >= 0 {
		return records[index], true
	}
	return storedRecord{}, false
}

// readPacked returns, unordered, a superset of the first limit packed records in scan's range. Of
// two versions of a record, the current one comes first.
func (r Reader) readPacked(scan Scan, limit int) (records []storedRecord, err error) {
	selectNextKey := `SELECT id FROM ` + closedPacks + inRange + ` UNION ALL SELECT id FROM ` + openPacks + inRangeAndTail +
		` ORDER BY id ` + scan.getDirection() + ` LIMIT 1`
	ids := map[base.RecordID]bool{}
	for low, high := getBucketStart(scan.After), scan.Before; len(ids) < limit; {
		key, err := r.readInt(selectNextKey, int64(low), int64(high))
		if err != nil || key == 0 {
			return records, err
		}
		start := getBucketStart(base.RecordID(key))
		bucket, err := r.readBucket(start, func(id base.RecordID) bool { return id > scan.After && id < scan.Before })
		if err != nil {
			return nil, err
		}
		for _, record := range bucket {
			records, ids[record.id] = append(records, record), true
		}
		if scan.Descending {
			high = start
		} else {
			low = start + bucketIDs
		}
	}
	return records, nil
}
