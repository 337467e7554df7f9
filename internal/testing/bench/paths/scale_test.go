package paths

import (
	"context"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

// The benchmarks in this file report the memory of their process. Run each alone, with
// -benchtime 1x.

const (
	// settlingTime lets the acks and witness reports of the first calls pass.
	settlingTime    = 10 * time.Second
	observationTime = 30 * time.Second
)

func (i *instance) countDoneRuns(b *testing.B) (count uint64) {
	stats, err := i.GetStats(b.Context())
	require.NoError(b, err)
	for _, method := range stats.Methods {
		count += method.RunsFinished.Done
	}
	return count
}

// observeCallee returns the CPU time and the calls of a callee with peers over observationTime.
func observeCallee(b *testing.B, peerCount int, activity string) (cpu time.Duration, callCount uint64) {
	layout := deploy(b, peerCount)
	callee := startInstance(b, layout, calleeName)
	startRemoteCallers(b, layout, peerCount, activity)
	time.Sleep(settlingTime)
	startCount, startCPU := callee.countDoneRuns(b), process.GetOwnUsage().CPU
	time.Sleep(observationTime)
	b.ReportMetric(readResidentMiB(b), "rss-MiB")
	return process.GetOwnUsage().CPU - startCPU, callee.countDoneRuns(b) - startCount
}

func BenchmarkIdleWith100Peers(b *testing.B) {
	cpu, _ := observeCallee(b, 100, "idle")
	b.ReportMetric(100*cpu.Seconds()/observationTime.Seconds(), "core-%")
}

func BenchmarkBusyWith1000Peers(b *testing.B) {
	cpu, callCount := observeCallee(b, 1000, "busy")
	b.ReportMetric(float64(callCount)/observationTime.Seconds(), "calls/s")
	b.ReportMetric(float64(cpu.Microseconds())/float64(callCount), "cpu-µs/call")
}

// BenchmarkSleepingRunsAndTimers fills one instance with sleeping runs and timers and restarts it.
// All of them then fall due at once, while calls and cancels continue.
func BenchmarkSleepingRunsAndTimers(b *testing.B) {
	const runCount, timerCount, timeToFill = 100_000, 1_000_000, time.Minute
	layout := deploy(b, 1)
	callee, caller := startInstance(b, layout, calleeName), startInstance(b, layout, formatCallerName(0))
	startedAt := time.Now()
	due := startedAt.Add(timeToFill)
	fillInBatches(b, callee, timerCount, func(ctx context.Context, tx *callkernel.Tx) (callkernel.CallID, error) {
		return reminder.SetAt(ctx, tx, due, 0)
	})
	b.ReportMetric(time.Since(startedAt).Seconds(), "set-timers-s")
	startedAt = time.Now()
	for _, id := range fillInBatches(b, caller, runCount, func(ctx context.Context, tx *callkernel.Tx) (callkernel.CallID, error) {
		return sleep.Call(ctx, tx, time.Until(due))
	}) {
		for status, err := range caller.WatchStatus(b.Context(), id) {
			require.NoError(b, err)
			if status.State == callkernel.StateRunning {
				break
			}
		}
	}
	b.ReportMetric(time.Since(startedAt).Seconds(), "start-runs-s")
	b.ReportMetric(float64(process.GetOwnUsage().PeakRSSBytes>>20), "both-peak-rss-MiB")
	caller.stop(b)
	debug.FreeOSMemory() // Returns the caller's memory.
	b.ReportMetric(readResidentMiB(b), "callee-rss-MiB")

	callee.stop(b)
	restartedAt := time.Now()
	callee = startInstance(b, layout, calleeName)
	b.ReportMetric(time.Since(restartedAt).Seconds(), "restart-s")
	caller = startInstance(b, layout, formatCallerName(0))
	require.Positive(b, time.Until(due), "filling took longer than timeToFill")

	time.Sleep(time.Until(due))
	stopCalls := startProbe(b, func(ctx context.Context, index int) error { return callAndCheck(ctx, caller, short, index) })
	stopCancels := startProbe(b, caller.callAndCancel)
	kerneltest.WaitUntil(b, "all timers and sleeps have ended", func() bool {
		return callee.firedTimers.Load() >= timerCount && callee.finishedSleeps.Load() >= runCount
	})
	b.ReportMetric(time.Since(due).Seconds(), "drain-s")
	b.ReportMetric(stopCalls().QuantileMilliseconds(0.99), "call-p99-ms")
	b.ReportMetric(stopCancels().QuantileMilliseconds(0.99), "cancel-p99-ms")
}
