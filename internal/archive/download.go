package archive

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// maxClockDifference is the age of a mark from which CheckHasNoWriter does not wait for a further one.
const maxClockDifference = time.Minute

// Download is the result of Reader.Download.
type Download struct {
	// CompleteUntil and Warning are those of the Plan.
	CompleteUntil time.Time
	Warning       string
	// LaterGeneration is that at the end of the archive if a recovery or a successor has followed the state, and otherwise 0.
	LaterGeneration uint16
}

// ShareMemory makes the restores of r and other together keep the memory bound of one Reader. It must precede them.
func (r *Reader) ShareMemory(other *Reader) {
	r.partSlots, r.firstSegmentsSlot = other.partSlots, other.firstSegmentsSlot
}

// CheckHasNoWriter fails if a node still archives instance, with the given Limits.Interval. It returns a refreshed Reader.
func (r *Reader) CheckHasNoWriter(ctx context.Context, instance string, interval time.Duration) (*Reader, error) {
	scheduler, markedAt := r.client.scheduler, r.GetLatestMarkTime(instance)
	period := (markIntervalCount + 2) * interval
	if scheduler.Now().Wall.Time().Sub(markedAt) > maxClockDifference+period {
		return r, nil
	}
	if err := sleep(ctx, scheduler, period); err != nil {
		return nil, err
	}
	refreshed, err := r.Refresh(ctx)
	if err == nil && refreshed.GetLatestMarkTime(instance).After(markedAt) {
		err = base.Errorf(base.CodeInvalidArgument, "instance %s is not lost: a node outside this deployment still runs it and writes its archive. "+
			"Stop that node, or for a restore drill set ArchiveConfig.ReadOnly", instance)
	}
	return refreshed, err
}

// Download plans target and restores it to path, for a node that continues the instance. It keeps the two counters of its progress.
func (r *Reader) Download(ctx context.Context, target Target, path string, byteCount, totalBytes *atomic.Int64) (Download, error) {
	plan, err := r.PlanRestore(ctx, target)
	if err != nil {
		return Download{}, err
	}
	totalBytes.Store(plan.Bytes)
	_, err = r.restoreAndMark(ctx, plan, path, func(added int64) { byteCount.Add(added) }, func(writer database.Querier) error {
		return store.MarkAsDownload(writer, record.ArchiveOrigin{At: target.At, CompleteUntil: plan.CompleteUntil})
	})
	result := Download{CompleteUntil: plan.CompleteUntil.UTC(), Warning: plan.Warning}
	if err != nil || target.At.IsZero() {
		return result, err
	}
	end, err := r.PlanRestore(ctx, Target{Instance: target.Instance, AllowsEarlier: true})
	if err == nil && end.generation > plan.generation {
		result.LaterGeneration = end.generation
	}
	if IsUnreadable(err) {
		return result, nil // The damage may be why an earlier state is restored.
	}
	return result, err
}
