package bench

import (
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/histogram"
)

// finalCommitTimer measures calls until their caller has committed the outcome, which can be after Wait has returned it.
type finalCommitTimer struct {
	mutex       sync.Mutex
	scheduledAt map[base.CallID]time.Time
	latency     histogram.Histogram
}

// startCall must precede the commit of the call id.
func (t *finalCommitTimer) startCall(id base.CallID, scheduledAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.scheduledAt == nil {
		t.scheduledAt = map[base.CallID]time.Time{}
	}
	t.scheduledAt[id] = scheduledAt
}

func (t *finalCommitTimer) finishCall(id base.CallID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if scheduledAt, isMeasured := t.scheduledAt[id]; isMeasured {
		t.latency.Record(time.Since(scheduledAt))
		delete(t.scheduledAt, id)
	}
}

// takeLatency returns the times of the calls that have finished since its previous call.
func (t *finalCommitTimer) takeLatency() (latency histogram.Histogram) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latency, t.latency = t.latency, histogram.Histogram{}
	return latency
}
