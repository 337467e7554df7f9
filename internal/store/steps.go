package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
)

// LoadStep implements record.Storage.
func (s *Store) LoadStep(run base.RecordID, name string) (value []byte, found bool) {
	s.query(`SELECT value FROM callkernel_steps WHERE run = ? AND name = ?`, func(row database.Row) {
		value, found = row.Bytes(0), true
	}, int64(run), s.convertName(name))
	return value, found
}

// SaveStep implements record.Storage.
func (s *Store) SaveStep(run base.RecordID, name string, value []byte) {
	s.exec(`INSERT OR REPLACE INTO callkernel_steps VALUES (?, ?, ?)`, int64(run), s.convertName(name), value)
}

// DeleteSteps implements record.Storage.
func (s *Store) DeleteSteps(run base.RecordID) {
	s.exec(`DELETE FROM callkernel_steps WHERE run = ?`, int64(run))
}
