package store

import (
	_ "embed" // for removal.sql

	"github.com/gulmarfreight/callkernel/internal/record"
)

//go:embed removal.sql
var removalSchema string

// addRemovalIndexes creates the tables of removal.sql if they are missing, and indexes the calls that are not closed.
// The runs of earlier formats do not store their shard.
func (s *Store) addRemovalIndexes() {
	if s.queryInt(`SELECT count(*) FROM sqlite_schema WHERE name = 'callkernel_callees'`) > 0 {
		return
	}
	s.exec(removalSchema)
	peerNames := map[record.ChannelID]string{}
	s.check(scanBodies(s.reader, codeChannel, func(channel *record.ChannelRecord) error {
		peerNames[channel.ID] = channel.Peer
		return nil
	}, `SELECT body FROM callkernel_channels`))
	s.check(scanBodies(s.reader, codeCall, func(call *record.CallRecord) error {
		if entry := call.GetCalleeEntry(func(id record.ChannelID) string { return peerNames[id] }); entry.Call != 0 {
			s.AddEntry(record.CalleeIndex, entry)
		}
		return nil
	}, `SELECT body FROM callkernel_records WHERE kind = ? AND closed_at IS NULL`, kindCall))
}
