package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

// A batch that does not fit the disk blocks the log of every group, and with it the removal of part files. So an entry is
// refused before it enters a log that has no space for it.
const (
	// A follower stores a part only if followerReserveSlices slices stay free. A leader sends a slice only if leaderReserveSlices are.
	followerReserveSlices, leaderReserveSlices = 1, 4
	// logReserveBytes covers the other records and the padding of a batch.
	logReserveBytes = 16 << 10
)

func (n *Node) getFreeBytes() int64 {
	return n.options.Environment.FileSystem.GetFreeBytes(n.options.LogDirectory)
}

// isLogFull reports whether the latest write to the log has failed with base.CodeDiskFull.
func (n *Node) isLogFull() bool { return base.GetCode(n.log.err) == base.CodeDiskFull }

func (n *Node) measureFreeSpace() {
	n.freeBytes = n.getFreeBytes() - int64(n.log.current.partBytes+n.log.next.partBytes)
}

func (n *Node) hasSpaceForParts(entries []*raftpb.Entry) bool {
	partBytes := 0
	for _, entry := range entries {
		if isLargePart(entry) {
			partBytes += len(entry.GetData())
		}
	}
	return partBytes == 0 || n.freeBytes >= int64(partBytes+followerReserveSlices*n.limits.SliceBytes)
}

// checkSpace fails with base.CodeDiskFull unless the Writer can propose entryBytes of span. The Writer must then give its change up.
func (g *group) checkSpace(span Span, entryBytes int) error {
	n, l := g.node, g.leadership
	switch missingBytes := int64(len(n.log.next.data)+entryBytes+logReserveBytes) - n.log.spareBytes; {
	case n.isLogFull():
		return n.log.err
	case missingBytes > 0 && g.Configuration.isSoleVoter(n.options.Name) && n.getFreeBytes() < missingBytes: // No other node can take over.
		return base.Errorf(base.CodeDiskFull, "the replication log in %s has no space for a commit of %d bytes", n.options.LogDirectory, entryBytes)
	case span == pagefile.WholeChanges || l == nil:
		return nil
	}
	err := l.checkFollowerSpace(g.writer.Database.GetPendingGrowth() + int64(leaderReserveSlices*n.limits.SliceBytes))
	if err != nil {
		l.refusedAfter, l.refusedIndex = l.commitIndex, l.log.getLastIndex()
	}
	return err
}

// checkFollowerSpace fails if the responding voters are a majority only with those that lack neededBytes after the leader's log.
func (l *leadership) checkFollowerSpace(neededBytes int64) error {
	var fullNode string
	hasSpace := l.Configuration.hasQuorum(func(node string) bool {
		f := l.findFollower(node)
		if f == nil || !l.isResponding(f) {
			return f == nil
		}
		lastIndex := l.log.getLastIndex()
		unreportedBytes := l.log.countBytes(min(max(f.report.Last.Index, l.log.base.Index), lastIndex), lastIndex)
		if f.report.FreeBytes != 0 && f.report.FreeBytes < uint64(neededBytes)+uint64(unreportedBytes) {
			fullNode = node
			return false
		}
		return true
	})
	if hasSpace || !l.hasQuorum() {
		return nil
	}
	return base.Errorf(base.CodeDiskFull, "no majority of the replicas has the space to store and apply the commit: free space on node %s", fullNode)
}

// HasSpaceOnlyOnFollowers reports whether this node leads instance and has no space for a commit that is not large, while a majority
// of the voters has, and one of them can run the instance.
func (n *Node) HasSpaceOnlyOnFollowers(instance string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	g, neededBytes := n.groupsByInstance[instance], int64(2*leaderReserveSlices*n.limits.SliceBytes) // The log and the database each grow.
	if g == nil || g.leadership == nil || n.getFreeBytes() >= neededBytes {
		return false
	}
	l := g.leadership
	return l.hasFollowerThatCanRun() && l.Configuration.hasQuorum(func(node string) bool {
		f := l.findFollower(node)
		return f != nil && l.isResponding(f) && f.report.FreeBytes >= uint64(neededBytes)
	})
}

// emptyRefusedParts lets a follower without space continue past a change that can never be completed. See trackCommittedEntry.
func (l *leadership) emptyRefusedParts(entries []*raftpb.Entry) {
	for index, entry := range entries {
		if isLargePart(entry) && entry.GetTerm() == l.Term && l.refusedAfter < entry.GetIndex() && entry.GetIndex() <= l.refusedIndex {
			entries[index] = newEntry(getPosition(entry), false, nil)
		}
	}
}
