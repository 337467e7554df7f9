package rawio

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func setProcessorCount(t *testing.T, processorCount int) {
	t.Helper()
	runtime.GOMAXPROCS(processorCount)
	t.Cleanup(runtime.SetDefaultGOMAXPROCS)
}

func TestProcessorIsHeldOnlyWhileRequested(t *testing.T) {
	setProcessorCount(t, minHoldProcessorCount)
	require.Eventually(t, func() bool {
		HoldProcessor()
		return holder.isRunning.Load()
	}, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool { return !holder.isRunning.Load() }, time.Minute, time.Millisecond)
}

func TestNoProcessorIsHeldBelowMinimumCount(t *testing.T) {
	setProcessorCount(t, minHoldProcessorCount-1)
	HoldProcessor()
	require.False(t, holder.isRunning.Load())
}

func TestSchedulerIsSaturatedOnlyByQueuedGoroutines(t *testing.T) {
	setProcessorCount(t, minHoldProcessorCount)
	require.Eventually(t, func() bool { return !isSchedulerSaturated() }, time.Minute, time.Millisecond)
	var isStopped atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isStopped.Store(true)
	for range 2 * minHoldProcessorCount {
		group.Go(func() {
			for !isStopped.Load() {
				runtime.Gosched()
			}
		})
	}
	require.Eventually(t, isSchedulerSaturated, time.Minute, time.Millisecond)
}
