package replication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// With Options.IsArchived, every replica keeps the entries that the archive lacks, up to Limits.RetainedBytes: in memory, in the log's
// files, and through a snapshot (journal/unarchived-entries.md).

const (
	// archiveProgressTimeout is the time without progress of the archive after which part files count towards Limits.RetainedBytes.
	archiveProgressTimeout = time.Minute
	// repetitionRatio is the least ratio of the size of a file to the unarchived entries that a rotation repeats.
	repetitionRatio = 4
	// unarchivedTrimDivisor selects the fraction of a log that one step of trimLargestLog discards once no entry is released.
	unarchivedTrimDivisor = 16
)

// releaseEntries records that the archive needs no entry up to and including index.
func (g *group) releaseEntries(index uint64) {
	if index > g.log.releasedIndex {
		g.log.releasedIndex, g.log.releasedAt = index, g.node.clock
	}
}

// getReleasedIndex returns the latest entry, from the log's base up to limit, that the archive does not need.
func (g *group) getReleasedIndex(limit uint64) uint64 {
	if !g.node.options.IsArchived {
		return limit
	}
	return min(max(g.log.releasedIndex, g.log.base.Index), limit)
}

// getUnarchivedBase returns the entry, up to limit, after which entries may be copied for the archive. Those before a purge may not.
func (g *group) getUnarchivedBase(limit uint64) uint64 {
	return min(max(g.getReleasedIndex(limit), g.log.purgeIndex), limit)
}

// countPartBytes returns the size of the stored parts among the entries that follow after, up to and including last.
func (g *group) countPartBytes(after, last uint64) (byteCount int) {
	for _, file := range g.node.partFiles {
		for index := max(file.firstIndex, after+1); file.group == g && index <= min(file.lastIndex, last); index++ {
			if reference, isValid := parseReference(g.log.getEntry(index)); isValid && reference.fileID == file.id {
				byteCount += int(reference.length)
			}
		}
	}
	return byteCount
}

// countRetainedBytes returns the group's share of Limits.RetainedBytes. It omits the part files that an advancing archive has yet to
// read, unless they exceed the free disk space.
func (g *group) countRetainedBytes() int {
	limit := g.getTrimLimit()
	byteCount := g.log.countBytes(g.log.base.Index, limit)
	if g.node.clock-g.log.releasedAt < archiveProgressTimeout {
		if partBytes := g.countPartBytes(g.getReleasedIndex(limit), limit); int64(partBytes) <= g.node.freeBytes {
			return byteCount - partBytes
		}
	}
	return byteCount
}

// trimLargestLog discards some entries, and unarchived ones only if no group has others. It requires a group that can be trimmed.
func (n *Node) trimLargestLog() {
	findLargest := func(countBytes func(*group) int) *group {
		return slices.MaxFunc(n.groups, func(a, b *group) int { return cmp.Compare(countBytes(a), countBytes(b)) })
	}
	g := findLargest(func(g *group) int { return g.log.countBytes(g.log.base.Index, g.getReleasedIndex(g.getTrimLimit())) })
	if released := g.getReleasedIndex(g.getTrimLimit()); released > g.log.base.Index {
		g.log.trim((g.log.base.Index + released + 1) / 2)
		return
	}
	g = findLargest((*group).countRetainedBytes)
	g.log.trim(g.log.base.Index + max(1, (g.getTrimLimit()-g.log.base.Index)/unarchivedTrimDivisor))
}

// getRepeatedBase returns the entry after which logBase repeats the log. That precedes writtenIndex only if the archive needs entries
// from before the previous logBase, since the next rotation overwrites their file.
func (g *group) getRepeatedBase() uint64 {
	index := g.getUnarchivedBase(g.writtenIndex)
	if index < g.log.base.Index || index >= g.checkpointIndex || int64(g.countRepeatedBytes(index)) > g.node.freeBytes/2 {
		return g.writtenIndex
	}
	return index
}

// countRepeatedBytes returns about what the entries that follow after, up to writtenIndex, take in a file of the log.
func (g *group) countRepeatedBytes(after uint64) int {
	if after >= g.writtenIndex {
		return 0
	}
	return g.log.countBytes(after, g.writtenIndex) - g.countPartBytes(after, g.writtenIndex)
}

// isRepetitionTooLarge reports whether a rotation should wait for the archive, because commits would wait for the entries that it
// repeats. The file thus grows up to repetitionRatio times Limits.RetainedBytes, while the disk has as much free space.
func (n *Node) isRepetitionTooLarge() bool {
	if !n.options.IsArchived {
		return false
	}
	repeatedBytes, size := 0, n.log.fileBytes
	for _, g := range n.groups {
		repeatedBytes += g.countRepeatedBytes(g.getRepeatedBase())
	}
	return int64(repeatedBytes) > max(size, int64(n.limits.RotationBytes)*urgentRotationFactor)/repetitionRatio && size < n.freeBytes
}

// recordFileBytes follows each batch. While a rotation waits for the archive, it has the databases synced as often as rotations would,
// since only synced entries can be trimmed.
func (n *Node) recordFileBytes(size int64) {
	urgentBytes := int64(n.limits.RotationBytes) * urgentRotationFactor
	isSyncDue := size/urgentBytes > n.log.fileBytes/urgentBytes && n.log.isCheckpointed
	if n.log.fileBytes = size; isSyncDue && n.isRepetitionTooLarge() {
		for _, g := range n.groups {
			g.checkpointIndex = max(g.checkpointIndex, g.writtenIndex)
		}
	}
}

// getSnapshotBase returns the entry after which a snapshot of the database at fileIndex has the entries. No change spans it.
func (g *group) getSnapshotBase(fileIndex uint64) uint64 {
	if fileIndex > g.log.getLastIndex() {
		return fileIndex
	}
	after := min(max(g.getUnarchivedBase(fileIndex), g.log.unreadableIndex), fileIndex)
	if g.log.countBytes(after, fileIndex) > g.node.limits.RetainedBytes {
		return fileIndex
	}
	for index := after + 1; index <= fileIndex && !hasFlag(g.log.getEntry(index), isFirstPart); index++ {
		if isPart(g.log.getEntry(index)) {
			after = index
		}
	}
	return after
}

// retainSnapshotEntries adds the unarchived entries of piece to i.log.
func (g *group) retainSnapshotEntries(i *installation, piece *snapshotPiece) {
	if !g.node.options.IsArchived || len(piece.Entries) == 0 || piece.Number == 0 || piece.Entries[0].GetIndex() != i.log.getLastIndex()+1 {
		if i.log.getLast() != piece.Base {
			i.log = memoryLog{base: piece.Base}
		}
		return
	}
	entries := make([]*raftpb.Entry, len(piece.Entries))
	for offset, entry := range piece.Entries {
		data := slices.Clone(entry.GetData()) // The entry would keep the pages of its frame in memory.
		if isLargePart(entry) {
			data[0] &^= isComplete
		}
		entries[offset] = newEntry(getPosition(entry), isConfiguration(entry), data)
	}
	i.log.appendEntries(entries)
	i.log.trim(min(g.log.releasedIndex, i.log.getLastIndex()))
	for i.log.countBytes(i.log.base.Index, i.log.getLastIndex()) > g.node.limits.RetainedBytes {
		i.log.trim(i.log.base.Index + 1)
	}
}

// adoptSnapshotEntries replaces a log that lacks the end of received, which has the committed entries before an installed snapshot.
func (g *group) adoptSnapshotEntries(received *memoryLog) {
	entries := received.copyEntries(received.base.Index, received.getLastIndex(), math.MaxInt)
	if len(entries) == 0 || !g.node.hasSpaceForParts(entries) {
		received.trim(received.getLastIndex())
		entries = nil
	}
	g.log, g.commitIndex, g.changeIndex = memoryLog{base: received.base}, received.base.Index, received.base.Index
	if len(entries) > 0 {
		g.log.appendEntries(g.storeParts(entries))
	}
}
