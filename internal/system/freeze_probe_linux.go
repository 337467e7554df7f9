package system

import (
	"golang.org/x/sys/unix"

	"github.com/gulmarfreight/callkernel/internal/rawio"
)

// WaitUntilFirstPageIsWritable is WaitUntilWritable for frequent stores to the first page of descriptor. It skips the probe, which
// wakes the runtime's monitor thread, while that page is dirty: a freeze protects a page only by cleaning it.
func (p *FreezeProbe) WaitUntilFirstPageIsWritable(descriptor int) {
	if !p.hasFileSystemType {
		p.hasFileSystemType, p.isOnTmpfs = true, isOnTmpfs(descriptor)
	}
	if !p.isOnTmpfs && !rawio.IsDirty(descriptor, 0, 1) {
		p.WaitUntilWritable(descriptor)
	}
}

// isOnTmpfs reports whether descriptor is on tmpfs, which cannot freeze and has no dirty pages.
func isOnTmpfs(descriptor int) bool {
	var volume unix.Statfs_t
	return unix.Fstatfs(descriptor, &volume) == nil && volume.Type == unix.TMPFS_MAGIC
}
