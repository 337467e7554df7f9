package workload

import (
	"context"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
)

// CommittedArrivals tells which arrivals of a stream an application must not start again, because its predecessors
// have committed them. It lets a stream continue on a node that has nothing but the database. The zero value
// includes no arrival.
type CommittedArrivals struct {
	// RowCount is the number of rows of all kinds that the predecessors committed.
	RowCount int64
	// Arrivals commit nearly in order. Those before horizon count as committed, and later ones if they are in recent.
	horizon base.WallTime
	recent  map[base.WallTime]bool
}

// Includes reports whether the arrival at scheduledAt is committed.
func (c *CommittedArrivals) Includes(scheduledAt time.Time) bool {
	wall := base.NewWallTime(scheduledAt)
	return wall < c.horizon || c.recent[wall]
}

// ReadCommittedArrivals reads the latest rows that existed before [New], for the plans with Stream stream.
func (a *App) ReadCommittedArrivals(ctx context.Context, stream uint64) (CommittedArrivals, error) {
	if a.inheritedRowCount == 0 {
		return CommittedArrivals{}, nil
	}
	var rows arrivalRows
	skippedCount := max(0, a.inheritedRowCount-resumedRowCount)
	if err := a.kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		return readRowsAfter(ctx, tx, skippedCount, 0, &rows)
	}); err != nil {
		return CommittedArrivals{}, err
	}
	committed := findCommittedArrivals(checker.History(rows), stream, skippedCount > 0)
	committed.RowCount = a.inheritedRowCount
	return committed, nil
}

// arrivalRows is a checker.Recorder that keeps only the rows that findCommittedArrivals reads, since a takeover's load waits for them.
type arrivalRows checker.History

func (r *arrivalRows) Record(row checker.Event) {
	if len(*r) == 0 || row.Kind == checker.KindCallRow {
		*r = append(*r, checker.Event{Kind: row.Kind, Time: row.Time, Number: row.Number, ScheduledAt: row.ScheduledAt})
	}
}

func findCommittedArrivals(rows checker.History, stream uint64, hasEarlierRows bool) CommittedArrivals {
	committed := CommittedArrivals{recent: make(map[base.WallTime]bool)}
	var times []base.WallTime
	for _, row := range rows {
		if row.Kind == checker.KindCallRow && row.Number == stream {
			times, committed.recent[row.ScheduledAt] = append(times, row.ScheduledAt), true
		}
	}
	switch {
	case !hasEarlierRows:
	case len(times) == 0:
		committed.horizon = rows[0].Time
	default:
		// The first half of the rows covers the arrivals that overtook those of the second.
		committed.horizon = slices.Min(times[len(times)/2:])
	}
	return committed
}
