package replication

import (
	"slices"
	"time"
)

// These multiples of Limits.RotationBytes are sizes of the file. From the first on, a rotation does not wait for nextRotationAt, since
// the file's entries also stay in memory (journal/peak-memory.md). From the second on, only the archive delays it.
const earlyRotationFactor, urgentRotationFactor = 8, 16

// isRotationDue reports whether the next batch should begin the other file. A rotation syncs every database and overwrites
// the older file, so it waits for nextRotationAt, and for the followers that lack entries of that file.
func (n *Node) isRotationDue() bool {
	log := &n.log
	file, rotationBytes := &log.files[log.fileIndex], int64(n.limits.RotationBytes)
	size := file.offset
	// The first batch repeats the entries that a backup keeps from being applied, and so would that of the next file.
	if !log.isCheckpointed || log.current.beginsFile || size < max(rotationBytes, file.firstBatchBytes+file.firstBatchBytes/2) {
		return false
	}
	isDue := n.clock >= log.nextRotationAt || size >= rotationBytes*earlyRotationFactor
	isDue = size >= rotationBytes*urgentRotationFactor || isDue && !slices.ContainsFunc(n.groups, (*group).retainsOlderFile)
	return isDue && !n.isRepetitionTooLarge()
}

// retainsOlderFile reports whether a member may lack entries that only the older file has. After a restart without
// them, this node could give that member only a snapshot.
func (g *group) retainsOlderFile() bool { return g.HasData && g.log.base.Index < g.checkpointIndex }

// rotateLog makes the next batch, which must be empty, begin the other file.
func (n *Node) rotateLog() {
	log := &n.log
	log.fileIndex, log.sequence = 1-log.fileIndex, log.sequence+1
	// Nodes with equal load would otherwise rotate at the same time, and saturate a disk or cores that they share.
	log.nextRotationAt = n.clock + n.limits.RotationInterval + time.Duration(n.random.Int64N(int64(n.limits.RotationInterval)))
	log.isCheckpointed, log.next.beginsFile, log.next.erasesFile = false, true, n.limits.ErasureInterval > 0
	log.rotatedAt, log.rotationsSinceEntry = n.clock, log.rotationsSinceEntry+1
	n.logHeader()
	for _, g := range n.groups {
		if g.isLogged {
			g.refreshWrittenIndex()
			g.logState()
			g.logBase()
			g.countPurgeRotation()
			g.wakeDatabaseTask()
		}
	}
	n.finishCheckpoint()
}

// finishCheckpoint frees the older file once no database depends on it.
func (n *Node) finishCheckpoint() {
	if !n.log.isCheckpointed && !slices.ContainsFunc(n.groups, (*group).needsSync) {
		n.log.isCheckpointed = true
		n.appendRecord(&logRecord{Kind: recordCheckpoint})
	}
}
