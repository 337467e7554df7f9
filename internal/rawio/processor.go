package rawio

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// minHoldProcessorCount leaves two processors besides the held one and that of a writer in its sync.
	minHoldProcessorCount = 4
	// holdInterval is the longest time for which a held processor is denied to runnable goroutines.
	holdInterval = 4 * time.Millisecond
	// saturatedSkipCount is the number of requests between two checks in a process that needs all of its processors.
	saturatedSkipCount = 64
)

// processorHolder runs one goroutine for as long as requests arrive in each of its intervals. That can
// outlast a test's synctest bubble, so it uses no timer or channel.
type processorHolder struct {
	isRequested, isRunning atomic.Bool
	// remainingSkipCount is positive while requests are ignored.
	remainingSkipCount atomic.Int64
}

// holder serves every database of the process.
var holder processorHolder

// HoldProcessor keeps one spare processor of the Go scheduler from becoming idle for the next few
// milliseconds, with a sleeping thread that uses no CPU. It belongs before frequent blocking calls.
//
// The runtime's monitor thread suspends itself whenever all processors are idle. The next ordinary
// system call must wake it, and resets its polling interval to 20 µs. With a held processor it backs
// off to 10 ms instead, as in any busy process (journal/small-commits.md).
func HoldProcessor() {
	if holder.remainingSkipCount.Add(-1) >= 0 {
		return
	}
	holder.isRequested.Store(true)
	if !holder.isRunning.Load() && runtime.GOMAXPROCS(0) >= minHoldProcessorCount && !holder.isRunning.Swap(true) {
		go holder.serveRequests()
	}
}

// serveRequests can miss a request that races with its end, which costs one wake-up of the monitor.
func (h *processorHolder) serveRequests() {
	defer h.isRunning.Store(false)
	for h.isRequested.Swap(false) {
		if isSchedulerSaturated() {
			h.remainingSkipCount.Store(saturatedSkipCount)
			return
		}
		sleepOnProcessor(holdInterval)
	}
}

// isSchedulerSaturated reports whether goroutines are queued while at most one processor, which may
// be in a system call, runs none.
func isSchedulerSaturated() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}}
	metrics.Read(samples)
	runnableCount, runningCount := samples[0].Value.Uint64(), int(samples[1].Value.Uint64())
	return runnableCount > 0 && runningCount >= runtime.GOMAXPROCS(0)-1
}
