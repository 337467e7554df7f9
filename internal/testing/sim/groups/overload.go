package groups

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// RunWithOverload is Run with messages and syncs that take up to seconds during the faults. No disk is lost, so no
// instance may need an operator.
func RunWithOverload(w *world.World, counters map[string]uint64) error {
	r := newRun(w, counters)
	r.isOverloaded, w.EventLimit = true, 3_000_000
	return r.simulate()
}

// injectFaultsUnderOverload lets the groups form first.
func (r *run) injectFaultsUnderOverload(duration time.Duration) {
	r.Sleep(8 * time.Second)
	r.counters["fault_overload"]++
	latencies := []*world.Latency{&r.network.Latency}
	for _, h := range r.hosts {
		latencies = append(latencies, &h.disk.SyncLatency)
	}
	var previous []world.Latency
	for _, latency := range latencies {
		previous = append(previous, *latency)
		*latency = world.Latency{
			Typical: r.drawDuration(5*time.Millisecond, 500*time.Millisecond), Tail: r.drawDuration(100*time.Millisecond, 6*time.Second),
		}
	}
	r.startLosslessFaults()
	r.Sleep(6 * duration)
	for index, latency := range latencies {
		*latency = previous[index]
	}
	r.heal()
}
