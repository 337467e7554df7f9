package restore

import (
	"context"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const lagSampleInterval = 200 * time.Millisecond

// lagMonitor measures the lag in the archive itself, so that it covers the commits that a killed leader leaves to its successor. The lag is the
// time since the end of an instance's restorable period. Every instance commits many times a second, so that is the age of its oldest missing commit.
type lagMonitor struct {
	mutex sync.Mutex
	// countedFrom is when the ledger began or resumed its commits, or zero while it is lost.
	countedFrom time.Time
	maxLag      time.Duration
}

func (m *lagMonitor) countFrom(start time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.countedFrom = start
}

func (m *lagMonitor) recordSample(sampledAt, completeUntil time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.countedFrom.IsZero() {
		m.maxLag = max(m.maxLag, min(sampledAt.Sub(completeUntil), sampledAt.Sub(m.countedFrom)))
	}
}

func (r *run) openArchive(ctx context.Context) (*archive.Reader, error) {
	store, err := archive.NewDirectoryStore(r.getPath("archive"))
	if err != nil {
		return nil, err
	}
	return archive.OpenReader(ctx, archive.ReaderOptions{Store: store, Service: ledgerService})
}

// monitorLag samples until the end of the load. An instance that cannot be restored at all counts as complete until the zero time.
func (r *run) monitorLag(ctx context.Context, instances adminapi.Fleet) error {
	r.lagMonitor.countFrom(r.startTime)
	for ; ctx.Err() == nil && time.Since(r.startTime) < r.Duration; process.Sleep(ctx, lagSampleInterval) {
		sampledAt := time.Now()
		reader, openErr := r.openArchive(ctx)
		for _, target := range instances {
			var completeUntil time.Time
			if openErr == nil {
				if plan, err := reader.PlanRestore(ctx, archive.Target{Instance: target.Name}); err == nil {
					completeUntil = plan.CompleteUntil
				}
			}
			r.lagMonitor.recordSample(sampledAt, completeUntil)
		}
	}
	return ctx.Err()
}
