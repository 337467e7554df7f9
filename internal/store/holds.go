package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// holdsSchema is created with its first row.
const holdsSchema = `CREATE TABLE IF NOT EXISTS callkernel_holds (id INTEGER PRIMARY KEY, body BLOB NOT NULL)`

func codeHold(c *binenc.Coder, hold *record.Hold) {
	binenc.Uint(c, &hold.ID)
	binenc.String(c, &hold.Name)
	binenc.Int(c, &hold.ExpiresAt)
	binenc.Slice(c, &hold.CallIDs, (*binenc.Coder).CallID)
	if len(hold.CallIDs) > 0 {
		return
	}
	if c.IsDecoding() {
		hold.Pause = &record.Pause{}
	}
	binenc.String(c, &hold.Pause.Method.Service)
	binenc.String(c, &hold.Pause.Method.Name)
	binenc.String(c, &hold.Pause.Reason)
	binenc.String(c, &hold.Pause.Operator)
	binenc.Int(c, &hold.Pause.PausedAt)
}

// SaveHold implements record.HoldStorage.
func (s *Store) SaveHold(hold *record.Hold) {
	s.exec(holdsSchema)
	s.exec(`INSERT INTO callkernel_holds VALUES (?, ?)`, int64(hold.ID), encodeBody(nil, hold, codeHold))
}

// DeleteHold implements record.HoldStorage.
func (s *Store) DeleteHold(id base.RecordID) {
	s.exec(`DELETE FROM callkernel_holds WHERE id = ?`, int64(id))
}

func (r Reader) readHolds() (holds []*record.Hold, _ error) {
	tableCount, err := r.readInt(`SELECT count(*) FROM sqlite_schema WHERE name = 'callkernel_holds'`)
	if tableCount == 0 {
		return nil, err
	}
	err = scanBodies(r, codeHold, func(hold *record.Hold) error {
		holds = append(holds, hold)
		return nil
	}, `SELECT body FROM callkernel_holds ORDER BY id`)
	return holds, err
}
