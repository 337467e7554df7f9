package system

import (
	"math"
	"os"
	"syscall"
)

// metadataReserveBlocks is the most that ext4 counts as free but withholds even from root (reserved_clusters).
const metadataReserveBlocks = 4096

func (s systemFileSystem) GetFreeBytes(directory string) int64 {
	var status syscall.Statfs_t
	if s.space.ReadStatus(directory, &status) != nil || status.Blocks == 0 {
		return math.MaxInt64
	}
	return countFreeBytes(&status, os.Geteuid() == 0 && isRootMapped())
}

func countFreeBytes(status *syscall.Statfs_t, isRoot bool) int64 {
	blockCount := status.Bavail
	if isRoot && status.Bfree > metadataReserveBlocks {
		blockCount = max(blockCount, status.Bfree-metadataReserveBlocks)
	}
	return int64(min(blockCount*getBlockBytes(status), math.MaxInt64))
}
