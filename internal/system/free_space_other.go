//go:build !linux

package system

import "syscall"

func getBlockBytes(status *syscall.Statfs_t) uint64 { return uint64(status.Bsize) }

func isRootMapped() bool { return true }
