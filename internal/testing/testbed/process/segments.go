package process

// SegmentCounter counts the TCP segments that the calling process sends, bare acks included. It reads the sockets of
// the process, so other traffic of the host does not count. It needs Linux, and misses what a socket sends between
// the last Update and its close.
type SegmentCounter struct {
	total        int64
	socketCounts map[uint64]uint32
}

// Update returns the total since the start of the process.
func (c *SegmentCounter) Update() int64 {
	socketCounts := listSentSegments()
	for inode, count := range socketCounts {
		c.total += int64(count - c.socketCounts[inode]) // The kernel's counter wraps at 32 bits.
	}
	c.socketCounts = socketCounts
	return c.total
}
