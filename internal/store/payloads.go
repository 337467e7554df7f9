package store

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

const (
	// payloadChunkBytes bounds a row of callkernel_payloads. SQLite copies a row twice on its way to
	// the pages, and copies of this size stay in the CPU's cache and need no fresh memory mapping.
	payloadChunkBytes = 250 << 10
	// idsPerPayload exceeds the chunk count of base.PayloadBytesCeiling. The sweep's statements
	// contain twice this number, the ids per record.
	idsPerPayload = 512
)

func computeFirstChunkID(id base.RecordID, slot record.PayloadSlot) int64 {
	return (2*int64(id) + int64(slot)) * idsPerPayload
}

// ReadPayload returns an external payload.
func (r Reader) ReadPayload(id base.RecordID, slot record.PayloadSlot) (data []byte, err error) {
	const chunks = `FROM callkernel_payloads WHERE id >= ?1 AND id < ?2`
	firstID := computeFirstChunkID(id, slot)
	err = r.querier.Query(`SELECT data, (SELECT sum(length(data)) `+chunks+`) `+chunks+` ORDER BY id`, func(row database.Row) error {
		if data == nil {
			data = make([]byte, 0, row.Int(1))
		}
		data = append(data, row.BorrowBytes(0)...)
		return nil
	}, firstID, firstID+idsPerPayload)
	if err == nil && data == nil {
		err = base.Errorf(base.CodeCorrupt, "%w: payload %d of record %d is missing", ErrInconsistent, slot, id)
	}
	return data, err
}

// LoadPayload implements record.Storage.
func (s *Store) LoadPayload(id base.RecordID, slot record.PayloadSlot) ([]byte, bool) {
	data, err := s.reader.ReadPayload(id, slot)
	return data, s.check(err)
}

func (s *Store) savePayload(payload record.ExternalPayload) {
	chunkID := computeFirstChunkID(payload.Record, payload.Slot)
	for chunk := range slices.Chunk(payload.Data, payloadChunkBytes) {
		s.exec(`INSERT INTO callkernel_payloads VALUES (?, ?)`, chunkID, chunk)
		chunkID++
	}
}
