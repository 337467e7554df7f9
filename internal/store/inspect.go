package store

import (
	"errors"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// The queries in this file serve operators. They use only the indexes that the kernel keeps for
// itself, so they add nothing to a commit.

// ScanBatchSize is the number of rows that one Scan reads at most.
const ScanBatchSize = 2048

// Scope is a set of rows. The narrower ones cost the same however many finished records there are.
type Scope int

const (
	// ScopeAll has every row.
	ScopeAll Scope = iota
	// ScopeOpen includes every open call and timer, and ScopeResident.
	ScopeOpen
	// ScopeResident includes every bound call, unacknowledged run and record with a pending hook.
	ScopeResident
)

// In these formats, operand 1 is the range and order of the column id.
const (
	selectRows        = `SELECT id, kind, body FROM callkernel_records WHERE `
	selectResidentIDs = `SELECT * FROM (SELECT id FROM callkernel_resident WHERE %[1]s)
		UNION ALL SELECT id FROM callkernel_records WHERE id >= (SELECT tail_start FROM callkernel_meta)`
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
	ScopeAll:      selectRows + `%[1]s`,
	ScopeOpen:     selectRows + `id IN (` + selectResidentIDs + ` UNION ALL ` + selectUnboundIDs + `) AND %[1]s`,
	ScopeResident: selectRows + `id IN (` + selectResidentIDs + `) AND %[1]s`,
}

// Scan selects the rows of Scope whose ids are strictly between After and Before.
type Scan struct {
	Scope         Scope
	After, Before base.RecordID
	Descending    bool
}

// Record is one row. Call and Run are both nil for the row of a commit.
type Record struct {
	ID   base.RecordID
	Call *protocol.CallRecord
	Run  *protocol.RunRecord
}

var errScanStopped = errors.New("the visitor stopped the scan")

// ScanBatch visits the first ScanBatchSize rows of scan, until visit returns false.
func (r Reader) ScanBatch(scan Scan, visit func(Record) bool) error {
	direction := "ASC"
	if scan.Descending {
		direction = "DESC"
	}
	bounds := fmt.Sprintf("id > ?1 AND id < ?2 ORDER BY id %s LIMIT %d", direction, ScanBatchSize)
	err := r.querier.Query(fmt.Sprintf(scanFormats[scan.Scope], bounds), func(row database.Row) (err error) {
		record := Record{ID: base.RecordID(row.Int(0))}
		switch row.Int(1) {
		case kindCall:
			record.Call = new(protocol.CallRecord)
			err = decodeBody(row.Bytes(2), record.Call, codeCall)
		case kindRun:
			record.Run = new(protocol.RunRecord)
			err = decodeBody(row.Bytes(2), record.Run, codeRun)
		}
		if err == nil && !visit(record) {
			return errScanStopped
		}
		return err
	}, int64(scan.After), int64(scan.Before))
	if errors.Is(err, errScanStopped) {
		return nil
	}
	return err
}

// ReadClosingCommit returns the commit that closed the record id, or 0 if it is not closed.
func (r Reader) ReadClosingCommit(id base.RecordID) (base.RecordID, error) {
	commit, err := r.readInt(`SELECT closed_at FROM callkernel_records WHERE id = ?`, int64(id))
	return base.RecordID(commit), err
}
