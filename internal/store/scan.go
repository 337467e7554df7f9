package store

import (
	"fmt"
	"math"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// Scans use only the indexes that the kernel keeps for itself, so they add nothing to a commit.

// ScanBatchSize is the number of records that one Scan reads at most.
const ScanBatchSize = 2048

// Scope is a set of records. The narrower ones cost the same however many finished records there are.
type Scope int

const (
	// ScopeAll has every record.
	ScopeAll Scope = iota
	// ScopeOpen includes every open call and timer, and ScopeResident.
	ScopeOpen
	// ScopeResident includes every bound call, open or unacknowledged run, and record with a pending hook.
	ScopeResident
	// scopeLoaded is what Open reads: ScopeResident without the evicted records.
	scopeLoaded
)

// In these formats, operand 1 is the range and order of the column id. Operand 2 is selectEvictedIDs or empty.
const (
	selectResidentIDs = `SELECT * FROM (SELECT id FROM callkernel_resident WHERE %[1]s)
		UNION ALL SELECT id FROM callkernel_records WHERE id >= (SELECT tail_start FROM callkernel_meta) %[2]s`
	selectEvictedIDs = `UNION ALL SELECT * FROM (SELECT id FROM callkernel_evicted WHERE %s)`
	// The backlog has few keys and can have millions of entries, so it is read key by key.
	selectUnboundIDs = `SELECT * FROM (SELECT call AS id FROM callkernel_timers WHERE %[1]s)
		UNION ALL SELECT * FROM (SELECT call AS id FROM callkernel_ordering WHERE %[1]s)
		UNION ALL SELECT * FROM (
			WITH RECURSIVE queues (queue_key) AS (
				SELECT min(key) FROM callkernel_backlog
				UNION ALL SELECT (SELECT min(key) FROM callkernel_backlog WHERE key > queue_key) FROM queues WHERE queue_key IS NOT NULL)
			SELECT call FROM queues CROSS JOIN callkernel_backlog
			WHERE key = queue_key AND call IN (SELECT call AS id FROM callkernel_backlog WHERE key = queue_key AND %[1]s))`
)

var scanFormats = [...]string{
	ScopeAll:      selectRows + `%[1]s %[2]s`,
	ScopeOpen:     selectRows + `id IN (` + selectResidentIDs + ` UNION ALL ` + selectUnboundIDs + `) AND %[1]s`,
	ScopeResident: selectRows + `id IN (` + selectResidentIDs + `) AND %[1]s`,
	scopeLoaded:   selectRows + `id IN (` + selectResidentIDs + `) AND %[1]s`,
}

// Scan selects the records of Scope whose ids are strictly between After and Before.
type Scan struct {
	Scope         Scope
	After, Before base.RecordID
	Descending    bool
}

func (s Scan) getDirection() string {
	if s.Descending {
		return "DESC"
	}
	return "ASC"
}

// Record is a decoded record. Call and Run are both nil for a commit.
type Record struct {
	ID   base.RecordID
	Call *record.CallRecord
	Run  *record.RunRecord
}

// ScanBatch visits the first ScanBatchSize records of scan, until visit returns false.
func (r Reader) ScanBatch(scan Scan, visit func(Record) bool) error {
	return r.scanFirst(scan, ScanBatchSize, visit)
}

func (r Reader) scanFirst(scan Scan, limit int, visit func(Record) bool) error {
	batch, err := r.readBatch(scan, limit)
	for _, stored := range batch {
		decoded, err := decodeRecord(stored, new(record.CallRecord), new(record.RunRecord))
		if err != nil || !visit(decoded) {
			return err
		}
	}
	return err
}

// decodeRecord decodes stored into call or run, according to its kind.
func decodeRecord(stored storedRecord, call *record.CallRecord, run *record.RunRecord) (Record, error) {
	switch stored.kind {
	case kindCall:
		return Record{ID: stored.id, Call: call}, decodeBody(stored.body, call, codeCall)
	case kindRun:
		return Record{ID: stored.id, Run: run}, decodeBody(stored.body, run, codeRun)
	default:
		return Record{ID: stored.id}, nil
	}
}

// scanScope visits every record of scope, oldest first.
func (r Reader) scanScope(scope Scope, visit func(storedRecord) error) error {
	return r.scanRange(Scan{Scope: scope, Before: math.MaxInt64}, visit)
}

// scanRange visits every record of scan, which must be ascending.
func (r Reader) scanRange(scan Scan, visit func(storedRecord) error) error {
	for {
		batch, err := r.readBatch(scan, ScanBatchSize)
		for _, stored := range batch {
			if err := visit(stored); err != nil {
				return err
			}
			scan.After = stored.id
		}
		if len(batch) < ScanBatchSize {
			return err
		}
	}
}

// readBatch merges the first limit records of scan from rows and packs. It returns none on an error.
func (r Reader) readBatch(scan Scan, limit int) (batch []storedRecord, _ error) {
	bounds := fmt.Sprintf("id > ?1 AND id < ?2 ORDER BY id %s LIMIT %d", scan.getDirection(), limit)
	evictedIDs := ""
	if scan.Scope == ScopeOpen || scan.Scope == ScopeResident {
		if hasSchema, err := r.hasRunsSchema(); err != nil {
			return nil, err
		} else if hasSchema {
			evictedIDs = fmt.Sprintf(selectEvictedIDs, bounds)
		}
	}
	if err := r.querier.Query(fmt.Sprintf(scanFormats[scan.Scope], bounds, evictedIDs), func(row database.Row) error {
		batch = append(batch, convertRow(row))
		return nil
	}, int64(scan.After), int64(scan.Before)); err != nil {
		return nil, err
	}
	if scan.Scope != ScopeAll { // Before the tail, only rows are open or resident.
		tailStart, err := r.readInt(`SELECT tail_start FROM callkernel_meta`)
		if err != nil {
			return nil, err
		}
		scan.After = max(scan.After, base.RecordID(tailStart))
	}
	packed, err := r.readPacked(scan, limit)
	if err != nil {
		return nil, err
	}
	batch = append(batch, packed...)
	slices.SortStableFunc(batch, compareRecordIDs) // The current version of each record stays first.
	batch = slices.CompactFunc(batch, func(a, b storedRecord) bool { return a.id == b.id })
	if scan.Descending {
		slices.Reverse(batch)
	}
	return batch[:min(limit, len(batch))], nil
}
