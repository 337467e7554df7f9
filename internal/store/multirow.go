package store

import "strings"

const rowsPerStatement = 32

var replaceRows = `INSERT OR REPLACE INTO callkernel_records VALUES (?, ?, ?, ?)` + strings.Repeat(`, (?, ?, ?, ?)`, rowsPerStatement-1)

type pendingRow struct {
	id, kind, closedAt int64
	body               []byte
}

// rowBatch collects rows for one multi-row statement.
type rowBatch struct {
	rows  [rowsPerStatement]pendingRow
	args  [4 * rowsPerStatement]any
	count int
}

func (s *Store) addRow(id, kind, closedAt int64) {
	batch := &s.batch
	row := &batch.rows[batch.count]
	*row = pendingRow{id, kind, closedAt, append(row.body[:0], s.buffer...)}
	args := batch.args[4*batch.count:]
	args[0], args[1], args[2], args[3] = &row.id, &row.kind, nil, &row.body
	if closedAt != 0 {
		args[2] = &row.closedAt
	}
	if batch.count++; batch.count == rowsPerStatement {
		s.exec(replaceRows, batch.args[:]...)
		batch.count = 0
	} else if kind == kindCommit {
		for index := range batch.count {
			s.exec(`INSERT OR REPLACE INTO callkernel_records VALUES (?, ?, ?, ?)`, batch.args[4*index:][:4]...)
		}
		batch.count = 0
	}
}
