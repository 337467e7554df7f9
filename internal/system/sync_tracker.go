package system

import (
	"sync/atomic"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// SyncTracker tells a mapped file about its syncs through any descriptor, since each makes the mapping's pages read-only.
// The zero value is ready, and safe for concurrent use.
type SyncTracker struct{ startedCount, finishedCount atomic.Uint64 }

// SyncFile syncs file.
func (t *SyncTracker) SyncFile(file base.File) error {
	t.startedCount.Add(1)
	defer t.finishedCount.Add(1)
	return file.Sync()
}

// CountSyncs returns the number of finished syncs, and whether a further one is running.
func (t *SyncTracker) CountSyncs() (finishedCount uint64, isSyncing bool) {
	finishedCount = t.finishedCount.Load()
	return finishedCount, t.startedCount.Load() != finishedCount
}
