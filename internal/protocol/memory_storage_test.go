package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// memoryStorage is the part of Storage that plain calls and cancels use. It opens in about a
// microsecond, which the exhaustive search needs; the simulator covers the SQL.
type memoryStorage struct {
	record.Storage

	meta     record.Meta
	position base.Position
	epochs   map[base.Epoch]base.RecordID
	channels map[record.ChannelID]record.ChannelRecord
	calls    map[base.RecordID]record.CallRecord
	runs     map[base.RecordID]record.RunRecord
	// runStates outlives the release of a run, as the record that the checks compare with.
	runStates map[base.CallID]base.State
	entries   [record.IndexCount][]record.Entry
}

// SaveDiscardedIDs has nothing to store, since no record expires.
func (*memoryStorage) SaveDiscardedIDs(_, _ base.RecordID) {}

func newMemoryStorage(name string, incarnation base.Incarnation) *memoryStorage {
	return &memoryStorage{
		meta:      record.Meta{Instance: name, Incarnation: incarnation},
		epochs:    map[base.Epoch]base.RecordID{},
		channels:  map[record.ChannelID]record.ChannelRecord{},
		calls:     map[base.RecordID]record.CallRecord{},
		runs:      map[base.RecordID]record.RunRecord{},
		runStates: map[base.CallID]base.State{},
	}
}

func (s *memoryStorage) openEpoch() record.Snapshot {
	s.epochs[s.position.Epoch] = s.position.Commit
	s.position = base.Position{Epoch: s.position.Epoch + 1, Commit: s.position.Commit + 1}
	return record.Snapshot{FormatVersion: record.FormatVersion,
		Meta: s.meta, Position: s.position, Channels: listByKey(s.channels), Runs: listByKey(s.runs),
		Calls: slices.DeleteFunc(listByKey(s.calls), func(call record.CallRecord) bool { return !call.IsResident() }),
	}
}

func (s *memoryStorage) Save(changes *record.Changes) record.IDRange {
	s.position.Commit = changes.Commit
	if changes.Meta != nil {
		s.meta = *changes.Meta
	}
	for _, channel := range changes.Channels {
		s.channels[channel.ID] = *channel
	}
	for _, call := range changes.Calls {
		s.calls[call.ID.Counter] = *call
	}
	for _, run := range changes.Runs {
		s.runs[run.ID], s.runStates[run.CallID] = *run, run.State
	}
	for _, id := range changes.ReleasedRuns {
		delete(s.runs, id)
	}
	return record.IDRange{}
}

func (*memoryStorage) FinishSave([]base.RecordID, base.WallTime) {}

func (s *memoryStorage) FindCall(id base.CallID) (record.CallRecord, error) {
	if call := s.calls[id.Counter]; call.ID == id {
		return call, nil
	}
	return record.CallRecord{}, base.Errorf(base.CodeUnknownCall, "no call %s", id)
}

func (s *memoryStorage) LoadCall(id base.RecordID) (record.CallRecord, bool) {
	call, ok := s.calls[id]
	return call, ok
}

func (s *memoryStorage) ContainsPosition(position base.Position) (contains, ok bool) {
	return position.Commit <= s.epochs[position.Epoch], true
}

func (*memoryStorage) SetRetentionLag(time.Duration) {}

func (*memoryStorage) GetMaintenanceTime() base.WallTime { return 0 }

func compareEntries(a, b record.Entry) int {
	return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Call, b.Call))
}

// AddEntry and RemoveEntry copy, so that a saved value of s.entries is a rollback image.
func (s *memoryStorage) AddEntry(index record.Index, entry record.Entry) {
	s.entries[index] = append(slices.Clone(s.entries[index]), entry)
	slices.SortFunc(s.entries[index], compareEntries)
}

func (s *memoryStorage) RemoveEntry(index record.Index, entry record.Entry) {
	s.entries[index] = slices.DeleteFunc(slices.Clone(s.entries[index]), func(other record.Entry) bool { return other == entry })
}

func (s *memoryStorage) ListEntries(index record.Index, first record.Entry, lastKey int64, limit int) (entries []record.Entry) {
	for _, entry := range s.entries[index] {
		if compareEntries(entry, first) >= 0 && entry.Key <= lastKey && len(entries) < limit {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (*memoryStorage) HasKeysThrough(base.RecordID) bool { return false }

func (*memoryStorage) HasKeysExcept(func(base.CallID) bool) bool { return false }

func (*memoryStorage) LoadKey(string) (record.KeyRecord, bool) { return record.KeyRecord{}, false }

func (*memoryStorage) FindReleasedCompensation(base.CallID) base.CallID { return base.CallID{} }
