package process

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// readSockets returns the number of segments that each open TCP socket of this process has sent, by its inode, and the number of
// those sockets that are established.
func readSockets() (segmentCounts map[uint64]uint32, connectionCount int) {
	segmentCounts = make(map[uint64]uint32)
	entries, _ := os.ReadDir("/proc/self/fd") // Without /proc, no socket is counted.
	for _, entry := range entries {
		descriptor, err := strconv.Atoi(entry.Name())
		var status unix.Stat_t
		if err != nil || unix.Fstat(descriptor, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFSOCK {
			continue
		}
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			segmentCounts[status.Ino] = info.Segs_out
			if info.State == unix.BPF_TCP_ESTABLISHED {
				connectionCount++
			}
		}
	}
	return segmentCounts, connectionCount
}
