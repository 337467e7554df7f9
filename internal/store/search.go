package store

import (
	"errors"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// errBatchFull ends the reading of an index.
var errBatchFull = errors.New("the batch is full")

// SearchBatch visits the next calls of scan that have terms, which must not be empty, until visit returns false. It reads
// about ScanBatchSize records at most, and returns the id after which to continue, or 0 at the end. It ignores scan.Scope.
func (r Reader) SearchBatch(scan Scan, terms *record.SearchTerms, visit func(Record) bool) (cursor base.RecordID, _ error) {
	stored, err := r.readInt(`SELECT tail_start FROM callkernel_meta`)
	if err != nil {
		return 0, err
	}
	indexed, tail, tailStart := scan, scan, base.RecordID(stored)
	indexed.Before, tail.After, tail.Scope = min(scan.Before, tailStart), max(scan.After, tailStart), ScopeAll
	parts := []func() (base.RecordID, error){
		func() (base.RecordID, error) { return r.searchIndex(indexed, terms, visit) },
		func() (base.RecordID, error) { return r.searchTail(tail, terms, visit) },
	}
	if scan.Descending {
		slices.Reverse(parts)
	}
	if cursor, err = parts[0](); cursor != 0 || err != nil {
		return cursor, err
	}
	return parts[1]()
}

func (r Reader) searchTail(scan Scan, terms *record.SearchTerms, visit func(Record) bool) (cursor base.RecordID, _ error) {
	recordCount, shouldContinue := 0, true
	err := r.ScanBatch(scan, func(stored Record) bool {
		recordCount, cursor = recordCount+1, stored.ID
		shouldContinue = stored.Call == nil || !terms.Matches(stored.Call.Options) || visit(stored)
		return shouldContinue
	})
	if shouldContinue && recordCount < ScanBatchSize {
		return 0, err
	}
	return cursor, err
}

func (r Reader) searchIndex(scan Scan, terms *record.SearchTerms, visit func(Record) bool) (base.RecordID, error) {
	tableCount, err := r.readInt(`SELECT count(*) FROM sqlite_schema WHERE name = 'callkernel_search_entries'`)
	if err != nil || tableCount == 0 || scan.After+1 >= scan.Before { // Older formats store no terms.
		return 0, err
	}
	var best []base.RecordID
	for _, values := range terms.ListTerms() { // The term that gets furthest within one batch is the rarest.
		ids, err := r.listIndexedCalls(scan, values)
		if err != nil {
			return 0, err
		}
		if len(ids) < ScanBatchSize {
			return r.visitCandidates(ids, terms, visit)
		}
		if best == nil || (ids[len(ids)-1] > best[len(best)-1]) != scan.Descending {
			best = ids
		}
	}
	cursor, err := r.visitCandidates(best, terms, visit)
	if cursor == 0 {
		cursor = best[len(best)-1]
	}
	return cursor, err
}

// listIndexedCalls returns the first ScanBatchSize ids of scan that have an entry for one of values, in the order of scan.
func (r Reader) listIndexedCalls(scan Scan, values []string) (ids []base.RecordID, _ error) {
	for _, value := range values {
		found, err := r.readIndexEntries(scan, hashTerm(value))
		if err != nil {
			return nil, err
		}
		ids = append(ids, found...)
	}
	slices.Sort(ids)
	if ids = slices.Compact(ids); scan.Descending {
		slices.Reverse(ids)
	}
	return ids[:min(len(ids), ScanBatchSize)], nil
}

// readIndexEntries returns, unsorted, at least the first ScanBatchSize ids of scan that have an entry with hash.
func (r Reader) readIndexEntries(scan Scan, hash uint32) (ids []base.RecordID, _ error) {
	firstRowID := computeSearchRowID(hash%searchPartitionCount, 0)
	err := r.querier.Query(`SELECT id - ?1, entries FROM callkernel_search_entries WHERE id > ?1 + ?2 AND id <= ?1 + coalesce(
		(SELECT min(end_id) FROM callkernel_search_blocks WHERE end_id >= ?3), ?3) ORDER BY id `+scan.getDirection(), func(row database.Row) error {
		blockEnd := base.RecordID(row.Int(0))
		for entries := row.BorrowBytes(1); len(entries) >= searchEntryBytes; entries = entries[searchEntryBytes:] {
			if entry := decodeSearchEntry(entries, blockEnd); entry.hash == hash && entry.call > scan.After && entry.call < scan.Before {
				ids = append(ids, entry.call)
			}
		}
		if len(ids) > 2*ScanBatchSize { // Two terms of one call can have the same hash.
			return errBatchFull
		}
		return nil
	}, firstRowID, int64(scan.After), int64(scan.Before))
	if err != nil && !errors.Is(err, errBatchFull) {
		return nil, err
	}
	return ids, nil
}

// visitCandidates returns the id for which visit has returned false, or 0.
func (r Reader) visitCandidates(ids []base.RecordID, terms *record.SearchTerms, visit func(Record) bool) (base.RecordID, error) {
	for _, id := range ids {
		call, found, err := r.ReadCall(id)
		if err != nil {
			return 0, err
		}
		if found && terms.Matches(call.Options) && !visit(Record{ID: id, Call: &call}) {
			return id, nil
		}
	}
	return 0, nil
}
