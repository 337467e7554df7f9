package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// recordLog is a prototype of a layout with one row per commit. Its index is only in memory, and it
// has neither recovery nor compaction, so it bounds the gain of that layout from above.
type recordLog struct {
	data      []byte
	locations []logLocation
}

type logLocation struct{ commit, offset, length uint32 }

func (s *Store) appendToLog(id, kind, commit int64) {
	log := &s.log
	for int64(len(log.locations)) <= id {
		log.locations = append(log.locations, logLocation{})
	}
	log.locations[id] = logLocation{uint32(commit), uint32(len(log.data)), uint32(len(s.buffer))}
	if log.data = append(log.data, s.buffer...); kind == kindCommit {
		s.exec(`INSERT INTO callkernel_payloads VALUES (?, ?)`, 1024*id, log.data)
		s.exec(`INSERT INTO callkernel_records VALUES (?, ?, ?, ?)`, id, kind, id, []byte{0, 0})
		log.data = log.data[:0]
	}
}

func (s *Store) readFromLog(id base.RecordID) (protocol.CallRecord, error) {
	location := s.log.locations[id]
	call, _, err := readBody(s.reader, codeCall, `SELECT substr(data, ?, ?) FROM callkernel_payloads WHERE id = ?`,
		int64(location.offset)+1, int64(location.length), 1024*int64(location.commit))
	return call, err
}
