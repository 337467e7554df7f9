package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// With Limits.ErasureInterval, no entry stays in the log's files for longer than two such intervals: a rotation empties the file
// that it begins, and an idle node rotates too (journal/erasure.md). Only the entries that the archive lacks stay, until a purge follows them.

// erasingRotationCount is the number of rotations that empty both files.
const erasingRotationCount = 2

// isErasureDue does not wait for followers, which can still get the entries from memory.
func (n *Node) isErasureDue() bool {
	log := &n.log
	return n.limits.ErasureInterval > 0 && log.rotationsSinceEntry < erasingRotationCount && log.isCheckpointed && !log.current.beginsFile &&
		n.clock >= log.rotatedAt+n.limits.ErasureInterval && (slices.ContainsFunc(n.groups, (*group).hasPendingPurge) || !n.isRepetitionTooLarge())
}

// MarkPurge adds a purge marker to the next change of the Writer of instance. Every replica then erases the earlier entries from its
// files, even if the archive lacks them. It reports false, and has no effect, if the node has no archive or no Limits.ErasureInterval.
func (n *Node) MarkPurge(instance string) (needsChange bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	needsChange = n.options.IsArchived && n.limits.ErasureInterval > 0
	if g := n.groupsByInstance[instance]; g != nil && g.writer != nil {
		g.writer.marksPurge = needsChange
	}
	return needsChange
}

// trackPurgeMarker must see each committed entry in order.
func (g *group) trackPurgeMarker(entry *raftpb.Entry) {
	if g.node.limits.ErasureInterval == 0 || !isPurgeMarker(entry) {
		return
	}
	g.log.purgeIndex, g.log.purgeRotationCount = entry.GetIndex()-1, erasingRotationCount
	if g.writer != nil {
		g.writer.marksPurge = false
	}
}

func (g *group) hasPendingPurge() bool { return g.log.purgeRotationCount > 0 }

// countPurgeRotation follows the logBase of a rotation, which repeats the entries that the database lacks even if they are purged.
// After the last one, it trims the purged entries if they keep a part file.
func (g *group) countPurgeRotation() {
	if !g.hasPendingPurge() || g.writtenIndex < g.log.purgeIndex {
		return
	}
	if g.log.purgeRotationCount--; !g.hasPendingPurge() && g.countPartBytes(g.log.base.Index, g.log.purgeIndex) > 0 {
		g.trimLog(g.log.purgeIndex)
	}
}

// tickErasure causes the flush that rotates the log.
func (n *Node) tickErasure() {
	if n.isErasureDue() && n.log.next.isEmpty() {
		n.runAfterSync(func() {})
	}
}

func (f *logFile) erase() error {
	if err := f.Truncate(0); err != nil {
		return err
	}
	f.size = 0
	return f.Sync()
}
