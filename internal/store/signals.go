package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// signalsSchema is an addition of format version 4.
const signalsSchema = `
CREATE TABLE IF NOT EXISTS callkernel_signals (
	owner     INTEGER NOT NULL,
	number    INTEGER NOT NULL,
	name      TEXT NOT NULL,
	stored_at INTEGER NOT NULL,
	payload   BLOB,
	PRIMARY KEY (owner, number)
);
CREATE INDEX IF NOT EXISTS callkernel_signals_by_name ON callkernel_signals (owner, name, number);
`

// selectSignals selects the columns that convertSignal expects.
const selectSignals = `SELECT number, name, stored_at, payload FROM callkernel_signals WHERE owner = ?`

func convertSignal(row database.Row) record.Signal {
	return record.Signal{Number: uint64(row.Int(0)), Signal: wire.Signal{Name: row.Text(1), Payload: row.Bytes(3)}, StoredAt: base.WallTime(row.Int(2))}
}

// SaveSignal implements record.SignalStorage.
func (s *Store) SaveSignal(owner base.RecordID, signal record.Signal) {
	s.exec(`INSERT INTO callkernel_signals VALUES (?, ?, ?, ?, ?)`,
		int64(owner), int64(signal.Number), signal.Name, int64(signal.StoredAt), signal.Payload)
}

// ListSignals implements record.SignalStorage.
func (s *Store) ListSignals(owner base.RecordID, after uint64, maxBytes int) (signals []record.Signal) {
	const maxBatchSignals = 256
	last := int64(after)
	s.query(`SELECT number, length(name) + coalesce(length(payload), 0) FROM callkernel_signals WHERE owner = ? AND number > ? AND number <= ?
		ORDER BY number`, func(row database.Row) {
		if maxBytes > 0 {
			last, maxBytes = row.Int(0), maxBytes-int(row.Int(1))
		}
	}, int64(owner), last, last+maxBatchSignals)
	s.query(selectSignals+` AND number > ? AND number <= ? ORDER BY number`,
		func(row database.Row) { signals = append(signals, convertSignal(row)) }, int64(owner), int64(after), last)
	return signals
}

// FindSignal implements record.SignalStorage.
func (s *Store) FindSignal(owner base.RecordID, name string) (signal record.Signal, found bool) {
	s.query(selectSignals+` AND name = ? ORDER BY number LIMIT 1`,
		func(row database.Row) { signal, found = convertSignal(row), true }, int64(owner), name)
	return signal, found
}

// DeleteSignal implements record.SignalStorage.
func (s *Store) DeleteSignal(owner base.RecordID, number uint64) {
	s.exec(`DELETE FROM callkernel_signals WHERE owner = ? AND number = ?`, int64(owner), int64(number))
}

// DeleteSignals implements record.SignalStorage.
func (s *Store) DeleteSignals(owner base.RecordID) {
	s.exec(`DELETE FROM callkernel_signals WHERE owner = ?`, int64(owner))
}
