package rawio

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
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
	saturateScheduler(t)
}

func saturateScheduler(t *testing.T) {
	t.Helper()
	var isStopped atomic.Bool
	var group sync.WaitGroup
	t.Cleanup(func() {
		isStopped.Store(true)
		group.Wait()
	})
	for range 2 * minHoldProcessorCount {
		group.Go(func() {
			for !isStopped.Load() {
				runtime.Gosched()
			}
		})
	}
	require.Eventually(t, isSchedulerSaturated, time.Minute, time.Millisecond)
}

// A bubble panics if a goroutine still waits for its clock when the test function returns.
func TestHolderEndsInsideSynctestBubble(t *testing.T) {
	setProcessorCount(t, minHoldProcessorCount)
	synctest.Test(t, func(*testing.T) { HoldProcessor() })
	saturateScheduler(t)
	for range 2 * saturatedSkipCount {
		synctest.Test(t, func(*testing.T) { HoldProcessor() })
	}
	require.False(t, holder.isRunning.Load())
}
