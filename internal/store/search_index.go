package store

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// The search index maps the hash of each key and each value of a label to its calls (journal/redrive-and-search.md). In a table
// that is sorted by hash, each call would rewrite a page. So the index is written in blocks, one for each range of ids that leaves
// the tail. A block has one row in each partition of the hashes, and a search reads one partition and the tail.
//
// The entries of the tail wait in memory, and Open rebuilds them. When GC deletes calls, it rewrites their blocks. A search
// compares each call with its terms, since hashes collide.
//
// The hash function and the constants are part of the storage format.

// searchSchema is an addition of format version 4. A block covers the ids from start_id up to, but excluding, end_id.
const searchSchema = `
CREATE TABLE IF NOT EXISTS callkernel_search_blocks (end_id INTEGER PRIMARY KEY, start_id INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS callkernel_search_entries (id INTEGER PRIMARY KEY, entries BLOB NOT NULL);
`

const (
	searchPartitionCount = 8
	// The id of a row of callkernel_search_entries is the end of its block, plus its partition shifted by this.
	searchPartitionShift = 56
	// An entry is a hash and the distance of the call from the end of the block, in 4 bytes each.
	searchEntryBytes = 8
)

type searchEntry struct {
	hash uint32
	call base.RecordID
}

func hashTerm(value string) uint32 { return uint32(xxhash.Sum64String(value)) }

func computeSearchRowID(partition uint32, blockEnd base.RecordID) int64 {
	return int64(partition)<<searchPartitionShift + int64(blockEnd)
}

func decodeSearchEntry(encoded []byte, blockEnd base.RecordID) searchEntry {
	return searchEntry{binary.LittleEndian.Uint32(encoded), blockEnd - base.RecordID(binary.LittleEndian.Uint32(encoded[4:]))}
}

// indexCall only appends to state.searchEntries, so the committed state keeps its own entries.
func (s *Store) indexCall(call *record.CallRecord) {
	if call.Options == nil {
		return
	}
	values := []string{call.Options.RoutingKey, call.Options.IdempotencyKey}
	if len(call.Options.Labels) > 0 { // Sorted, since the file must not depend on the order of a map.
		values = append(values, slices.Sorted(maps.Values(call.Options.Labels))...)
	}
	for _, value := range values {
		if value != "" {
			s.state.searchEntries = append(s.state.searchEntries, searchEntry{hashTerm(value), call.ID.Counter})
		}
	}
}

func (s *Store) loadSearchEntries() {
	s.check(s.reader.scanRange(Scan{After: s.state.tailStart, Before: math.MaxInt64}, func(stored storedRecord) error {
		if stored.kind != kindCall {
			return nil
		}
		var call record.CallRecord
		err := decodeBody(stored.body, &call, codeCall)
		s.indexCall(&call)
		return err
	}))
}

// saveSearchBlock writes the entries of the calls that leave the tail.
func (s *Store) saveSearchBlock(block record.IDRange) {
	if block.First == block.End || len(s.state.searchEntries) == 0 {
		return
	}
	var partitions [searchPartitionCount][]byte
	remaining := make([]searchEntry, 0, len(s.state.searchEntries))
	for _, entry := range s.state.searchEntries {
		if entry.call >= block.End {
			remaining = append(remaining, entry)
			continue
		}
		encoded := &partitions[entry.hash%searchPartitionCount]
		*encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(*encoded, entry.hash), uint32(block.End-entry.call))
	}
	if len(remaining) == len(s.state.searchEntries) {
		return
	}
	s.state.searchEntries = remaining
	s.exec(`INSERT INTO callkernel_search_blocks VALUES (?, ?)`, int64(block.End), int64(block.First))
	for partition, entries := range partitions {
		if len(entries) > 0 {
			s.exec(`INSERT INTO callkernel_search_entries VALUES (?, ?)`, computeSearchRowID(uint32(partition), block.End), entries)
		}
	}
}

// findSearchBlock returns the first block that ends after id, or an empty range.
func (s *Store) findSearchBlock(id base.RecordID) (block record.IDRange) {
	s.query(`SELECT start_id, end_id FROM callkernel_search_blocks WHERE end_id > ? ORDER BY end_id LIMIT 1`, func(row database.Row) {
		block = record.IDRange{First: base.RecordID(row.Int(0)), End: base.RecordID(row.Int(1))}
	}, int64(id))
	return block
}

// pruneSearchIndex rewrites the swept blocks that contain deletedIDs, which stand for records or packs.
func (s *Store) pruneSearchIndex(deletedIDs []base.RecordID) {
	slices.Sort(deletedIDs)
	var block record.IDRange
	for _, id := range deletedIDs {
		if id < block.End {
			continue
		}
		if block = s.findSearchBlock(id); block.End == 0 || block.End > s.state.gcCursor {
			return
		}
		s.pruneSearchBlock(block)
	}
}

func (s *Store) pruneSearchBlock(block record.IDRange) {
	if s.queryInt(`SELECT count(*) FROM `+closedPacks+inRange, int64(block.First), int64(block.End)) > 0 {
		return // The deletion of the pack prunes the block.
	}
	var storedIDs []base.RecordID
	s.query(`SELECT id FROM callkernel_records`+inRange+` AND kind = ?3 ORDER BY id`, func(row database.Row) {
		storedIDs = append(storedIDs, base.RecordID(row.Int(0)))
	}, int64(block.First), int64(block.End), kindCall)
	isEmpty := true
	for partition := range uint32(searchPartitionCount) {
		rowID, storedBytes, kept := computeSearchRowID(partition, block.End), 0, s.buffer[:0]
		s.query(`SELECT entries FROM callkernel_search_entries WHERE id = ?`, func(row database.Row) {
			for encoded := range slices.Chunk(row.BorrowBytes(0), searchEntryBytes) {
				storedBytes += searchEntryBytes
				if _, isStored := slices.BinarySearch(storedIDs, decodeSearchEntry(encoded, block.End).call); isStored {
					kept = append(kept, encoded...)
				}
			}
		}, rowID)
		switch s.buffer, isEmpty = kept, isEmpty && len(kept) == 0; len(kept) {
		case storedBytes:
		case 0:
			s.exec(`DELETE FROM callkernel_search_entries WHERE id = ?`, rowID)
		default:
			s.exec(`UPDATE callkernel_search_entries SET entries = ? WHERE id = ?`, kept, rowID)
		}
	}
	if isEmpty {
		s.exec(`DELETE FROM callkernel_search_blocks WHERE end_id = ?`, int64(block.End))
	}
}
