package process

// SegmentCounter counts the TCP segments that the calling process sends, bare acks included. It reads the sockets of
// the process, so other traffic of the host does not count. It needs Linux, and misses what a socket sends between
// the last Update and its close.
type SegmentCounter struct {
	total           int64
	socketCounts    map[uint64]uint32
	connectionCount int
}

// Update returns the total since the start of the process.
func (c *SegmentCounter) Update() int64 {
	socketCounts, connectionCount := readSockets()
	for inode, count := range socketCounts {
		c.total += int64(count - c.socketCounts[inode]) // The kernel's counter wraps at 32 bits.
	}
	c.socketCounts, c.connectionCount = socketCounts, connectionCount
	return c.total
}

// CountConnections returns the number of sockets that had an established connection at the latest Update.
func (c *SegmentCounter) CountConnections() int { return c.connectionCount }
