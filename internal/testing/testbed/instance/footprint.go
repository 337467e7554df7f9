package instance

import (
	"context"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const kernelBytesQuery = `SELECT sum((SELECT pgsize FROM dbstat WHERE dbstat.name = sqlite_schema.name AND aggregate = TRUE))
	FROM sqlite_schema WHERE tbl_name GLOB 'callkernel_*'`

// Footprint is the space that a kernel uses.
type Footprint struct {
	// StorageBytes covers the kernel's tables and indexes, free pages and the WAL.
	StorageBytes int64
	// MemoryBytes is the process's anonymous resident memory, or 0 where there is no /proc.
	MemoryBytes int64
}

// addFootprint returns total, which may be nil, with this kernel's storage added. A kernel that does not answer
// adds nothing.
func (a *activation) addFootprint(ctx context.Context, total *Footprint) *Footprint {
	stats, statsErr := a.kernel.GetStats(ctx)
	var tableBytes int64
	if err := a.kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		return tx.QueryRowContext(ctx, kernelBytesQuery).Scan(&tableBytes)
	}); err != nil || statsErr != nil {
		return total
	}
	if total == nil {
		total = &Footprint{MemoryBytes: process.GetOwnAnonymousBytes()}
	}
	total.StorageBytes += tableBytes + stats.Storage.FreeBytes + stats.Storage.WALBytes
	return total
}
