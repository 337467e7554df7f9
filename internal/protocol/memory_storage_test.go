package protocol

import (
	"cmp"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// memoryStorage is the part of Storage that plain calls and cancels use. It opens in about a
// microsecond, which the exhaustive search needs; the simulator covers the SQL.
type memoryStorage struct {
	Storage

	meta     Meta
	position base.Position
	epochs   map[base.Epoch]base.RecordID
	channels map[ChannelID]ChannelRecord
	calls    map[base.RecordID]CallRecord
	runs     map[base.RecordID]RunRecord
	// runStates outlives the release of a run, as the record that the checks compare with.
	runStates map[base.CallID]base.State
	entries   [IndexCount][]Entry
}

func newMemoryStorage(name string, incarnation base.Incarnation) *memoryStorage {
	return &memoryStorage{
		meta:      Meta{Instance: name, Incarnation: incarnation},
		epochs:    map[base.Epoch]base.RecordID{},
		channels:  map[ChannelID]ChannelRecord{},
		calls:     map[base.RecordID]CallRecord{},
		runs:      map[base.RecordID]RunRecord{},
		runStates: map[base.CallID]base.State{},
	}
}

func (s *memoryStorage) openEpoch() Snapshot {
	s.epochs[s.position.Epoch] = s.position.Commit
	s.position = base.Position{Epoch: s.position.Epoch + 1, Commit: s.position.Commit + 1}
	return Snapshot{
		Meta: s.meta, Position: s.position, Channels: listByKey(s.channels), Runs: listByKey(s.runs),
		Calls: slices.DeleteFunc(listByKey(s.calls), func(call CallRecord) bool { return !call.IsResident() }),
	}
}

func (s *memoryStorage) Save(changes *Changes) {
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
}

func (s *memoryStorage) FindCall(id base.CallID) (CallRecord, error) {
	if call := s.calls[id.Counter]; call.ID == id {
		return call, nil
	}
	return CallRecord{}, base.Errorf(base.CodeUnknownCall, "no call %s", id)
}

func (s *memoryStorage) LoadCall(id base.RecordID) (CallRecord, bool) {
	call, ok := s.calls[id]
	return call, ok
}

func (s *memoryStorage) ContainsPosition(position base.Position) (contains, ok bool) {
	return position.Commit <= s.epochs[position.Epoch], true
}

func (*memoryStorage) GetMaintenanceTime() base.WallTime { return 0 }

func compareEntries(a, b Entry) int {
	return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Call, b.Call))
}

// AddEntry and RemoveEntry copy, so that a saved value of s.entries is a rollback image.
func (s *memoryStorage) AddEntry(index Index, entry Entry) {
	s.entries[index] = append(slices.Clone(s.entries[index]), entry)
	slices.SortFunc(s.entries[index], compareEntries)
}

func (s *memoryStorage) RemoveEntry(index Index, entry Entry) {
	s.entries[index] = slices.DeleteFunc(slices.Clone(s.entries[index]), func(other Entry) bool { return other == entry })
}

func (s *memoryStorage) ListEntries(index Index, first Entry, lastKey int64, limit int) (entries []Entry) {
	for _, entry := range s.entries[index] {
		if compareEntries(entry, first) >= 0 && entry.Key <= lastKey && len(entries) < limit {
			entries = append(entries, entry)
		}
	}
	return entries
}
