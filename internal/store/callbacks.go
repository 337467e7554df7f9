package store

import (
	"crypto/sha256"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
)

// callbacksSchema is created with its first row. Its key is a hash of the token, so the duration of a lookup tells nothing of a stored one.
const callbacksSchema = `CREATE TABLE IF NOT EXISTS callkernel_callbacks
	(hash BLOB PRIMARY KEY, run INTEGER NOT NULL, step BLOB NOT NULL) WITHOUT ROWID`

func hashToken(token string) []byte {
	hash := sha256.Sum256([]byte(token))
	return hash[:]
}

// AddCallback implements record.CallbackStorage.
func (s *Store) AddCallback(token string, run base.RecordID, stepName string) {
	s.ensureTable(&s.state.hasCallbackTable, callbacksSchema)
	s.exec(`INSERT OR REPLACE INTO callkernel_callbacks VALUES (?, ?, ?)`, hashToken(token), int64(run), []byte(stepName))
}

// FindCallback implements record.CallbackStorage.
func (s *Store) FindCallback(token string) (run base.RecordID, stepName string) {
	if s.state.hasCallbackTable || s.queryInt(`SELECT count(*) FROM sqlite_schema WHERE name = 'callkernel_callbacks'`) > 0 {
		s.query(`SELECT run, step FROM callkernel_callbacks WHERE hash = ?`, func(row database.Row) {
			run, stepName = base.RecordID(row.Int(0)), string(row.BorrowBytes(1))
		}, hashToken(token))
	}
	return run, stepName
}

// RemoveCallback implements record.CallbackStorage.
func (s *Store) RemoveCallback(token string) {
	s.exec(`DELETE FROM callkernel_callbacks WHERE hash = ?`, hashToken(token))
}
