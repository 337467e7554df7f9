package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	// negligibleLatency is the latency up to which callees count as equal, and take turns.
	negligibleLatency = 5 * time.Millisecond
	// An open call weighs as much as this latency. A long one can hold the callee's last concurrency slot.
	latencyPerShortCall = time.Millisecond
	latencyPerLongCall  = 5 * time.Millisecond
	// latencyPerRetryingCall diverts calls from a callee whose handler fails, which answers quickly and returns their credit.
	latencyPerRetryingCall = 5 * time.Millisecond
	// sameHostAdvantage favors a callee that costs no network packets. It is less than latencyPerLongCall,
	// so that a long call prefers an idle callee on any host.
	sameHostAdvantage = 4 * time.Millisecond
	// latencyHalfLife ages an estimate, so that a callee that was slow is tried again.
	latencyHalfLife = 4 * time.Second
	// latencySmoothingFactor is the inverse weight of a new sample.
	latencySmoothingFactor = 4
)

// latencyEstimator is a moving average of the time from a call message to its first status. It reacts
// faster than roundTripEstimator, because a slow callee gets few calls from which to learn.
type latencyEstimator struct {
	mean, sampledAt time.Duration
}

// addSample replaces an aged estimate, so that one call suffices to try a callee again.
func (e *latencyEstimator) addSample(now, sample time.Duration) {
	if now-e.sampledAt >= latencyHalfLife {
		e.mean = sample
	}
	e.mean, e.sampledAt = e.mean+(sample-e.mean)/latencySmoothingFactor, now
}

func (e *latencyEstimator) getMean(now time.Duration) time.Duration {
	return e.mean >> ((now - e.sampledAt) / latencyHalfLife)
}

// sampleLatency takes the first status of c. A short handler's latency is that of the callee's writer, which
// all methods share. For a long handler, up to Limits.StartReportDelay of the wait is no sign of load: the
// callee holds back some reports and not others.
func (m *Machine) sampleLatency(c *call, status *wire.Status) {
	target, now := c.task.method, m.now.Monotonic
	target.reportsStarts = target.reportsStarts || status.State == base.StateRunning && status.Error == nil
	target.prefersSameHostUntil = now + latencyHalfLife
	switch w, sample := c.credit.window, now-c.delivery.sentAt; {
	case w == nil: // The call holds no credit at this callee.
	case target.reportsStarts:
		w.latency.addSample(now, max(sample-m.limits.StartReportDelay, 0))
	default:
		w.session.latency.addSample(now, sample)
	}
}

// getLoad ranks the callees of a call without a key. Open calls alone would not do: most callers have
// none at a callee, however many other callers saturate it.
func (m *Machine) getLoad(w *window) time.Duration {
	s, now := w.session, m.now.Monotonic
	load := max(s.latency.getMean(now)+w.latency.getMean(now), negligibleLatency)
	// Infrequent callers have no current estimate, and would all choose the callee on their host, however long its queue is.
	if s.isOnSameHost && now < w.method.prefersSameHostUntil {
		load -= sameHostAdvantage
	}
	unstartedCount := w.used[wire.LaneFresh].Calls + w.used[wire.LaneBacklog].Calls
	if w.method.reportsStarts {
		return load + time.Duration(len(s.channel.calls)+unstartedCount)*latencyPerLongCall
	}
	return load + time.Duration(unstartedCount)*latencyPerShortCall + time.Duration(s.channel.retryingCallCount)*latencyPerRetryingCall
}

func (d *callDelivery) setRetrying(isRetrying bool) {
	switch {
	case isRetrying && !d.isRetrying:
		d.channel.retryingCallCount++
	case !isRetrying && d.isRetrying:
		d.channel.retryingCallCount--
	}
	d.isRetrying = isRetrying
}
