package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	// latencyPerCall is the latency that weighs as much as one open call. Callees that answer faster
	// count as equal, and take turns.
	latencyPerCall = 5 * time.Millisecond
	// latencyHalfLife ages an estimate, so that a callee that was slow is tried again.
	latencyHalfLife = 4 * time.Second
)

// latencyEstimator is a moving average of the time from a call message to its first status. It reacts
// faster than roundTripEstimator, because a slow callee gets few calls from which to learn.
type latencyEstimator struct {
	mean, sampledAt time.Duration
}

func (e *latencyEstimator) addSample(now, sample time.Duration) {
	e.mean, e.sampledAt = (e.getMean(now)+sample)/2, now
}

func (e *latencyEstimator) getMean(now time.Duration) time.Duration {
	return e.mean >> ((now - e.sampledAt) / latencyHalfLife)
}

// sampleLatency takes the first status of c. For a long handler, up to Limits.StartReportDelay of the wait is
// no sign of load: the callee holds back some reports and not others.
func (m *Machine) sampleLatency(c *call, status *wire.Status) {
	target, sample := c.task.method, m.now.Monotonic-c.delivery.sentAt
	target.reportsStarts = target.reportsStarts || status.State == base.StateRunning && status.Error == nil
	if target.reportsStarts {
		sample = max(sample-m.limits.StartReportDelay, 0)
	}
	if w := c.credit.window; w != nil {
		w.latency.addSample(m.now.Monotonic, sample)
	}
}

// getLoad ranks the callees of a call without a key. Open calls alone would not do: most callers have
// none at a callee, however many other callers saturate it.
func (w *window) getLoad(now time.Duration) int {
	callCount := w.session.channel.calls.Len() + w.used[wire.LaneFresh].Calls + w.used[wire.LaneBacklog].Calls
	return callCount + int(w.latency.getMean(now)/latencyPerCall)
}
