package apitest_test

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func startApprovalPair(b *testing.B) (caller, callee *kerneltest.Node) {
	cluster := kerneltest.NewCluster(b, "booking-1", "payments-1")
	cluster.Context = b.Context()
	caller, callee = cluster.Nodes[0], cluster.Nodes[1]
	callee.Register = func(k *callkernel.Kernel) {
		charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
			_, err := run.Select(ctx, "approval", approval.Receive(new(int)), callkernel.After(24*time.Hour))
			return nil, err
		})
	}
	cluster.Start()
	return caller, callee
}

// BenchmarkSignalToResult times one signal to a waiting run, up to the result at the caller.
func BenchmarkSignalToResult(b *testing.B) {
	caller, _ := startApprovalPair(b)
	for b.Loop() {
		b.StopTimer()
		id := kerneltest.Call(caller, charge, 1)
		time.Sleep(10 * time.Millisecond)
		b.StartTimer()
		require.NoError(b, trySignal(caller, approval, id, 1))
		_, err := charge.Wait(b.Context(), caller.Kernel, id)
		require.NoError(b, err)
	}
}

// BenchmarkWaitingRuns has a caller and a callee in one process, so its memory is that of both.
func BenchmarkWaitingRuns(b *testing.B) {
	const runCount, batchSize = 100_000, 1000
	for b.Loop() {
		caller, callee := startApprovalPair(b)
		reportDuration := func(unit string, work func(), isDone func() bool) {
			start := time.Now()
			for work(); !isDone(); {
				time.Sleep(100 * time.Millisecond)
			}
			b.ReportMetric(time.Since(start).Seconds(), unit)
		}
		ids := make([]callkernel.CallID, 0, runCount)
		reportDuration("s/start", func() {
			for len(ids) < runCount {
				ids = append(ids, callRange(caller, charge, batchSize)...)
			}
		}, func() bool { return callee.QueryInt("SELECT count(*) FROM callkernel_steps") == runCount })
		reportDuration("s/eviction", func() {}, func() bool {
			return callee.QueryInt("SELECT coalesce(sum(runs), 0) FROM callkernel_evicted_counts") == runCount &&
				caller.QueryInt("SELECT coalesce(sum(calls), 0) FROM callkernel_evicted_counts") >= runCount*9/10
		})
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "MiB-heap")
		b.ReportMetric(float64(runtime.NumGoroutine()), "goroutines")
		callee.Stop()
		reportDuration("s/restart", callee.Start, func() bool { return getMethodStats(callee, charge.String()).OpenRuns == runCount })
		reportDuration("s/signals", func() {
			for first := 0; first < runCount; first += batchSize {
				caller.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
					for index := first; index < first+batchSize && err == nil; index++ {
						err = approval.Send(ctx, tx, ids[index], 1)
					}
					return err
				})
			}
			for _, id := range ids {
				_, err := charge.Wait(b.Context(), caller.Kernel, id)
				require.NoError(b, err)
			}
		}, func() bool { return true })
	}
}
