package system

import (
	"syscall"
	"time"
)

// freezeProbeLifetime is shorter than the grace period of RCU that lies between the two stages of a freeze.
const freezeProbeLifetime = 2 * time.Millisecond

// FreezeProbe precedes a store to a shared file mapping. On a frozen file system that store would wait in a page fault, where the runtime
// cannot stop its thread, so the next garbage collection would stop the whole process. A freeze blocks writes before it protects mapped
// pages, so a write of zero bytes waits in a system call instead (journal/bugs/frozen-disk-stops-whole-process.md).
//
// The zero value is ready. It is not safe for concurrent use.
type FreezeProbe struct {
	passedAt time.Time
	// isOnTmpfs is valid if hasFileSystemType.
	hasFileSystemType, isOnTmpfs bool
}

// WaitUntilWritable returns once the file system of descriptor has recently accepted writes.
func (p *FreezeProbe) WaitUntilWritable(descriptor int) {
	// The second attempt covers a preemption at the end of the first.
	for attempt := 0; attempt < 2 && time.Since(p.passedAt) > freezeProbeLifetime; attempt++ {
		p.passedAt = time.Now()
		_, _ = syscall.Pwrite(descriptor, nil, 0) // The store reports its own error.
	}
}
