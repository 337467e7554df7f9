package replication

import (
	"math"
	"time"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverheadBytes estimates the memory of an entry beside its data.
const entryOverheadBytes = 160

// memoryLog holds the entries of one group that follow base, with references for the parts of large changes. The
// log's files are read only by Open.
type memoryLog struct {
	base    position
	entries []*raftpb.Entry
	// endOffsets has the cumulative size of the entries, stored parts included, which starts at baseOffset.
	endOffsets []int
	baseOffset int
	// incompleteStart is the first committed part of a large change whose last part is not committed, or zero.
	incompleteStart position
	// commitTimes has an element for each change from base on that was committed with Options.IsArchived.
	commitTimes []commitTime
	// timeEntry is the latest committed entry with isTime, until a change has taken its time, or nil.
	timeEntry *raftpb.Entry
	// releasedIndex is an entry up to which the archive needs none. releasedAt, on Node.clock, is when it last advanced or was current.
	releasedIndex uint64
	releasedAt    time.Duration
	// purgeIndex is the entry before the latest committed purge marker, and purgeRotationCount the number of rotations that its erasure
	// still needs. Both are 0 without Limits.ErasureInterval.
	purgeIndex         uint64
	purgeRotationCount int
	// unreadableIndex is the latest entry whose part a snapshot could not read, or 0.
	unreadableIndex uint64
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
		reference, _ := parseReference(entry)
		offset += len(entry.GetData()) + int(reference.length) + entryOverheadBytes
		l.entries, l.endOffsets = append(l.entries, entry), append(l.endOffsets, offset)
	}
}

// selectEntries is copyEntries for a changeAssembler, and requires last to complete a change. It returns either parts of
// one large change, up to maxLargeBytes, or no such parts.
func (l *memoryLog) selectEntries(after, last uint64, maxBytes, maxLargeBytes int) []*raftpb.Entry {
	end, hasLargePart, hasOtherPart, decompressedBytes := after, false, false, 0
	for ; end < last; end++ {
		entry := l.getEntry(end + 1)
		if isLargePart(entry) {
			hasLargePart, maxBytes = true, maxLargeBytes
		} else if isPart(entry) {
			hasOtherPart = true
		}
		if end > after && (hasLargePart && (hasOtherPart || completesChange(l.getEntry(end))) || l.countBytes(after, end+1) > maxBytes) {
			break
		}
		if decompressedBytes/maxCompressionRatio > maxLargeBytes && (hasLargePart || completesChange(l.getEntry(end))) {
			break
		}
		decompressedBytes += estimateDecompressedBytes(entry)
	}
	return l.copyEntries(after, end, math.MaxInt)
}

// trackCommittedEntry must see each committed entry in order. It empties the parts of a large change that can no longer be
// completed. That frees their files, and ensures that every large part up to a committed change belongs to a complete one.
// A follower may get the empty entries in place of the parts, since neither has an effect.
func (l *memoryLog) trackCommittedEntry(entry *raftpb.Entry) {
	if start := l.incompleteStart; start.Index != 0 && (entry.GetTerm() != start.Term || hasFlag(entry, isFirstPart)) {
		entries := l.copyEntries(max(start.Index-1, l.base.Index), l.getLastIndex(), math.MaxInt)
		for index, part := range entries {
			if part.GetIndex() < entry.GetIndex() && isLargePart(part) {
				entries[index] = newEntry(getPosition(part), false, nil)
			}
		}
		l.appendEntries(entries)
		l.incompleteStart = position{}
	}
	if completesChange(entry) {
		l.incompleteStart = position{}
	} else if isLargePart(entry) && l.incompleteStart.Index == 0 {
		l.incompleteStart = getPosition(entry)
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
	l.commitTimes = l.commitTimes[l.searchCommitTimes(index):]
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
	return insertPlaceholders(s.log.copyEntries(low-1, high-1, int(min(maxBytes, math.MaxInt)))), nil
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

// maxCompressionRatio bounds what a selection takes once it is decompressed, as a multiple of maxLargeBytes. A page of zeros
// compresses by a factor of 1,000.
const maxCompressionRatio = 16

// usualPartBytes is the default of Limits.ChunkBytes.
const usualPartBytes = 64 << 10

// estimateDecompressedBytes returns 0 unless entry is a compressed part. The data of a reference is not in memory.
func estimateDecompressedBytes(entry *raftpb.Entry) int {
	switch {
	case !hasFlag(entry, isCompressed):
		return 0
	case hasFlag(entry, isReference):
		return usualPartBytes
	}
	length, _ := s2.DecodedLen(entry.GetData()[1:]) // The decompression reports an error.
	return length
}
