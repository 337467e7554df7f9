package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// Reader reads the kernel's tables through any connection or snapshot.
type Reader struct {
	querier       database.Querier
	omitsRequests bool
}

// NewReader returns a Reader on querier.
func NewReader(querier database.Querier) Reader { return Reader{querier: querier} }

// ReadMeta checks the format version and returns the instance's state. found is false if the
// database has no kernel tables.
func (r Reader) ReadMeta() (meta record.Meta, found bool, err error) {
	tableCount, err := r.readInt(`SELECT count(*) FROM sqlite_schema WHERE name = 'callkernel_meta'`)
	if err != nil || tableCount == 0 {
		return meta, false, err
	}
	version, err := r.ReadFormatVersion()
	if err != nil {
		return meta, false, err
	}
	if version < minFormatVersion || version > FormatVersion {
		return meta, false, base.Errorf(base.CodeUnsupportedVersion,
			"the database has format version %d, and this release reads up to version %d; use the newer release that wrote it", version, FormatVersion)
	}
	return readBody(r, codeMeta, `SELECT body FROM callkernel_meta`)
}

// ReadCall returns the call whose id has the counter id.
func (r Reader) ReadCall(id base.RecordID) (call record.CallRecord, found bool, err error) {
	if call, found, err = readRecordBody(r, id, kindCall, codeCall); found || err != nil {
		return call, found, err
	}
	return r.readSummary(id)
}

// ReadRun returns the run id.
func (r Reader) ReadRun(id base.RecordID) (run record.RunRecord, found bool, err error) {
	return readRecordBody(r, id, kindRun, codeRun)
}

// ReadClosingCommit returns the commit that closed the record id, or 0 if it is not closed.
func (r Reader) ReadClosingCommit(id base.RecordID) (base.RecordID, error) {
	record, _, err := r.readRecord(id)
	return record.closedAt % (failedOffset - keyedOffset), err
}

// ReadLastCommit returns an id that exceeds that of every call and run.
func (r Reader) ReadLastCommit() (base.RecordID, error) {
	id, err := r.readInt(`SELECT max(id) FROM callkernel_records`)
	return base.RecordID(id), err
}

func readRecordBody[T any](r Reader, id base.RecordID, kind int64, code func(*binenc.Coder, *T)) (value T, found bool, err error) {
	record, found, err := r.readRecord(id)
	if err != nil || !found || record.kind != kind {
		return value, false, err
	}
	err = decodeBody(record.body, &value, code)
	return value, true, err
}

func (r Reader) readRecord(id base.RecordID) (record storedRecord, found bool, err error) {
	err = r.querier.Query(selectRows+`id = ?`, func(row database.Row) error {
		record, found = convertRow(row), true
		return nil
	}, int64(id))
	if err != nil || found {
		return record, found, err
	}
	packed, err := r.readPackedRange(id, id, selectAnyID)
	if len(packed) == 0 {
		return record, false, err
	}
	return packed[0], true, nil
}

// selectRows selects the columns that convertRow expects.
const selectRows = `SELECT id, kind, closed_at, body FROM callkernel_records WHERE `

func convertRow(row database.Row) storedRecord {
	return storedRecord{id: base.RecordID(row.Int(0)), kind: row.Int(1), closedAt: base.RecordID(row.Int(2)), body: row.Bytes(3)}
}

// FindCall returns the call id, or an error with CodeExpired or CodeUnknownCall.
func (r Reader) FindCall(id base.CallID) (record.CallRecord, error) {
	call, found, err := r.ReadCall(id.Counter)
	if err != nil || (found && call.ID == id) {
		return call, err
	}
	sweptCount, err := r.readInt(`SELECT count(*) FROM callkernel_epochs, callkernel_meta
		WHERE epoch = ?1 AND ?2 > first_commit AND ?2 < min(gc_cursor, coalesce(last_commit, gc_cursor))`, int64(id.Epoch), int64(id.Counter))
	isDiscarded := false
	if sweptCount > 0 {
		isDiscarded, err = r.isDiscarded(id.Counter)
	}
	switch {
	case err != nil:
		return record.CallRecord{}, err
	case sweptCount > 0 && !isDiscarded:
		return record.CallRecord{}, base.Errorf(base.CodeExpired, "the retention of call %s has ended", id)
	}
	return record.CallRecord{}, base.Errorf(base.CodeUnknownCall, "this instance has not committed a call with id %q", id)
}

// HasCollected reports whether GC has deleted the records that commit closed, as far as they were not resident.
func (r Reader) HasCollected(commit base.RecordID) (bool, error) {
	cursor, err := r.readInt(`SELECT gc_cursor FROM callkernel_meta`)
	return commit != 0 && commit <= base.RecordID(cursor), err
}

// FindCallWithoutRequest is a faster FindCall, whose result has an empty request.
func (r Reader) FindCallWithoutRequest(id base.CallID) (record.CallRecord, error) {
	r.omitsRequests = true
	call, err := r.FindCall(id)
	if call.Request = (record.Payload{}); err == nil && call.GetClient() == record.AnyClient { // Only the request can show its owner.
		r.omitsRequests = false
		return r.FindCall(id)
	}
	return call, err
}

// ReadPeerName returns the instance at the other end of a channel, or "" for id 0.
func (r Reader) ReadPeerName(id record.ChannelID) (string, error) {
	channel, _, err := readBody(r, codeChannel, `SELECT body FROM callkernel_channels WHERE id = ?`, int64(id))
	return channel.Peer, err
}

// ReadFormatVersion returns the format of a database that has the kernel's tables.
func (r Reader) ReadFormatVersion() (int, error) {
	version, err := r.readInt(`SELECT version FROM callkernel_meta`)
	return int(version), err
}

// readInt returns the single value of query, or 0 for NULL or no row.
func (r Reader) readInt(query string, args ...any) (value int64, err error) {
	err = r.querier.Query(query, func(row database.Row) error {
		value = row.Int(0)
		return nil
	}, args...)
	return value, err
}

func scanBodies[T any](r Reader, code func(*binenc.Coder, *T), visit func(*T) error, query string, args ...any) error {
	return r.querier.Query(query, func(row database.Row) error {
		var value T
		if err := decodeBody(row.Bytes(0), &value, code); err != nil {
			return err
		}
		return visit(&value)
	}, args...)
}

func readBody[T any](r Reader, code func(*binenc.Coder, *T), query string, args ...any) (value T, found bool, err error) {
	err = r.querier.Query(query, func(row database.Row) error {
		found = true
		return decodeBody(row.Bytes(0), &value, code)
	}, args...)
	return value, found, err
}
