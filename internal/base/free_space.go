package base

import (
	"math"
	"syscall"
)

func (systemFileSystem) GetFreeBytes(directory string) int64 {
	var status syscall.Statfs_t
	if syscall.Statfs(directory, &status) != nil || status.Blocks == 0 {
		return math.MaxInt64
	}
	return int64(min(status.Bavail*uint64(status.Bsize), math.MaxInt64))
}
