package replication

// With Limits.ErasureInterval, no entry stays in the log's files for longer than two such intervals: a rotation empties the file
// that it begins, and an idle node rotates too (journal/erasure.md).

// erasingRotationCount is the number of rotations that empty both files.
const erasingRotationCount = 2

// isErasureDue does not wait for followers, which can still get the entries from memory.
func (n *Node) isErasureDue() bool {
	log := &n.log
	return n.limits.ErasureInterval > 0 && log.rotationsSinceEntry < erasingRotationCount && log.isCheckpointed && !log.current.beginsFile &&
		n.clock >= log.rotatedAt+n.limits.ErasureInterval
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
