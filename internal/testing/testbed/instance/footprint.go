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

func (i *instance) measureFootprint(ctx context.Context) (*Footprint, error) {
	stats, err := i.kernel.GetStats(ctx)
	if err != nil {
		return nil, err
	}
	var tableBytes int64
	err = i.kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		return tx.QueryRowContext(ctx, kernelBytesQuery).Scan(&tableBytes)
	})
	return &Footprint{
		StorageBytes: tableBytes + stats.Storage.FreeBytes + stats.Storage.WALBytes,
		MemoryBytes:  process.GetOwnAnonymousBytes(),
	}, err
}
