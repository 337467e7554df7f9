package replication

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverheadBytes estimates the memory of an entry beside its data.
const entryOverheadBytes = 160

// memoryLog holds the entries of one group that follow base. The log's files are read only by Open.
type memoryLog struct {
	base    position
	entries []*raftpb.Entry
	// endOffsets has the cumulative size of the entries, which starts at baseOffset.
	endOffsets []int
	baseOffset int
}

func (l *memoryLog) getLast() position {
	if len(l.entries) == 0 {
		return l.base
	}
	return getPosition(l.entries[len(l.entries)-1])
}

func (l *memoryLog) getLastIndex() uint64 { return l.base.Index + uint64(len(l.entries)) }

func (l *memoryLog) getEntry(index uint64) *raftpb.Entry { return l.entries[index-l.base.Index-1] }

func (l *memoryLog) findTerm(index uint64) (term uint64, isFound bool) {
	switch {
	case index < l.base.Index || index > l.getLastIndex():
		return 0, false
	case index == l.base.Index:
		return l.base.Term, true
	}
	return l.getEntry(index).GetTerm(), true
}

// getPosition requires an index from base to the last entry.
func (l *memoryLog) getPosition(index uint64) position {
	term, _ := l.findTerm(index)
	return position{term, index}
}

func (l *memoryLog) contains(at position) bool {
	term, isFound := l.findTerm(at.Index)
	return isFound && term == at.Term
}

func (l *memoryLog) getOffset(index uint64) int {
	if index == l.base.Index {
		return l.baseOffset
	}
	return l.endOffsets[index-l.base.Index-1]
}

// countBytes returns the size of the entries that follow after, up to and including last.
func (l *memoryLog) countBytes(after, last uint64) int { return l.getOffset(last) - l.getOffset(after) }

// copyEntries returns the entries that follow after, up to and including last. It stops before maxBytes are
// exceeded, but not before the first entry.
func (l *memoryLog) copyEntries(after, last uint64, maxBytes int) []*raftpb.Entry {
	end := min(after+1, last)
	for end < last && l.countBytes(after, end+1) <= maxBytes {
		end++
	}
	return append([]*raftpb.Entry(nil), l.entries[after-l.base.Index:end-l.base.Index]...)
}

// appendEntries replaces the entries from the index of the first one on, which must not leave a gap.
func (l *memoryLog) appendEntries(entries []*raftpb.Entry) {
	keptCount := entries[0].GetIndex() - l.base.Index - 1
	clear(l.entries[keptCount:])
	l.entries, l.endOffsets = l.entries[:keptCount], l.endOffsets[:keptCount]
	offset := l.getOffset(l.getLastIndex())
	for _, entry := range entries {
		offset += len(entry.GetData()) + entryOverheadBytes
		l.entries, l.endOffsets = append(l.entries, entry), append(l.endOffsets, offset)
	}
}

// trim discards the entries up to and including index.
func (l *memoryLog) trim(index uint64) {
	if index <= l.base.Index {
		return
	}
	count := index - l.base.Index
	l.base, l.baseOffset = l.getPosition(index), l.getOffset(index)
	clear(l.entries[:count])
	l.entries, l.endOffsets = l.entries[count:], l.endOffsets[count:]
}

// raftStorage presents a group to Raft.
type raftStorage struct {
	group *group
	log   *memoryLog
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	g := s.group
	return &raftpb.HardState{Term: new(g.Term), Vote: new(g.Vote), Commit: new(g.commitIndex)}, g.Configuration.getConfState(), nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= s.log.base.Index {
		return nil, raft.ErrCompacted
	}
	return s.log.copyEntries(low-1, high-1, int(min(maxBytes, math.MaxInt))), nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	term, isFound := s.log.findTerm(index)
	switch {
	case isFound:
		return term, nil
	case index < s.log.base.Index:
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (s raftStorage) LastIndex() (uint64, error)  { return s.log.getLastIndex(), nil }
func (s raftStorage) FirstIndex() (uint64, error) { return s.log.base.Index + 1, nil }

// Snapshot keeps Raft from sending snapshots, which are streamed outside it.
func (raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
